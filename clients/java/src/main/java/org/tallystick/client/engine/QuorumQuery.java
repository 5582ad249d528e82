package org.tallystick.client.engine;

import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Puts one question to every member, for when one member's "there is nothing more" cannot be believed. */
final class QuorumQuery {
    /** How long the rest get once one member has answered. */
    private static final long STRAGGLER_MICROS = 2 * Scheduler.SECONDS;

    interface AnswerCheck {
        /** Checks an answer and takes what it proves. Returns false if it is not an answer to the question. */
        boolean accept(int member, ToClient answer) throws InvalidProofException;
    }

    /** A judge with its own question. */
    interface Inquiry extends AnswerCheck {
        ToNode question(long id);
    }

    private final Scheduler.Alarm timeout;
    private final IntConsumer whenDone;
    private int answers;
    private int outstanding;
    private boolean isDone;

    private QuorumQuery(ClientContext clientContext, IntConsumer whenDone) {
        this.whenDone = count -> clientContext.scheduler.later(() -> whenDone.accept(count));
        this.timeout = clientContext.scheduler.alarm(this::finish);
    }

    /** Waits for a quorum of answers. */
    static void run(ClientContext clientContext, Route route, Inquiry inquiry, IntConsumer whenDone) {
        run(clientContext, route, inquiry::question, inquiry, clientContext.quorum(), whenDone);
    }

    /** @param whenDone gets the number of members that answered: {@code enough}, unless the others failed to */
    static void run(
            ClientContext clientContext,
            Route route,
            LongFunction<ToNode> question,
            AnswerCheck answerCheck,
            int enough,
            IntConsumer whenDone) {
        var quorumQuery = new QuorumQuery(clientContext, whenDone);
        if (clientContext.isOffline) {
            quorumQuery.finish();
            return;
        }
        for (int member : clientContext.members()) {
            quorumQuery.outstanding++;
            Link link = route.linkTo(member);
            link.ask(question, answer -> {
                try { // P7: a member that is catching up may describe itself, but not the log.
                    boolean counts = !quorumQuery.isDone
                            && (link.standing() != Standing.CATCHING_UP || answer instanceof ToClient.Status);
                    if (counts && answer != null && answerCheck.accept(member, answer)) {
                        quorumQuery.answers++;
                        quorumQuery.timeout.setIn(STRAGGLER_MICROS);
                    }
                } finally {
                    if (--quorumQuery.outstanding == 0 || quorumQuery.answers >= enough) {
                        quorumQuery.finish();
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
