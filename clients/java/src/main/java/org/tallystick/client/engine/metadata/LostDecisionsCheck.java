package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.KnownRecovery;
import org.tallystick.client.engine.verify.TrustedRoster;

/**
 * Asks all members of group 0 about its last recovery, and what that kept of the governance log. A lost decision keeps its
 * certificate, so only a quorum's word rules out that a topic which one member has shown is a lost one.
 */
final class LostDecisionsCheck {
    interface Outcome {
        /** @param isSure false if too few members answered */
        void accept(boolean isSure);
    }

    private final Scheduler scheduler;

    private final Route route;
    private final Runnable onKept;
    private final KnownRecovery known;
    private final Scheduler.DeferredTask ask;
    private final List<Outcome> waiting = new ArrayList<>();
    private boolean isAsking;
    private long failedAtMicros = Long.MIN_VALUE / 2;

    /** @param onKept runs after the answers, if any member has proved a recovery */
    LostDecisionsCheck(Scheduler scheduler, TrustedRoster trusted, Route route, Runnable onKept) {
        this.scheduler = scheduler;

        this.route = route;
        this.onKept = onKept;
        this.known = new KnownRecovery(trusted, route.group);
        this.ask = scheduler.deferred(this::ask);
    }

    /** Calls back once the members have answered a question that was put after this call. During an outage few callers wait for that. */
    void run(Outcome outcome) {
        if (scheduler.now() - failedAtMicros < TIMEOUT_MICROS) {
            scheduler.later(() -> outcome.accept(false));
        } else {
            waiting.add(outcome);
            ask.request();
        }
    }

    /** The next caller waits for the members again, however lately they have failed to answer. */
    void forgetOutage() {
        failedAtMicros = KeyWatch.LONG_AGO;
    }

    /** The last recovery that was proven when the members last answered, or 0. */
    int recovery() {
        return known.number();
    }

    /** True if a member to which the client is connected names a recovery that the last answers did not show. */
    boolean isOutdated() {
        return route.readableLinks().stream().anyMatch(link -> link.recovery() > known.number());
    }

    private void ask() {
        if (!isAsking && !waiting.isEmpty()) {
            isAsking = true;
            var round = new Round(List.copyOf(waiting));
            waiting.clear();
            round.askForTheLastRecovery();
        }
    }

    private final class Round {
        private final List<Outcome> outcomes;

        /** P5: the topics of other groups stay readable while no member of group 0 answers. */
        private final Scheduler.Alarm giveUp = scheduler.alarm(() -> finish(false));

        private boolean isOver;

        Round(List<Outcome> outcomes) {
            this.outcomes = outcomes;
        }

        void askForTheLastRecovery() {
            route.standings.askForLastRecovery(known, relayed -> {
                if (relayed.isEmpty()) {
                    giveUp.setIn(SLOW_RETRY_MICROS);
                    QuorumQuery.askEachForLastRecovery(route, known, giveUp::cancel, this::conclude);
                } else {
                    conclude(relayed);
                }
            });
        }

        private void conclude(List<Integer> stated) {
            known.conclude(stated);
            if (known.number() > 0) {
                onKept.run();
            }
            finish(known.isSure());
        }

        private void finish(boolean isSure) {
            if (!isOver) {
                isOver = true;
                isAsking = false;
                giveUp.cancel();
                if (!isSure && !route.isOffline()) {
                    failedAtMicros = scheduler.now();
                }
                outcomes.forEach(outcome -> outcome.accept(isSure));
                ask.request();
            }
        }
    }
}
