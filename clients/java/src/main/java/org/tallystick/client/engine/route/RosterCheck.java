package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.QUIET_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.RetiredKeys;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToNode;

/**
 * Pings a group's members to make sure that the client has missed no change of the roster, for the proofs that rest on {@link
 * RetiredKeys}. A node tells of a change before it says anything else. This is no {@link QuorumQuery}, since that waits for proofs of
 * recoveries, which may be waiting for this.
 */
public final class RosterCheck {
    public interface Outcome {
        /** @param isCurrent whether a quorum has answered */
        void accept(boolean isCurrent);
    }

    private final Scheduler scheduler;
    private final Route route;
    private final Scheduler.Alarm begin;
    private final List<Outcome> waiting = new ArrayList<>(0);

    /** A member gets one ping at a time, so a frozen one collects none. */
    private final BitSet pinged = new BitSet(0);

    private @Nullable Round running;
    private long failedAtMicros = Long.MIN_VALUE / 2;

    RosterCheck(Scheduler scheduler, Route route) {
        this.scheduler = scheduler;
        this.route = route;
        this.begin = scheduler.alarm(this::begin);
    }

    /** Calls back from a timer, once the members have answered a ping that was sent after this call, or have failed to. */
    public void run(Outcome outcome) {
        waiting.add(outcome);
        begin.setIn(failedAtMicros + RETRY_MICROS - scheduler.now());
    }

    boolean hasFailedLately() {
        return scheduler.now() - failedAtMicros < TIMEOUT_MICROS;
    }

    private void begin() {
        if (running == null && !waiting.isEmpty()) {
            running = new Round(List.copyOf(waiting));
            waiting.clear();
            Round round = running;
            route.standings.askForAQuorum(reports -> round.start(!reports.isEmpty()));
        }
    }

    private final class Round {
        private final List<Outcome> outcomes;
        private final AnswersByKey<Boolean> answers = new AnswersByKey<>(route);
        private final BitSet heard = new BitSet();
        private final Scheduler.Alarm pingAll =
                scheduler.alarm(() -> route.members.all().forEach(this::ping));
        private final Scheduler.Alarm finish = scheduler.alarm(this::finish);

        private boolean isRelayed;

        Round(List<Outcome> outcomes) {
            this.outcomes = outcomes;
        }

        /** A reader of old history has round after round, and must not dial a member that is down for each. */
        void start(boolean isRelayed) {
            this.isRelayed = isRelayed;
            if (isRelayed) {
                finish.setIn(0);
                return;
            }
            List<Link> open = route.readableLinks();
            open.forEach(link -> ping(link.member));
            pingAll.setIn(open.size() >= route.members.quorum() ? QUIET_MICROS : 0);
            finish.setIn(route.isOffline() ? 0 : SLOW_RETRY_MICROS + route.delay.ownDelayMicros());
        }

        private void ping(int member) {
            if (!route.members.has(member) || pinged.get(member) || heard.get(member) || route.isOffline()) {
                return;
            }
            pinged.set(member);
            Link link = route.linkTo(member);
            link.askPastTheGate(ToNode.Ping::new, answer -> {
                pinged.clear(member);
                if (equals(running) && (answer != null || link.hasFailed())) {
                    onAnswer(member, answer != null && link.standing() != Standing.CATCHING_UP);
                } else if (running != null) {
                    running.ping(member);
                }
            });
        }

        /** A node that is catching up may have lost its knowledge of a change with its disk. */
        private void onAnswer(int member, boolean counts) {
            heard.set(member);
            if (counts) {
                answers.add(member, true);
            }
            if (hasAQuorum() || route.members.areAllIn(heard)) {
                finish.setIn(0);
            } else if (!pingAll.isSet()) {
                // The answer may have come with proof of more members.
                route.members.all().forEach(this::ping);
            }
        }

        private boolean hasAQuorum() {
            return isRelayed || answers.values().size() >= route.members.quorum();
        }

        private void finish() {
            pingAll.cancel();
            running = null;
            boolean isCurrent = hasAQuorum();
            failedAtMicros = isCurrent || route.isOffline() ? Long.MIN_VALUE / 2 : scheduler.now();
            outcomes.forEach(outcome -> outcome.accept(isCurrent));
            begin.setIn(failedAtMicros + RETRY_MICROS - scheduler.now());
        }
    }
}
