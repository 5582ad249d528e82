package org.tallystick.bench.goals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.bench.machine.DiskSpeed;
import org.tallystick.bench.workload.Workload;

/**
 * One run of a goal, through a checkout's own {@code tally}.
 *
 * @param root this checkout, whose workloads every side runs
 * @param options for {@code tally bench}, by name; they replace the goal's own, and an empty value makes a flag
 */
record GoalRun(Goal goal, Side side, Path root, Path checkout, Map<String, String> options, Path out) {
    private static final List<Integer> CHUNKS_KIB = List.of(16, 64, 256, 1024, 4096);
    private static final Duration FOR_EACH_CHUNK = Duration.ofSeconds(2);
    /** As long as the measured part of the peak. */
    private static final Duration FOR_APPENDING = Duration.ofSeconds(60);

    RunLine run() throws IOException, InterruptedException {
        Files.createDirectories(out);
        var line = new RunLine(goal.name(), side);
        if (side == Side.DISK) {
            measureDisk(line);
        } else if (goal.name().equals(Goal.BACKLOG)) {
            JsonNode result = bench("backlog.json");
            double warm = result.at("/warm/mb_per_second").doubleValue();
            double cold = result.at("/cold/mb_per_second").doubleValue();
            line.put("warm_mb_s", warm);
            line.put("cold_mb_s", cold);
            line.put("of_sha256", warm / result.path("sha256_mb_per_second").doubleValue());
            line.put("of_disk", cold / result.path("disk_mb_per_second").doubleValue());
            line.put("rss_mb", result.at("/warm/peak_rss_mb").doubleValue());
            line.put("restart_s", result.path("restart_seconds").doubleValue());
        } else {
            var runFigures = new RunFigures(bench("report.json"), line);
            goal.measure().accept(runFigures);
            runFigures.usual();
        }
        // Judged as it will be read back.
        return RunLine.parse(line.text());
    }

    /** A message counts as 1 KiB, and the best size of chunk counts whose syncs alone stay within the latency allowed. */
    private void measureDisk(RunLine line) throws IOException, InterruptedException {
        List<DiskSpeed> speeds = DiskSpeed.overwriting(out, Workload.MEMBERS, CHUNKS_KIB, FOR_EACH_CHUNK);
        DiskSpeed appending = DiskSpeed.appending(out, Workload.MEMBERS, FOR_APPENDING);
        line.put("appending", 1024 * appending.mbPerCopySecond());
        line.put("append_p99_ms", appending.syncP99Ms());
        line.put(
                "overwriting",
                1024
                        * speeds.stream()
                                .filter(speed -> speed.syncP99Ms() < RateSearch.P99_MS)
                                .mapToDouble(DiskSpeed::mbPerCopySecond)
                                .max()
                                .orElse(0));
        line.put("chunk_kib", speeds.stream().mapToDouble(DiskSpeed::chunkKib).toArray());
        line.put(
                "mb_per_copy_s",
                speeds.stream().mapToDouble(DiskSpeed::mbPerCopySecond).toArray());
        line.put(
                "sync_p99_ms", speeds.stream().mapToDouble(DiskSpeed::syncP99Ms).toArray());
    }

    private JsonNode bench(String resultName) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(checkout.resolve("tally").toString(), "bench"));
        command.addAll(List.of(goal.arguments().split(" ")));
        options.forEach((name, value) -> {
            int at = command.indexOf(name);
            if (at >= 0) {
                command.subList(at, at + (value.isEmpty() ? 1 : 2)).clear();
            }
            command.addAll(value.isEmpty() ? List.of(name) : List.of(name, value));
        });
        if (!side.target.equals(Side.OURS.target)) {
            command.addAll(List.of("--target", side.target));
        }
        command.addAll(List.of("--out", out.toString()));

        return BenchProcess.run(command, root, out.resolve(resultName));
    }
}
