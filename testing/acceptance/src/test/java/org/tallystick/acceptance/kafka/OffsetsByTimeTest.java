package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;

/** The offset for a time is that of the first record which is not older, or none. */
@SuppressWarnings("NullAway.Init")
class OffsetsByTimeTest {
    private static final int LOOKUPS = 200;

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void aTimeThatABusyPartitionHasNotReachedHasNoOffset() throws InterruptedException {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        var isOver = new AtomicBoolean();
        try (Publisher publisher = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT)) {
            publisher.send(OutgoingMessage.ofText(partition.topic(), "first")).join();
            Thread busy = Thread.startVirtualThread(() -> {
                while (!isOver.get()) {
                    publisher.send(OutgoingMessage.ofText(partition.topic(), "more"));
                    LockSupport.parkNanos(2_000_000);
                }
            });
            try {
                assertNoOffsetForTomorrow(partition);
            } finally {
                isOver.set(true);
                busy.join();
            }
        }
    }

    /** Such are the records that MirrorMaker copies from another cluster. */
    @Test
    void recordsAreFoundByTheirOwnTimestampsAndReceiptsByTheCertifiedTime() {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        var random = new Random(3);
        List<Long> stamps = IntStream.range(0, 20_000)
                .mapToObj(n -> 1_000_000L + 10L * n + random.nextInt(5_000))
                .toList();
        try (var producer = gatewayRig.producer()) {
            stamps.forEach(stamp -> producer.send(new ProducerRecord<>(partition.topic(), 0, stamp, null, "old")));
        }

        try (var consumer = gatewayRig.consumer()) {
            for (long time : List.of(0L, 1_100_000L, 1_003_000L, 1_003_000L, Collections.max(stamps))) {
                int first = IntStream.range(0, stamps.size())
                        .filter(n -> stamps.get(n) >= time)
                        .findFirst()
                        .orElseThrow();
                assertThat(consumer.offsetsForTimes(Map.of(partition, time)))
                        .containsEntry(partition, new OffsetAndTimestamp(first, stamps.get(first)));
            }
            long afterAll = Collections.max(stamps) + 1;
            var twin = new TopicPartition("__receipts." + partition.topic(), 0);
            assertThat(consumer.offsetsForTimes(Map.of(partition, afterAll, twin, afterAll)))
                    .containsEntry(partition, null)
                    .containsEntry(
                            twin,
                            new OffsetAndTimestamp(
                                    0,
                                    gatewayRig.log(partition.topic()).getFirst().timeMillis()));
        }
    }

    @Test
    void aRecordThatIsStampedAheadIsFoundAndHasTheLargestTimestamp() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        long now = System.currentTimeMillis();
        long ahead = now + Duration.ofMinutes(59).toMillis();
        try (var producer = gatewayRig.producer();
                Admin admin = Admin.create(gatewayRig.settings())) {
            assertThat(lookUp(admin, partition, OffsetSpec.maxTimestamp())).containsExactly(-1L, -1L);
            for (long stamp : List.of(now, ahead - 1, ahead, ahead, now - 1)) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, stamp, null, "due"))
                        .get();
            }

            assertThat(lookUp(admin, partition, OffsetSpec.forTimestamp(ahead - 2)))
                    .containsExactly(1L, ahead - 1);
            assertThat(lookUp(admin, partition, OffsetSpec.maxTimestamp())).containsExactly(2L, ahead);
            producer.send(new ProducerRecord<>(partition.topic(), 0, ahead + 1, null, "later"))
                    .get();
            assertThat(lookUp(admin, partition, OffsetSpec.maxTimestamp())).containsExactly(5L, ahead + 1);
        }
    }

    @Test
    void aTimestampBeyondTheLeadIsNeitherTakenNorShownSoNoLookUpPassesOverOne() throws Exception {
        long nextYear = Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
        TopicPartition partition = withANativeRecordStamped(nextYear);
        long certified = gatewayRig.log(partition.topic()).getFirst().timeMillis();
        try (var producer = gatewayRig.producer();
                var consumer = gatewayRig.consumer("auto.offset.reset=earliest");
                Admin admin = Admin.create(gatewayRig.settings())) {
            assertThatThrownBy(producer.send(new ProducerRecord<>(partition.topic(), 0, nextYear, null, "due"))::get)
                    .hasCauseInstanceOf(InvalidTimestampException.class);
            consumer.assign(List.of(partition));
            var shown = GatewayRig.poll(consumer, 1).getFirst();

            assertThat(shown.timestamp()).isEqualTo(certified);
            assertThat(shown.headers().lastHeader("tallystick.timestamp").value())
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo(Long.toString(nextYear));
            assertThat(lookUp(admin, partition, OffsetSpec.forTimestamp(certified)))
                    .containsExactly(0L, certified);
            assertThat(lookUp(admin, partition, OffsetSpec.forTimestamp(certified + 1)))
                    .containsExactly(-1L, -1L);
        }
    }

    @Test
    void aGatewayWithoutThatLimitSearchesTheWholeLog() throws Exception {
        long nextYear = Instant.now().plus(Duration.ofDays(365)).toEpochMilli();
        TopicPartition partition = withANativeRecordStamped(nextYear);
        int port = GatewayRig.freePort();
        try (var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(0, "planner"), "--timestamp-lead unlimited")
                        .awaitOutput("ready:");
                Admin admin = Admin.create(gatewayRig.settings("bootstrap.servers=127.0.0.1:" + port))) {
            assertThat(lookUp(admin, partition, OffsetSpec.forTimestamp(nextYear)))
                    .containsExactly(0L, nextYear);
        }
    }

    private static TopicPartition withANativeRecordStamped(long millis) {
        String topic = gatewayRig.topic(1);
        try (Publisher publisher = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT)) {
            publisher
                    .send(OutgoingMessage.ofText(topic, "due").withTimestamp(millis))
                    .join();
        }
        return new TopicPartition(topic, 0);
    }

    /** The offset and the timestamp. */
    private static List<Long> lookUp(Admin admin, TopicPartition partition, OffsetSpec asked) throws Exception {
        var found = admin.listOffsets(Map.of(partition, asked))
                .partitionResult(partition)
                .get();
        return List.of(found.offset(), found.timestamp());
    }

    private static void assertNoOffsetForTomorrow(TopicPartition partition) {
        long tomorrow = Instant.now().plus(Duration.ofDays(1)).toEpochMilli();
        var found = new ArrayList<OffsetAndTimestamp>();
        try (var consumer = gatewayRig.consumer()) {
            for (int n = 0; n < LOOKUPS; n++) {
                Optional.ofNullable(consumer.offsetsForTimes(Map.of(partition, tomorrow))
                                .get(partition))
                        .ifPresent(found::add);
            }
        }
        assertThat(found.stream().limit(3))
                .as("%d of %d look-ups found a record from %d on", found.size(), LOOKUPS, tomorrow)
                .isEmpty();
    }
}
