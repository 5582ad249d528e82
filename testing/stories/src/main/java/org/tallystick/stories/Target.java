package org.tallystick.stories;

import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Limits;
import org.tallystick.stories.rig.Playback;

/** A bound on what a story may cost. Times are seconds from the start of its traffic. */
interface Target {
    int WINDOW_SECONDS = 5;

    /** A p99 this close to the usual one is within any ratio, because so little is lost in the noise of real machines. */
    double NOISE_MILLIS = 20;

    record Reading(boolean isMet, String text) {
        static Reading atMost(double value, double bound, String what) {
            return new Reading(
                    value <= bound, String.format(Locale.ROOT, "%s: %.0f, at most %.0f", what, value, bound));
        }

        @Override
        public String toString() {
            return (isMet ? "met    " : "MISSED ") + text;
        }
    }

    Reading read(Playback playback);

    static Target noErrors() {
        return playback -> Reading.atMost(
                playback.errors().size(),
                0,
                "errors"
                        + playback.errors().stream()
                                .findFirst()
                                .map(", such as '%s'"::formatted)
                                .orElse(""));
    }

    static Target everyTroubleTakesEffect() {
        return playback -> Reading.atMost(
                playback.troublesWithoutEffect().size(),
                0,
                "troubles without effect " + playback.troublesWithoutEffect());
    }

    static Target noMessageOver(double millis, double from, double to) {
        return playback -> Reading.atMost(
                Playback.percentile(playback.liveTrips(from, to), 1), millis, "worst delay in ms" + during(from, to));
    }

    /** In every window, against the p99 between the warm-up and {@code calmUntil}. */
    static Target allWithin(double times, double calmUntil, double from, double to) {
        return playback -> within(playback, "all traffic", _ -> true, times, calmUntil, from, to);
    }

    static Target unaffectedWithin(double times, double calmUntil, double from, double to) {
        return playback -> within(playback, "unaffected traffic", playback::isUnaffected, times, calmUntil, from, to);
    }

    /** The same for the workload's first stream. */
    static Target othersWithin(double times, double calmUntil, double from, double to) {
        return playback -> within(playback, "the others", trip -> isOf(0, trip), times, calmUntil, from, to);
    }

    private static Reading within(
            Playback playback,
            String whose,
            Predicate<Playback.Trip> counts,
            double times,
            double calmUntil,
            double from,
            double to) {
        double usual =
                Playback.percentile(playback.liveTrips(playback.workload().warmup(), calmUntil), 0.99);
        double worst = 0;
        for (double start = from; start < to; start += WINDOW_SECONDS) {
            // The last window overlaps the one before, so that it is not judged by fewer messages.
            double end = Math.min(to, start + WINDOW_SECONDS);
            Stream<Playback.Trip> window = playback.liveTrips(Math.max(from, end - WINDOW_SECONDS), end);
            worst = Math.max(worst, Playback.percentile(window.filter(counts), 0.99));
        }
        return Reading.atMost(
                worst, Math.max(times * usual, usual + NOISE_MILLIS), "worst p99 in ms of " + whose + during(from, to));
    }

    /** In each second, the second stream's p99 against the first's over the whole time. */
    static Target jobWithin(double times, int from, int to) {
        return playback -> Reading.atMost(
                IntStream.range(from, to)
                        .mapToDouble(second -> Playback.percentile(
                                playback.liveTrips(second, second + 1).filter(trip -> isOf(1, trip)), 0.99))
                        .max()
                        .orElseThrow(),
                times * Playback.percentile(playback.liveTrips(from, to).filter(trip -> isOf(0, trip)), 0.99),
                "worst p99 in ms of a second of the job");
    }

