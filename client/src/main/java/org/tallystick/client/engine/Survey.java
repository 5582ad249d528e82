package org.tallystick.client.engine;

import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Puts one question to every member, for when one member's "there is nothing more" cannot be believed. */
final class Survey {
    /** How long the rest get once one member has answered. */
    private static final long STRAGGLER_MICROS = 2 * Agenda.SECONDS;

    interface Judge {
        /** Checks an answer and takes what it proves. Returns false if it is not an answer to the question. */
        boolean accept(int member, ToClient answer) throws InvalidProofException;
    }

    /** A judge with its own question. */
    interface Inquiry extends Judge {
        ToNode question(long id);
    }

    private final Agenda.Alarm timeout;
    private final IntConsumer whenDone;
    private int answers;
    private int outstanding;
    private boolean isDone;

    private Survey(Context context, IntConsumer whenDone) {
        this.whenDone = count -> context.agenda.later(() -> whenDone.accept(count));
        this.timeout = context.agenda.alarm(this::finish);
    }

    /** Waits for a quorum of answers. */
    static void run(Context context, Route route, Inquiry inquiry, IntConsumer whenDone) {
        run(context, route, inquiry::question, inquiry, context.quorum(), whenDone);
    }

    /** @param whenDone gets the number of members that answered: {@code enough}, unless the others failed to */
    static void run(
            Context context,
            Route route,
            LongFunction<ToNode> question,
            Judge judge,
            int enough,
            IntConsumer whenDone) {
        var survey = new Survey(context, whenDone);
        if (context.isOffline) {
            survey.finish();
            return;
        }
        for (int member : context.members()) {
            survey.outstanding++;
            Link link = route.linkTo(member);
            link.ask(question, answer -> {
                try { // P7: a member that is catching up may describe itself, but not the log.
                    boolean counts = !survey.isDone
                            && (link.standing() != Standing.CATCHING_UP || answer instanceof ToClient.Status);
                    if (counts && answer != null && judge.accept(member, answer)) {
                        survey.answers++;
                        survey.timeout.setIn(STRAGGLER_MICROS);
                    }
                } finally {
                    if (--survey.outstanding == 0 || survey.answers >= enough) {
                        survey.finish();
                    }
                }
            });
        }
    }

    private void finish() {
        if (!isDone) {
            isDone = true;
            timeout.cancel();
            whenDone.accept(answers);
        }
    }
}
