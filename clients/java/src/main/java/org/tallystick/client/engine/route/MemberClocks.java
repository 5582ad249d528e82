package org.tallystick.client.engine.route;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * How late it is at least, by the members' clocks. A publisher checks its own clock against that before it signs, because a slice
 * that is dated far ahead holds its row until its time comes, and at format level 1 is not even logged before.
 *
 * <p>What has been learnt runs on with the monotonic clock. So the members are asked once, and again only if the app's clock steps ahead.
 */
public final class MemberClocks {
    private static final long UNKNOWN = Long.MIN_VALUE / 2;

    private final Scheduler scheduler;

    /** The date when the monotonic clock read 0. */
    private long originMillis = UNKNOWN;

    /** The same by the last quorum that has answered. */
    private long confirmedOriginMillis = UNKNOWN;

    private @Nullable QuorumTime lastTime;
    private long lastTimeAtMicros;

    MemberClocks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Far in the past until they have been asked. To a client that hears no honest member, liars can vouch for its own wrong clock. */
    public long dateMillis() {
        return originMillis + monotonicMillis();
    }

    /** A date that an honest member's clock has reached. It is far in the past until {@link #askAQuorum} has succeeded. */
    public long confirmedDateMillis() {
        return confirmedOriginMillis + monotonicMillis();
    }

    /**
     * The word of f + 1 is not enough for what safety rests on, since one of their keys may have been retired. A quorum tells of that,
     * and then at most f of it lie. Its date replaces whatever fewer have said. Calls back at the end of a turn, even without one.
     */
    public void askAQuorum(Route route, Runnable whenDone) {
        long askedAtMillis = monotonicMillis();
        route.standings.askForAQuorum(reports -> {
            if (!reports.isEmpty()) {
                confirm(whenDone);
                return;
            }
            var readings = new AnswersByKey<QuorumTime.Reading>(route);
            QuorumQuery.run(
                    route,
                    ToNode.ClockQuery::new,
                    (member, answer) -> answer instanceof ToClient.ClockReading reading
                            && readings.add(member, new QuorumTime.Reading(reading.dateMillis(), monotonicMillis())),
                    route.members::quorum,
                    answers -> {
                        if (take(route, readings.values(), askedAtMillis)) {
                            confirm(whenDone);
                        } else {
                            scheduler.later(whenDone);
                        }
                    });
        });
    }

    /** Calls back with how far a quorum's date is ahead of this machine's, or with nothing if too few answer. */
    public void askForLeadMillis(Route route, Consumer<Optional<Long>> then) {
        Runnable tell = () -> then.accept(recentTime().map(time -> {
            long own = scheduler.wallMillis() - monotonicMillis();
            return Math.max(time.earliestMillis(), Math.min(time.latestMillis(), own)) - own;
        }));
        if (route.members.isHomeOnly()) {
            then.accept(Optional.empty());
        } else if (recentTime().isPresent()) {
            tell.run();
        } else {
            askAQuorum(route, tell);
        }
    }

    /** Takes the dates of relayed standings, whoever has asked for those. */
    void onReports(Route route, List<SignedStanding.Report> reports, long askedAtMicros) {
        take(
                route,
                reports.stream()
                        .map(one -> new QuorumTime.Reading(one.dateMillis(), monotonicMillis()))
                        .toList(),
                askedAtMicros / Scheduler.MILLIS);
    }

    private boolean take(Route route, List<QuorumTime.Reading> readings, long askedAtMillis) {
        if (readings.size() < route.members.quorum()) {
            return false;
        }
        lastTime = QuorumTime.of(readings, askedAtMillis, route.members.maxFaulty());
        lastTimeAtMicros = scheduler.now();
        originMillis = Math.max(originMillis, originOf(lastTime.earliestMillis() + monotonicMillis()));
        return true;
    }

    /** What a quorum has said within the last seconds, if any has. */
    public Optional<QuorumTime> recentTime() {
        return Optional.ofNullable(lastTime).filter(any -> scheduler.now() - lastTimeAtMicros <= TIMEOUT_MICROS);
    }

    private void confirm(Runnable whenDone) {
        confirmedOriginMillis = originOf(Objects.requireNonNull(lastTime).earliestMillis() + monotonicMillis());
        originMillis = confirmedOriginMillis;
        scheduler.later(whenDone);
    }

