package org.tallystick.bench.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.tallystick.bench.Workloads.layout;
import static org.tallystick.bench.Workloads.messages;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.Workloads;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;

class ScheduleTest {
    private static final String SHAPE =
            "topics: 4, partitions: 5, publishers: 3, size: [[1, 100, 100]], subscribers: [], ";

    @Test
    void theSeedAloneFixesEveryMessageAndHome() {
        String yaml = Workloads.yaml(SHAPE + "rate: [[0, 50]], skew: [1, 1, 1], resend: 0.1", "");
        var first = new RunLayout(WorkloadParser.parse(yaml));
        var again = new RunLayout(WorkloadParser.parse(yaml));
        var other = new RunLayout(WorkloadParser.parse(yaml.replace("seed: 1", "seed: 2")));

        assertThat(messages(again)).isNotEmpty().isEqualTo(messages(first)).isNotEqualTo(messages(other));
        assertThat(homes(again)).isEqualTo(homes(first)).isNotEqualTo(homes(other));
        assertThat(again.topics()).isEqualTo(first.topics());
    }

    private static List<Integer> homes(RunLayout layout) {
        return layout.publishers().stream().map(PublisherPlan::home).toList();
    }

    @Test
    void theRateIsFlatOutsideItsPointsLinearBetweenThemAndMayStep() {
        List<PlannedMessage> messages =
                messages(layout(SHAPE + "rate: [[10, 1000], [30, 3000], [30, 0], [60, 0], [60, 2000], [140, 10000]]"));

        assertThat(between(messages, 0, 10)).isCloseTo(10_000, withinPercentage(4));
        assertThat(between(messages, 10, 20)).isCloseTo(15_000, withinPercentage(4));
        assertThat(between(messages, 20, 30)).isCloseTo(25_000, withinPercentage(4));
        assertThat(between(messages, 30, 60)).isZero();
        assertThat(between(messages, 60, 100)).isCloseTo(160_000, withinPercentage(2));
        assertThat(between(messages, 100, 200)).isZero();
    }

    private static long between(List<PlannedMessage> messages, double from, double to) {
        var interval = new Interval(from, to);
        return messages.stream()
                .filter(message -> interval.contains(message.intendedMicros()))
                .count();
    }

    @Test
    void arrivalsArePoissonAndABurstSharesItsTimeAndPublisherButNotItsPartition() {
        List<PlannedMessage> messages = messages(layout(SHAPE + "rate: [[0, 2000]], burst: 8"));
        Collection<List<PlannedMessage>> bursts = messages.stream()
                .collect(Collectors.groupingBy(message -> List.of(message.publisher(), message.number() / 8)))
                .values();

        assertThat(bursts.size()).isCloseTo(25_000, withinPercentage(3));
        assertThat(bursts).allMatch(burst -> burst.size() == 8 && distinct(burst, PlannedMessage::intendedMicros) == 1);
        assertThat(bursts.stream().filter(burst -> distinct(burst, PlannedMessage::partition) == 1))
                .hasSizeLessThan(5);
        long[] times = bursts.stream()
                .mapToLong(burst -> burst.getFirst().intendedMicros())
                .sorted()
                .toArray();
        // Of exponential gaps, one in e is longer than the mean of 4 ms.
        double longGaps = IntStream.range(1, times.length)
                .filter(i -> times[i] - times[i - 1] > 4000)
                .count();
        assertThat(longGaps / times.length).isCloseTo(1 / Math.E, withinPercentage(4));
    }

    private static long distinct(List<PlannedMessage> messages, ToLongFunction<PlannedMessage> property) {
        return messages.stream().mapToLong(property).distinct().count();
    }

    @Test
    void topicsPublishersAndPartitionsEachFollowTheirOwnZipfLaw() {
        List<PlannedMessage> messages = messages(layout(SHAPE + "rate: [[0, 4000]], skew: [1, 2, 0.5]"));
        List<PlannedMessage> ofOneTopic =
                messages.stream().filter(message -> message.partition() < 5).toList();

        assertZipf(messages, message -> message.partition() / 5, 4, 1);
        assertZipf(ofOneTopic, PlannedMessage::publisher, 3, 2);
        assertZipf(ofOneTopic, PlannedMessage::partition, 5, 0.5);
    }

