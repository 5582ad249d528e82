package org.tallystick.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.broker.BenchClients.Identity;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.WorkloadParser;

class LoadShareTest {
    private final RunLayout layout = new RunLayout(WorkloadParser.parse("""
            seed: 1
            seconds: 10
            warmup: 1
            timeout: 5
            streams:
              - name: trade
                topics: 10
                partitions: 5
                publishers: 10
                rate: [[0, 100]]
                size: [[1, 100, 200]]
                subscribers:
                  - {copies: 2, split: 25}
            """));

    @Test
    void theLargestBacklogsGoToDifferentProcesses() throws IOException {
        var full = new RunLayout(WorkloadParser.parse(Files.readString(Path.of("../../workloads/mass-return.yaml"))));
        List<Cohort> cohorts = List.of(new Cohort(0, Cohort.Kind.RETURNING, 10));
        double largest = full.subscribers().stream()
                .mapToDouble(full::expectedMessages)
                .max()
                .orElseThrow();

        for (int process = 0; process < 10; process++) {
            assertThat(LoadShare.of(full, cohorts, process).subscribers())
                    .hasSize(160)
                    .filteredOn(each -> full.expectedMessages(each) == largest)
                    .hasSize(process < 4 ? 1 : 0);
        }
    }

    @Test
    void atThePeakTheFewBusiestSubscribersHaveThreadsOfTheirOwn() throws IOException {
        var peak = new RunLayout(WorkloadParser.parse(Files.readString(Path.of("../../workloads/peak.yaml"))));
        var apart = new ArrayList<SubscriberPlan>();
        for (int process = 0; process < 21; process++) {
            apart.addAll(
                    LoadShare.of(peak, List.of(Cohort.everyone(21)), process).tooBusyToShare(peak, 4));
        }

        assertThat(apart)
                .hasSizeLessThan(42)
                .containsAll(peak.subscribers().stream()
                        .sorted(Comparator.comparingDouble(peak::expectedMessages)
                                .reversed())
                        .limit(8)
                        .toList());
    }

    @Test
    void withTwoProcessesForEachMemberEveryClientRunsOnceAndAtItsHome() {
        var dealt = new ArrayList<Identity>();
        for (int process = 0; process < 14; process++) {
            LoadShare share = LoadShare.of(layout, List.of(Cohort.everyone(14)), process);
            List<Identity> clients = Stream.concat(
                            share.publishers().stream().map(PublisherPlan::identity),
                            share.subscribers().stream().map(SubscriberPlan::identity))
                    .toList();
            assertThat(clients).extracting(Identity::home).containsOnly(process % 7);
            dealt.addAll(clients);
        }
        assertThat(dealt).hasSize(150).doesNotHaveDuplicates();
    }
}