    /** A date beyond the app's own would vouch for a step that its clock has yet to take. */
    private long originOf(long statedMillis) {
        return Math.min(statedMillis, scheduler.wallMillis()) - monotonicMillis();
    }

    private boolean hasReached(long origin, long dateMillis) {
        return origin + monotonicMillis() >= dateMillis;
    }

    private long monotonicMillis() {
        return scheduler.now() / Scheduler.MILLIS;
    }

    /** Asks whether they have reached that date. Calls back at the end of a turn, whatever the answers were. */
    public void ask(Route route, long dateMillis, Runnable whenDone) {
        var poll = new Poll(route, dateMillis, whenDone);
        if (route.readableLinks().size() > route.members.maxFaulty()) {
            poll.begin();
            return;
        }
        route.standings.ask(shown -> {
            long vouchedMillis =
                    shown == null ? UNKNOWN : Math.min(shown.dateMillis().orElse(UNKNOWN), scheduler.wallMillis());
            if (vouchedMillis >= dateMillis) {
                poll.finish(vouchedMillis - monotonicMillis());
            } else {
                poll.begin();
            }
        });
    }

    /** It asks f + 1 members, and the rest only if one of those is slow or disagrees, since each costs a handshake. */
    private final class Poll {
        private final Route route;
        private final long dateMillis;
        private final Runnable whenDone;
        private final Deque<Integer> unasked = new ArrayDeque<>();

        private final Scheduler.Alarm askTheRest = scheduler.alarm(this::askTheRest);
        private final Scheduler.Alarm makeDo = scheduler.alarm(this::makeDo);

        /** One for each answer, latest first. */
        private final List<Long> origins = new ArrayList<>();

        private final List<MemberQuestion> asked = new ArrayList<>();
        private int outstanding;
        private boolean hasWaitedEnough;
        private boolean isDone;

        Poll(Route route, long dateMillis, Runnable whenDone) {
            this.route = route;
            this.dateMillis = dateMillis;
            this.whenDone = whenDone;
        }

        void begin() {
            route.cheapestFirst().forEach(unasked::add);
            outstanding = unasked.size();
            askTheRest.setIn(route.delay.patienceMicros());
            makeDo.setIn(SLOW_RETRY_MICROS);
            for (int i = 0; i <= route.members.maxFaulty(); i++) {
                ask(unasked.remove());
            }
        }

        private void askTheRest() {
            while (!unasked.isEmpty()) {
                ask(unasked.remove());
            }
        }

        private void ask(int member) {
            if (route.isOffline()) {
                scheduler.later(() -> hear(null));
            } else {
                asked.add(MemberQuestion.ask(route, member, ToNode.ClockQuery::new, (link, answer) -> hear(answer)));
            }
        }

        private void hear(@Nullable ToClient answer) {
            if (isDone) {
                return;
            }
            outstanding--;
            boolean agrees = false;
            if (answer instanceof ToClient.ClockReading reading) {
                long origin = originOf(reading.dateMillis());
                origins.add(origin);
                origins.sort(Comparator.reverseOrder());
                agrees = hasReached(origin, dateMillis);
            }
            if (!agrees) {
                askTheRest();
            }
            conclude();
        }

        private void makeDo() {
            hasWaitedEnough = true;
            conclude();
        }

        /**
         * Of f + 1 members one is honest, so liars can neither vouch for a wrong clock nor dispute a right one. A client that reaches
         * fewer must still publish. It makes do with the word of one, unless f + 1 contradict that. It never settles for a no
         * while an answer is outstanding, or quick liars could stall it for ever.
         */
        private void conclude() {
            int maxFaulty = route.members.maxFaulty();
            long vouched = latestButFor(maxFaulty);
            long undisputed = latestButFor(Math.max(0, Math.min(maxFaulty, origins.size() - 1 - maxFaulty)));
            if (hasReached(vouched, dateMillis)) {
                finish(vouched);
            } else if (outstanding == 0 || (hasWaitedEnough && hasReached(undisputed, dateMillis))) {
                finish(undisputed);
            }
        }

        private long latestButFor(int answers) {
            return answers < origins.size() ? origins.get(answers) : UNKNOWN;
        }

        private void finish(long origin) {
            isDone = true;
            askTheRest.cancel();
            makeDo.cancel();
            asked.forEach(MemberQuestion::withdraw);
            originMillis = Math.max(originMillis, origin);
            scheduler.later(whenDone);
        }
    }
}