    private static void assertZipf(
            List<PlannedMessage> messages, Function<PlannedMessage, Integer> key, int count, double exponent) {
        List<Long> byRank =
                messages.stream().collect(Collectors.groupingBy(key, Collectors.counting())).values().stream()
                        .sorted(Comparator.reverseOrder())
                        .toList();
        assertThat(byRank).hasSize(count);
        for (int rank = 2; rank <= count; rank++) {
            assertThat(byRank.get(rank - 1) / (double) byRank.getFirst())
                    .isCloseTo(Math.pow(rank, -exponent), withinPercentage(6));
        }
    }

    @Test
    void sizesAndResendsAreDrawnAsStated() {
        List<PlannedMessage> messages = messages(layout("topics: 1, partitions: 1, publishers: 1, rate: [[0, 1000]], "
                + "size: [[3, 10, 11], [0, 50, 50], [1, 99, 99]], resend: 0.2, subscribers: []"));
        Map<Integer, Long> sizes =
                messages.stream().collect(Collectors.groupingBy(PlannedMessage::sizeBytes, Collectors.counting()));
        var resends = messages.stream()
                .mapToLong(PlannedMessage::resendAfterMicros)
                .filter(delay -> delay >= 0)
                .summaryStatistics();

        assertThat(sizes).containsOnlyKeys(10, 11, 99);
        assertThat(sizes.get(11)).isCloseTo(37_500L, withinPercentage(3));
        assertThat(sizes.get(99)).isCloseTo(25_000L, withinPercentage(3));
        assertThat(resends.getCount()).isCloseTo(20_000, withinPercentage(3));
        assertThat(resends.getAverage()).isCloseTo(2.5e6, withinPercentage(3));
        assertThat(resends.getMax()).isLessThanOrEqualTo(5_000_000);
    }

    @Test
    void thePeakHasItsStatedClientsAndEachScaleChangesOnlyItsOwnThing() throws IOException {
        Workload peak = WorkloadParser.parse(Files.readString(Path.of("../../workloads/peak.yaml")));
        var slower = new RunLayout(peak.withScales(0.001, 1));
        var fewer = new RunLayout(peak.withScales(0.001, 0.02));

        assertThat(List.of(
                        slower.partitionCount(),
                        slower.publishers().size(),
                        slower.subscribers().size()))
                .containsExactly(6000, 15_200, 2000);
        assertThat(List.of(
                        fewer.partitionCount(),
                        fewer.publishers().size(),
                        fewer.subscribers().size()))
                .containsExactly(6000, 400, 40);
        assertThat(messages(slower).size()).isCloseTo(18_312, withinPercentage(3));
        assertThat(messages(fewer).size()).isCloseTo(18_312, withinPercentage(3));
        for (int member : Workload.ALL_MEMBERS) {
            assertThat(Collections.frequency(homes(slower), member)).isCloseTo(15_200 / 7, withinPercentage(8));
        }
    }

    @Test
    void eachCopyDealsThePartitionsByTheStatedFormula() {
        RunLayout layout = layout("topics: 2, partitions: 5, publishers: 1, rate: [[0, 1]], size: [[1, 1, 1]], "
                + "subscribers: [{copies: 2, split: 3}, {copies: 1, split: 13}]");

        assertThat(layout.subscribers()).hasSize(19);
        for (int j = 0; j < 10; j++) {
            assertThat(layout.readersOf(j).stream().map(SubscriberPlan::index))
                    .containsExactly(j * 3 / 10, 3 + j * 3 / 10, 6 + j * 13 / 10);
        }
    }

    @Test
    void payloadsOfEverySizeCarryTheirStampAndDoNotCompressEvenTogether() {
        for (int size : List.of(0, 15, 16, 17, 1 << 20)) {
            Payload payload = Payload.of(1, new PlannedMessage(7, 99, 123_456, 0, size, -1), 42);
            assertThat(payload.value()).hasSize(size);
            assertThat(payload.stamp()).isEqualTo(new Payload.Stamp(7, 42, 123_456));
        }
        ByteBuffer many = ByteBuffer.allocate(100 * 1021);
        for (int number = 0; number < 100; number++) {
            many.put(Payload.of(1, new PlannedMessage(7, number, number, 0, 1021, -1), number)
                    .value());
        }
        try (var deflater = new Deflater(Deflater.BEST_COMPRESSION)) {
            deflater.setInput(many.array());
            deflater.finish();
            assertThat(deflater.deflate(new byte[2 * many.capacity()])).isGreaterThan(many.capacity() * 98 / 100);
        }
    }
}
