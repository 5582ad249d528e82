package org.tallystick.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.WorkloadParser;

class CohortsTest {
    private static final String STREAM =
            "topics: 1, partitions: 8, publishers: 30, rate: [[0, 10]], size: [[1, 9, 9]], subscribers: ";
    private static final String LIVE = "{copies: 1, split: 4}";
    private static final String RETURNING = "{copies: 2, split: 4, offline: [[1, 2]]}";

    private final RunLayout layout =
            new RunLayout(WorkloadParser.parse("""
            {seed: 1, seconds: 9, warmup: 1, timeout: 5, streams: [{name: a, %s[%s, %s]}, {name: b, %s[%s]}]}
            """.formatted(STREAM, LIVE, RETURNING, STREAM, LIVE)));
    private final Cohorts cohorts = new Cohorts(layout, 20, 32);

    @Test
    void eachStreamAndItsReturningSubscribersGetTheProcessesThatTheirFilesNeed() {
        assertThat(cohorts.choose(null))
                .containsExactly(
                        new Cohort(0, Cohort.Kind.LIVE, 2),
                        new Cohort(0, Cohort.Kind.RETURNING, 1),
                        new Cohort(1, Cohort.Kind.LIVE, 2));
    }

    @Test
    void aMassReturnAtTheFullSizeGetsMachinesForItsBacklog() throws IOException {
        var full = new RunLayout(WorkloadParser.parse(Files.readString(Path.of("../../workloads/mass-return.yaml"))));

        assertThat(new Cohorts(full, 600, 8).choose(36))
                .containsExactly(new Cohort(0, Cohort.Kind.LIVE, 26), new Cohort(0, Cohort.Kind.RETURNING, 10));
    }

    /** NEW-BENCH-1. A client that looks a topic up connects to every member. */
    @Test
    void theClientsOfEachProcessCanAllConnectToSevenMembersAtOnce() throws IOException {
        var peak = new RunLayout(WorkloadParser.parse(Files.readString(Path.of("../../workloads/peak.yaml"))));
        long files = 20_000;

        List<Cohort> chosen =
                new Cohorts(peak, files / Targets.named("tallystick").filesPerClient(), 1).choose(null);

        assertThat(chosen).isNotEmpty().allSatisfy(cohort -> {
            long clients = peak.publishers().stream().filter(cohort::holds).count()
                    + peak.subscribers().stream().filter(cohort::holds).count();
            assertThat(7 * clients / cohort.processes()).isLessThanOrEqualTo(files);
        });
    }

    @Test
    void everyClientIsInOneCohortHoweverManyProcessesAreAskedFor() {
        for (int processes = 1; processes < 9; processes++) {
            List<Cohort> chosen = cohorts.choose(processes);

            assertThat(chosen.stream().mapToInt(Cohort::processes).sum()).isEqualTo(processes);
            assertThat(layout.publishers())
                    .allSatisfy(each -> assertThat(chosen)
                            .filteredOn(cohort -> cohort.holds(each))
                            .hasSize(1));
            assertThat(layout.subscribers())
                    .allSatisfy(each -> assertThat(chosen)
                            .filteredOn(cohort -> cohort.holds(each))
                            .hasSize(1));
        }
    }
}
