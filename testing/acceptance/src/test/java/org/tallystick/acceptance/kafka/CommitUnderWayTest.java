package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** Kafka takes a connection's requests one after another, so whatever a consumer asks after a commit comes after that commit. */
@SuppressWarnings("NullAway.Init")
class CommitUnderWayTest {
    private static final int RECORDS = 100;

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = new GatewayRig(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private final String group = "group.id=" + gatewayRig.name("billing");

    @Test
    void aConsumerReadsBackWhatItHasJustCommitted() {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        try (var consumer = gatewayRig.consumer(group, "enable.auto.commit=false")) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
            var isConfirmed = new AtomicBoolean();

            consumer.commitAsync(
                    Map.of(partition, new OffsetAndMetadata(2)), (_, error) -> isConfirmed.set(error == null));
            Map<TopicPartition, OffsetAndMetadata> found = consumer.committed(Set.of(partition));

            consumer.commitSync(Map.of());
            assertThat(isConfirmed).isTrue();
            assertThat(found).containsEntry(partition, new OffsetAndMetadata(2));
        }
    }

    /** Both wait for the claim, which has lapsed in the outage. If the wait is too long, the second is sent again. */
    @Test
    void aCommitDoesNotUndoOneThatItsConsumerHasMadeOnItsNextConnection() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        String name = group.substring("group.id=".length());
        try (var consumer = gatewayRig.consumer(group, "enable.auto.commit=false");
                var second = new RawKafkaClient(gatewayRig.port)) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1)));

            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                Thread.sleep(4_500);
                try (var first = new RawKafkaClient(gatewayRig.port)) {
                    first.sendCommit(name, partition.topic(), 10);
                    first.awaitHangingUpOn();
                }
                second.sendCommit(name, partition.topic(), 20);
                Thread.sleep(300);
            } finally {
                outage.end();
            }
            for (int tries = 1; second.receiveCommitOutcome() != Errors.NONE; tries++) {
                assertThat(tries).isLessThan(40);
                second.sendCommit(name, partition.topic(), 20);
            }

            assertThat(consumer.committed(Set.of(partition))).containsEntry(partition, new OffsetAndMetadata(20));
        }
        gatewayRig.exchange.awaitCurrent();
    }

    @Test
    void norDoesOneThatArrivesAfterThat() throws IOException {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        try (var consumer = gatewayRig.consumer(group, "enable.auto.commit=false");
                var observer = gatewayRig.consumer(group, "enable.auto.commit=false")) {
            consumer.subscribe(List.of(partition.topic()));
            GatewayRig.until("it had joined", () -> {
                consumer.poll(Duration.ofMillis(50));
                return !consumer.assignment().isEmpty();
            });
            var joined = consumer.groupMetadata();

            commitTwentyAndThenTenLate(joined.memberId(), joined.generationId(), partition.topic());

            // The consumer itself would answer from the question that its last poll has left open.
            assertThat(observer.committed(Set.of(partition))).containsEntry(partition, new OffsetAndMetadata(20));
        }
    }

    /** kafkajs begins a connection with its request, so one that is held up as a whole looks like the newest. */
    @Test
    void norDoesOneThatIsTheFirstToArriveOnItsConnection() throws IOException {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        String name = group.substring("group.id=".length());
        try (var consumer = consumer("by-hand");
                var late = new RawKafkaClient(gatewayRig.port)) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(20)));

            late.sendCommit(name, partition.topic(), 10);
            assertThat(late.receiveCommitOutcome()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            assertThat(consumer.committed(Set.of(partition))).containsEntry(partition, new OffsetAndMetadata(20));

            late.sendCommit(name, partition.topic(), 10);
            assertThat(late.receiveCommitOutcome())
                    .as("if its client is there to try again")
                    .isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aConsumerThatGoesOnFromAYoungerTwinsOffsetNeedsNoSecondTry() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        try (var older = consumer("twin");
                var newer = consumer("twin")) {
            older.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
            newer.commitSync(Map.of(partition, new OffsetAndMetadata(2)));
            older.committed(Set.of(partition));
            var isConfirmed = new AtomicBoolean();

            older.commitAsync(
                    Map.of(partition, new OffsetAndMetadata(3)), (_, error) -> isConfirmed.set(error == null));

            older.commitSync(Map.of());
            assertThat(isConfirmed).isTrue();
        }
    }

    @Test
    void aLateCommitFromOutsideTheGroupDoesNotUndoAConfirmedOne() throws IOException {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        commitTwentyAndThenTenLate("", -1, partition.topic());

        try (var observer = gatewayRig.consumer(group, "enable.auto.commit=false")) {
            assertThat(observer.committed(Set.of(partition))).containsEntry(partition, new OffsetAndMetadata(20));
        }
    }

    /** The client has given the first connection up, and a proxy passes its request on later. */
    private void commitTwentyAndThenTenLate(String consumer, int generation, String topic) throws IOException {
        String name = group.substring("group.id=".length());
        try (var first = new RawKafkaClient(gatewayRig.port);
                var second = new RawKafkaClient(gatewayRig.port)) {
            first.introduceAs("apache-kafka-java");
            int tries = 0;
            do {
                assertThat(tries++).isLessThan(40);
                second.sendCommit(name, consumer, generation, topic, 20);
            } while (second.receiveCommitOutcome() != Errors.NONE);

            first.sendCommit(name, consumer, generation, topic, 10);
            try {
                first.receiveCommitOutcome();
            } catch (IOException closed) {
                // Either way the gateway has dealt with it.
            }
        }
    }

    @Test
    void twoConsumersWithOneClientIdThatHaveNotJoinedMayCommitInAnyOrder() {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        try (var older = consumer("twin");
                var newer = consumer("twin")) {
            older.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
            newer.commitSync(Map.of(partition, new OffsetAndMetadata(2)));

            older.commitSync(Map.of(partition, new OffsetAndMetadata(3)));

            assertThat(newer.committed(Set.of(partition))).containsEntry(partition, new OffsetAndMetadata(3));
        }
    }

    @Test
    void aPartitionsNextOwnerResumesFromTheCommitThatItsLastOwnerSentBeforeJoining() throws Exception {
        assertThat(handOver())
                .as("where the next owner resumed, after a confirmed commit of %d", RECORDS)
                .isEqualTo(RECORDS);
    }

    /** The owner commits as it gives the partition up, to a consumer whose name comes first. Returns where that one resumes. */
    private long handOver() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        gatewayRig.produce(partition.topic(), 0, RECORDS);
        var isOver = new AtomicBoolean();
        var isConfirmed = new CompletableFuture<Boolean>();
        var resumedAt = new CompletableFuture<Long>();
        try (var leader = consumer("leader");
                var owner = consumer("owner");
                var next = consumer("next");
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            // The first to join leads the group. It reads another topic.
            leader.subscribe(List.of(gatewayRig.topic(1)));
            GatewayRig.until(
                    "the leader had joined",
                    () -> leader.poll(Duration.ofMillis(50)).isEmpty()
                            && !leader.assignment().isEmpty());
            threads.execute(() -> pollUntil(isOver, leader));
            try {
                owner.subscribe(List.of(partition.topic()), new ConsumerRebalanceListener() {
                    @Override
                    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                        if (!isOver.get()) {
                            owner.commitAsync((_, error) -> isConfirmed.complete(error == null));
                        }
                    }

                    @Override
                    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
                });
                GatewayRig.poll(owner, RECORDS);
                owner.commitSync(Map.of(partition, new OffsetAndMetadata(RECORDS / 2)));

                // So a commit surely takes longer than a rebalance does.
                ActiveFault slowDisks = gatewayRig.exchange.begin(Fault.SLOW_DISK, List.of(0, 1, 2, 3, 4, 5, 6), 200);
                try {
                    next.subscribe(List.of(partition.topic()), new ConsumerRebalanceListener() {
                        @Override
                        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                        @Override
                        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                            partitions.forEach(own -> resumedAt.complete(next.position(own)));
                        }
                    });
                    threads.execute(() -> pollUntil(isOver, next));
                    // The owner is busy meanwhile, and so is the last to join.
                    Thread.sleep(2_000);
                    threads.execute(() -> pollUntil(isOver, owner));

                    assertThat(isConfirmed.get(1, TimeUnit.MINUTES)).isTrue();
                    return resumedAt.get(1, TimeUnit.MINUTES);
                } finally {
                    slowDisks.end();
                }
            } finally {
                isOver.set(true);
            }
        }
    }

    private KafkaConsumer<String, String> consumer(String name) {
        return gatewayRig.consumer(
                group,
                "client.id=" + name,
                "enable.auto.commit=false",
                "auto.offset.reset=earliest",
                "heartbeat.interval.ms=200");
    }

    private static void pollUntil(AtomicBoolean isOver, KafkaConsumer<String, String> consumer) {
        while (!isOver.get()) {
            consumer.poll(Duration.ofMillis(50));
        }
    }
}
