package org.tallystick.client.engine.metadata;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.RouteUser;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.MemberChange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Puts a question to the member in use once that is up to date, and to the next if it is left before it has answered. */
final class MemberInUseQuery implements RouteUser {
    interface Outcome {
        void accept(Link from, ToClient answer) throws InvalidProofException;
    }

    private final Scheduler scheduler;
    private final Route route;
    private final LongFunction<ToNode> question;
    private final Outcome outcome;
    private final Consumer<ClientException> failed;
    private final Scheduler.Alarm check;
    private @Nullable Link asked;
    private long askedAtMicros;
    private boolean isOver;

    /** It goes on until it is told to {@link #end}. */
    MemberInUseQuery(
            Scheduler scheduler,
            Route route,
            LongFunction<ToNode> question,
            Outcome outcome,
            Consumer<ClientException> failed) {
        this.scheduler = scheduler;
        this.route = route;
        this.question = question;
        this.outcome = outcome;
        this.failed = failed;
        this.check = scheduler.alarm(this::check);
        route.add(this);
        check.setIn(0);
    }

    private void check() {
        route.wake();
        Link link = route.writer();
        if (link == null) {
            return;
        }
        if (!link.equals(asked)) {
            asked = link;
            askedAtMicros = scheduler.now();
            link.askPastTheGate(question, answer -> {
                if (answer != null && !isOver) {
                    outcome.accept(link, answer);
                }
            });
        } else if (route.probe(askedAtMicros) == 0) {
            route.suspect(this, MemberChange.Reason.FROZEN, "it does not answer a ping");
        } else if (scheduler.now() - askedAtMicros > 2 * route.delay.patienceMicros()) {
            route.suspect(this, MemberChange.Reason.SLOW, "it does not answer a question");
        }
        check.setIn(route.delay.quietMicros());
    }

    void end() {
        isOver = true;
        check.cancel();
        route.remove(this);
    }

    @Override
    public boolean isWaiting() {
        return !isOver;
    }

    @Override
    public boolean isReader() {
        return false;
    }

    @Override
    public void onRouteChanged() {
        if (!isOver) {
            check.setIn(0);
        }
    }

    @Override
    public void onMessage(Link link, ToClient message) {}

    @Override
    public void onVoided(ClientException error) {
        onBadData(error);
    }

    @Override
    public void onBadData(ClientException error) {
        if (!isOver) {
            failed.accept(error);
        }
    }
}
