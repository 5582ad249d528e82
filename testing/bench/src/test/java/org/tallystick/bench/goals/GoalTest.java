package org.tallystick.bench.goals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.Latencies;

class GoalTest {
    private static final String WHOLE = " failed=0 undelivered=0 violations=0 problems=0 leader_changes=0";

    private static RunLine run(String text) {
        return RunLine.parse(text + WHOLE);
    }

    @Test
    void eachOfOurRunsMustBeatKafkasBest() {
        RunLine fast = run("peak ours p99_ms=99 broker_cpu_s=400");
        RunLine slow = run("peak ours p99_ms=101 broker_cpu_s=400");
        List<RunLine> runs = List.of(
                run("peak kafka p99_ms=inf broker_cpu_s=900"),
                run("peak kafka p99_ms=500 broker_cpu_s=1000"),
                fast,
                slow);

        assertThat(Goal.named("peak").verdict(fast, runs)).isEqualTo("MET");
        assertThat(Goal.named("peak").verdict(slow, runs)).isEqualTo("MISSED p99_ms at most 100 (0.2 of Kafka's best)");
        assertThat(Goal.named("peak").verdict(fast, List.of(fast))).startsWith("MISSED");
    }

    @Test
    void aMissingFigureOrALostMessageIsAMiss() {
        Goal goal = Goal.named("all-clients");

        assertThat(goal.verdict(run("all-clients ours p99_ms=9"), List.of())).isEqualTo("MISSED rss_mb at most 2048");
        assertThat(goal.verdict(RunLine.parse("all-clients ours p99_ms=9 rss_mb=9" + WHOLE + " failed=1"), List.of()))
                .isEqualTo("MISSED failed at most 0");
        assertThat(goal.verdict(
                        RunLine.parse("all-clients ours p99_ms=9 rss_mb=9" + WHOLE + " undelivered=1"), List.of()))
                .isEqualTo("MISSED undelivered at most 0");
    }

    @Test
    void aRunAtALighterLoadIsAMiss() {
        Goal goal = Goal.named("all-clients");

        assertThat(goal.verdict(run("all-clients ours scale=0.2 p99_ms=9 rss_mb=9"), List.of()))
                .isEqualTo("MET");
        assertThat(goal.verdict(run("all-clients ours scale=0.1 p99_ms=9 rss_mb=9"), List.of()))
                .isEqualTo("MISSED scale at least 0.2");
    }

    @Test
    void theSearchClosesInOnTheHighestRateThatAlwaysHeld() {
        var runs = new ArrayList<RunLine>();
        var search = new RateSearch(Side.OURS, runs);
        for (int i = 0; i < 7; i++) {
            double scale = search.nextScale();
            runs.add(run("rate ours scale=%s rate=%s p99_ms=%s".formatted(scale, scale * 1000, scale * 300)));
        }
        double highest = search.highestRate();
        assertThat(highest).isBetween(290.0, 333.0);

        runs.add(run("rate ours scale=%s rate=%s p99_ms=100".formatted(search.nextScale(), highest)));
        assertThat(search.highestRate()).isLessThan(highest);
    }

    @Test
    void aBacklogThatOnlyTheEndOfTheLoadDrainsIsNotSustained() {
        assertThat(growth(second -> second < 5 ? 0 : 100)).isEqualTo(1);
        assertThat(growth(_ -> 90)).isGreaterThan(1.5);
        assertThat(new RateSearch(Side.KAFKA_FSYNC, List.of()).held(run("rate kafka-fsync p99_ms=9000 growth=1.5")))
                .isFalse();
    }

    /** Of a run that offers 100 messages in each of its 80 seconds. */
    private static double growth(IntUnaryOperator acknowledgedInSecond) {
        var period = Map.of("offered", 100, "delivery", Map.of("histogram", new Latencies().encodeFinite()));
        var stream = Map.of(
                "seconds",
                Collections.nCopies(80, period),
                "acknowledged_by_clock",
                IntStream.range(0, 80).map(acknowledgedInSecond).toArray());
        var line = new RunLine(Goal.RATE, Side.KAFKA_FSYNC);
        new RunFigures(
                        Json.MAPPER.valueToTree(
                                Map.of("run", Map.of("warmup", 20, "seconds", 80), "streams", Map.of("s", stream))),
                        line)
                .growth();
        return line.get("growth");
    }

    @Test
    void printedLinesComeBackAsTablesAndPlots(@TempDir Path folder) throws Exception {
        String printed = "hot-partition ours p99_ms=260 p99_by_5s=300,inf,NaN,120" + WHOLE;
        Files.writeString(folder.resolve("runs.txt"), "# A note\n" + printed + " # MISSED\n");
        Path page = folder.resolve("page.md");
        Files.writeString(
                page, "Before\n<!-- Written by tools/targets plot, from here. -->\nstale\n<!-- To here. -->\nAfter");
        List<RunLine> lines = RunLine.readAll(folder.resolve("runs.txt"));

        new ResultsPage(lines, "performance").writeInto(page);

        assertThat(lines.getFirst().text()).isEqualTo(printed);
        assertThat(Files.readString(page))
                .startsWith("Before")
                .endsWith("After")
                .contains("at most 250 | **260** |", "Met in 0 of our 1 runs")
                .doesNotContain("stale");
        Path plot = folder.resolve("performance/hot-partition.svg");
        assertThat(DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(plot.toFile())
                        .getElementsByTagName("path")
                        .getLength())
                .isPositive();
        assertThat(Files.readString(plot)).doesNotContain("NaN", "Infinity");
        assertThatThrownBy(() -> new ResultsPage(lines, "performance").writeInto(plot))
                .isInstanceOf(IOException.class);
    }
}
