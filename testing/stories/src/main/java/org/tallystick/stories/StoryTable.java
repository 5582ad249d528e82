package org.tallystick.stories;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallystick.bench.workload.Workload;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.stories.rig.Playback;
import org.tallystick.stories.rig.Trouble;

/** A playback as text, with a row for each window of time. */
final class StoryTable {
    private StoryTable() {}

    static String of(Playback playback, int windowSeconds, boolean showsMessages) {
        var text = new StringBuilder(
                "from s  offered/s  acked/s     p50     p99   worst  unaffected p99  views  leaders  moves  cores  most  heap MB\n");
        int length = playback.seconds().size();
        for (int from = 0; from < length; from += windowSeconds) {
            int to = Math.min(length, from + windowSeconds);
            text.append(row(playback, from, to));
            for (Trouble trouble : playback.troubles()) {
                text.append(trouble.at() >= from && trouble.at() < to ? "  " + trouble : "");
                text.append(trouble.end() >= from && trouble.end() < to ? "  (ends)" : "");
            }
            text.append('\n');
            if (showsMessages) {
                var sent = new TreeMap<String, Integer>();
                playback.seconds()
                        .subList(from, to)
                        .forEach(second ->
                                second.messages.forEach((kind, count) -> sent.merge(kind, count, Integer::sum)));
                text.append("        ").append(sent).append('\n');
                text.append("        ")
                        .append(shares(playback.seconds().subList(from, to), second -> second.coresByThread))
                        .append('\n');
                text.append("        MB/s: ")
                        .append(shares(playback.seconds().subList(from, to), second -> second.megabytesByKind))
                        .append('\n');
                playback.seconds().subList(from, to).stream()
                        .flatMap(second -> Stream.ofNullable(second.slowestSlice))
                        .min(StageTimes.TracedSlice.SLOWEST_FIRST)
                        .ifPresent(
                                slice -> text.append("        ").append(slice).append('\n'));
            }
        }
        return text.toString();
    }

    private static String row(Playback playback, int from, int to) {
        List<Playback.Second> seconds = playback.seconds().subList(from, to);
        double[] cores = Workload.ALL_MEMBERS.stream()
                .mapToDouble(member -> seconds.stream()
                                .mapToDouble(second -> second.cores[member])
                                .sum()
                        / seconds.size())
                .toArray();
        long heapBytes =
                seconds.stream().mapToLong(second -> second.heapBytes).max().orElseThrow();
        return String.format(
                        Locale.ROOT,
                        "%6d %10.0f %8.0f %7.0f %7.0f %7.0f %15.0f %6d %8d %6d %6.2f %5.2f %8s",
                        from,
                        playback.offered(from, to),
                        playback.goodput(from, to),
                        Playback.percentile(playback.liveTrips(from, to), 0.5),
                        Playback.percentile(playback.liveTrips(from, to), 0.99),
                        Playback.percentile(playback.liveTrips(from, to), 1),
                        Playback.percentile(playback.liveTrips(from, to).filter(playback::isUnaffected), 0.99),
                        seconds.stream().mapToInt(second -> second.viewChanges).sum(),
                        seconds.stream()
                                .mapToInt(second -> second.leaderChanges)
                                .sum(),
                        seconds.stream().mapToInt(second -> second.moves).sum(),
                        Arrays.stream(cores).average().orElseThrow(),
                        Arrays.stream(cores).max().orElseThrow(),
                        heapBytes == 0 ? "" : heapBytes / Limits.MIB)
                .replace("Infinity", "   never");
    }

    /** For each thread or kind of message that matters, what it uses on the mean node, and on the node where it uses most. */
    private static String shares(List<Playback.Second> seconds, Function<Playback.Second, Map<String, double[]>> use) {
        var means = new TreeMap<String, double[]>();
        for (Playback.Second second : seconds) {
            use.apply(second).forEach((name, used) -> {
                double[] mean = means.computeIfAbsent(name, _ -> new double[used.length]);
                Arrays.setAll(mean, member -> mean[member] + used[member] / seconds.size());
            });
        }
        var text = new StringBuilder();
        means.forEach((name, used) -> {
            int busiest = Collections.max(Workload.ALL_MEMBERS, Comparator.comparingDouble(member -> used[member]));
            if (used[busiest] >= 0.05) {
                text.append(String.format(
                        Locale.ROOT,
                        "%s %.2f (%.2f at %d)  ",
                        name,
                        Arrays.stream(used).average().orElseThrow(),
                        used[busiest],
                        busiest));
            }
        });
        return text.toString();
    }
}
