package org.tallystick.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.bench.Main;
import org.tallystick.bench.Workloads;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.stages.Stage;

/** Whole runs on seven real node processes. They judge what happened, never how fast. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@Tag("slow")
@Tag("split")
class RunsTest {
    private static final String WORKLOADS = "src/test/resources/workloads/";

    /** Kept after a failure, for its logs. */
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path out;

    @ParameterizedTest
    @ValueSource(strings = {"pause", "blackout"})
    void everyFaultFiresAndEveryMessageArrives(String name) throws IOException {
        assertThatAllFireAndArrive(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"liars", "lying-leaders", "dragging-leader"})
    void everyLieFiresAndEveryMessageArrives(String name) throws IOException {
        assertThatAllFireAndArrive(name);
    }

    private void assertThatAllFireAndArrive(String name) throws IOException {
        int exitCode =
                BenchCommand.execute(WORKLOADS + name + ".yaml", "--out", out.toString(), "--load-processes", "2");

        assertThat(exitCode).as("the exit code; the logs are in %s", out).isZero();
        JsonNode report = Json.MAPPER.readTree(out.resolve("report.json").toFile());
        for (String bad : List.of("violations", "failed", "undelivered")) {
            assertThat(report.get("summary").get(bad).longValue()).as(bad).isZero();
        }
        assertThat(report.get("faults"))
                .isNotEmpty()
                .allSatisfy(fault -> assertThat(fault.get("fired").longValue())
                        .as("how often %s fired", fault.get("do"))
                        .isPositive());
        // The checker counts from the history, and the report from the seed and the timings.
        long offered = report.at("/summary/offered").longValue();
        assertThat(report.at("/checker/acknowledged").longValue()).isPositive().isEqualTo(offered);
        assertThat(report.at("/checker/delivered")).isEqualTo(report.at("/summary/delivered"));
        assertThat(report.at("/checker/read_back").longValue())
                .isEqualTo(offered * report.at("/run/read_back_from").size());
        assertThat(report.at("/checker/receipts_verified").longValue()).isPositive();
        assertThat(report.at("/stages/usual")).hasSize(Stage.values().length);
        assertThat(report.at("/stages/nodes"))
                .hasSize(7)
                .noneMatch(node -> node.get("seconds").isEmpty());
        assertThat(report.at("/stages/slowest/0/slice/total_micros").longValue())
                .isPositive();
        assertNothingIsLeft();
    }

    @Test
    void oneSubscriberReadsABacklogThatWasWrittenForALoneMember() throws IOException {
        assertThat(BenchCommand.execute("backlog", "--gb", "0.02", "--partitions", "20", "--out", out.toString()))
                .isZero();

        assertThat(Files.readString(out.resolve("backlog.json"))).contains("mb_per_second");
        assertNothingIsLeft();
    }

    @Test
    void aRunThatIsKilledLeavesNothingBehindEvenWithAFrozenMember() throws IOException, InterruptedException {
        Path workload = out.resolve("frozen.yaml");
        Files.writeString(
                workload,
                Workloads.yaml(
                        "topics: 1, partitions: 1, publishers: 1, rate: [[0, 1]], size: [[1, 9, 9]], subscribers: []",
                        "faults: [{at: 0, for: 99, do: pause, members: [2]}]"));
        Process run = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        workload.toString(),
                        "--out",
                        out.toString())
                .redirectErrorStream(true)
                .redirectOutput(out.resolve("run.log").toFile())
                .start();
        try {
            Path log = out.resolve("logs/nodes.log");
            while (!Files.exists(log) || !Files.readString(log).contains("pause [2] begins")) {
                assertThat(run.isAlive())
                        .as("the run, whose logs are in %s", out)
                        .isTrue();
                Thread.sleep(100);
            }
            assertThat(processesOfTheRun()).hasSizeGreaterThan(Workload.MEMBERS);
        } finally {
            run.destroyForcibly();
        }
        for (int tenths = 0; tenths < 600 && !processesOfTheRun().isEmpty(); tenths++) {
            Thread.sleep(100);
        }
        assertNothingIsLeft();
    }

    private void assertNothingIsLeft() {
        assertThat(processesOfTheRun()).isEmpty();
        assertThat(out.resolve("work")).doesNotExist();
    }

    private List<String> processesOfTheRun() {
        return ProcessHandle.allProcesses()
                .map(RunsTest::commandLine)
                .filter(command -> command.contains(out.resolve("work").toString()))
                .toList();
    }

    /** In full. {@link ProcessHandle.Info} cuts it off within the class path. */
    private static String commandLine(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"), StandardCharsets.ISO_8859_1);
        } catch (IOException gone) {
            return "";
        }
    }
}