    /**
     * In each partition, the first message that was waiting at that time, or that came before {@code to}, arrives within so
     * long of the later of the two.
     */
    static Target everyPartitionResumes(double millis, double at, double to) {
        ToDoubleFunction<Playback.Trip> wait = trip -> 1000 * (trip.arrivedAt() - Math.max(at, trip.sentAt()));
        return playback -> {
            Playback.Trip last = playback
                    .liveTrips(0, to)
                    .filter(trip -> trip.arrivedAt() > at)
                    .collect(Collectors.toMap(
                            trip -> trip.message.partition(),
                            trip -> trip,
                            (one, other) -> one.arrivedAt() <= other.arrivedAt() ? one : other))
                    .values()
                    .stream()
                    .max(Comparator.comparingDouble(wait))
                    .orElseThrow();
            return Reading.atMost(
                    wait.applyAsDouble(last),
                    millis,
                    String.format(Locale.ROOT, "ms from %.0f s until the last partition resumes (%s)", at, last));
        };
    }

    /** Every 10 s from {@code from} on, against the 10 s before it, in which the same overload met no fault. */
    static Target carriesAtLeast(double share, int from, int to) {
        return playback -> {
            double sustained = playback.goodput(from - 10, from);
            double least = IntStream.rangeClosed(from, to - 10)
                    .mapToDouble(start -> playback.goodput(start, start + 10))
                    .min()
                    .orElseThrow();
            return new Reading(
                    least >= share * sustained,
                    String.format(
                            Locale.ROOT,
                            "least goodput of any 10 s%s: %.0f, at least %.0f",
                            during(from, to),
                            least,
                            share * sustained));
        };
    }

    /** The backlog has ended when all that was due in the overload has arrived, or was dropped. */
    static Target normalAfterBacklog(double calmUntil, double overloadEnd) {
        return playback -> {
            double from = WINDOW_SECONDS
                    + playback.liveTrips(0, overloadEnd)
                            .mapToDouble(Playback.Trip::arrivedAt)
                            .filter(Double::isFinite)
                            .max()
                            .orElseThrow();
            double to = playback.workload().seconds();
            return from + WINDOW_SECONDS > to
                    ? new Reading(
                            false,
                            String.format(
                                    Locale.ROOT,
                                    "the backlog lasts until %.0f s, which is too late to see what follows",
                                    from - WINDOW_SECONDS))
                    : allWithin(1.5, calmUntil, from, to).read(playback);
        };
    }

    /** Of the subscribers that were away, until the last message that comes more than a second late. */
    static Target allAreBack(double millis, double returnAt) {
        return playback -> Reading.atMost(
                playback.trips()
                        .filter(trip -> !trip.subscriber.isLive())
                        .filter(trip -> trip.millis() > 1000)
                        .mapToDouble(trip -> 1000 * (trip.arrivedAt() - returnAt))
                        .max()
                        .orElseThrow(),
                millis,
                "ms until all are back");
    }

    /** Against the same traffic without resends. It plays that story too. */
    static Target p99Within(double times, Story without, double from, double to) {
        return playback -> Reading.atMost(
                Playback.percentile(playback.liveTrips(from, to), 0.99),
                times * Playback.percentile(without.play().liveTrips(from, to), 0.99),
                "p99 in ms" + during(from, to));
    }

    static Target heapWithin(int mebibytes) {
        return playback -> Reading.atMost(
                playback.seconds().stream()
                                .mapToLong(second -> second.heapBytes)
                                .max()
                                .orElseThrow()
                        / (double) Limits.MIB,
                mebibytes,
                "MiB on a node's heap");
    }

    static Target noLeaderChanges(int from, int to) {
        return playback -> Reading.atMost(
                playback.seconds().subList(from, to).stream()
                        .mapToInt(second -> second.leaderChanges)
                        .sum(),
                0,
                "leader changes" + during(from, to));
    }

    private static boolean isOf(int stream, Playback.Trip trip) {
        return trip.publisher.stream().index() == stream;
    }

    private static String during(double from, double to) {
        return String.format(Locale.ROOT, " from %.1f to %.1f s", from, to);
    }
}
