package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;

import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * What the client's own member must do to get the client back: show promptly that it has what the client had verified a moment
 * ago. Its word is enough. A liar could pass any test and lie afterwards, and then it loses to a hedge again.
 *
 * @param isPassedBy whether an answer to the question shows that
 */
public record HomeAudition(LongFunction<ToNode> question, Predicate<ToClient> isPassedBy) {
    /** For a client that has verified nothing yet. */
    static final HomeAudition ANY_ANSWER = new HomeAudition(ToNode.Ping::new, answer -> true);

    /** The member in use stays in use meanwhile, so a home that is still unwell costs the traffic nothing. */
    static void begin(Scheduler scheduler, Route route) {
        route.ranking.mark(route.members.home(), Reason.RETURNING_HOME);
        Link home = route.linkTo(route.members.home());
        // The handshake is not part of the test.
        home.ask(ToNode.Ping::new, pong -> {
            if (pong != null) {
                HomeAudition audition = route.audition();
                scheduler.alarm(() -> audition.hold(scheduler, route, home)).setIn(QUIET_MICROS);
            }
        });
    }

    private void hold(Scheduler scheduler, Route route, Link home) {
        long deadlineMicros = scheduler.now() + route.delay.patienceMicros();
        home.ask(question, answer -> {
            if (answer != null
                    && scheduler.now() < deadlineMicros
                    && home.standing() == Standing.CURRENT
                    && isPassedBy.test(answer)) {
                route.moveTo(home, Reason.RETURNING_HOME, "the client's own member is well again");
            }
        });
    }
}
