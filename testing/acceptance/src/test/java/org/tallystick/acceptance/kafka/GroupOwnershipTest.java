package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;

/** Two live consumers of one group never own a partition at once, as long as both keep to their timeouts. */
@SuppressWarnings("NullAway.Init")
class GroupOwnershipTest {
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

    private final Map<TopicPartition, Set<String>> owners = new ConcurrentHashMap<>();
    private final List<String> overlaps = new CopyOnWriteArrayList<>();
    private final Map<String, String> readers = new ConcurrentHashMap<>();
    private final AtomicInteger readByBoth = new AtomicInteger();
    private final AtomicInteger assignments = new AtomicInteger();
    private final AtomicBoolean isOver = new AtomicBoolean();

    @Test
    void notWhenTheGatewayRestarts() throws Exception {

        String topic = gatewayRig.topic(2);
        String group = gatewayRig.name("billing");
        try (var threads = Executors.newCachedThreadPool();
                Publisher publisher = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT)) {
            try {
                threads.execute(() -> {
                    for (int n = 0; !isOver.get(); n++) {
                        publisher.send(
                                OutgoingMessage.ofText(topic, "message " + n).withPartition(n % 2));
                        LockSupport.parkNanos(20_000_000);
                    }
                });
                // Their heartbeats are far apart, so that the outcome does not depend on how long a restart takes.
                threads.execute(() -> consume(topic, group, "one", 1_000));
                awaitOwners(1);
                threads.execute(() -> consume(topic, group, "other", 25_000));
                awaitOwners(2);

                int before = assignments.get();
                gatewayRig.killAndRestartGateway();
                GatewayRig.until("both had joined again", () -> {
                    LockSupport.parkNanos(50_000_000);
                    return assignments.get() >= before + 2;
                });
            } finally {
                isOver.set(true);
            }
        }
        assertThat(overlaps).as("%s records were handed to both", readByBoth).isEmpty();
    }

    private void awaitOwners(int count) {
        GatewayRig.until(count + " consumers had partitions", () -> {
            LockSupport.parkNanos(50_000_000);
            return owners.values().stream().flatMap(Set::stream).distinct().count() == count;
        });
    }

    private void consume(String topic, String group, String name, int heartbeatMillis) {
        try (var consumer = gatewayRig.consumer(
                "group.id=" + group,
                "enable.auto.commit=false",
                "session.timeout.ms=120000",
                "heartbeat.interval.ms=" + heartbeatMillis)) {
            consumer.subscribe(List.of(topic), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                    partitions.forEach(partition -> ownersOf(partition).remove(name));
                }

                @Override
                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    for (TopicPartition partition : partitions) {
                        ownersOf(partition)
                                .forEach(holder -> overlaps.add(
                                        name + " was given " + partition + " while " + holder + " had it"));
                        ownersOf(partition).add(name);
                    }
                    assignments.incrementAndGet();
                }
            });
            while (!isOver.get()) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
                    if (!name.equals(readers.computeIfAbsent(record.value(), _ -> name))) {
                        readByBoth.incrementAndGet();
                    }
                }
            }
        }
    }

    private Set<String> ownersOf(TopicPartition partition) {
        return owners.computeIfAbsent(partition, _ -> ConcurrentHashMap.newKeySet());
    }
}
