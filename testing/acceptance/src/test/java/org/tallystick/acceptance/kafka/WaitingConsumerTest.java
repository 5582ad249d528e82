package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.Start;
import org.tallystick.node.local.LocalNode;

/** A member waits for its partitions because a lone reader has its group's name. */
@SuppressWarnings("NullAway.Init")
class WaitingConsumerTest {
    private static final Duration A_FEW_TRIES = Duration.ofSeconds(3);

    /** A little less than a lone reader's lease is respected after its last renewal. */
    private static final Duration LEASE = Duration.ofSeconds(20);

    private GatewayRig rig;
    private TopicPartition partition;
    private Subscriber lone;
    private SavedPositions saved;
    private KafkaConsumer<String, String> member;

    @BeforeEach
    void holdAMemberBack(@TempDir Path folder) throws IOException, InterruptedException {
        rig = GatewayRig.withNodesInThisJvm(folder);
        partition = new TopicPartition(rig.topic(1), 0);
        rig.client.briefRegister("any").group().join();
        lone = rig.client.newSubscriber();
        saved = rig.client.savedPositions("desk");
        saved.resume(lone, rig.client.topic(partition.topic()).join(), Start.earliest())
                .join();
        member = rig.consumer("group.id=desk", "enable.auto.commit=false");
        member.subscribe(List.of(partition.topic()));
        awaitItsRefusal();
    }

    @AfterEach
    void stop() {
        member.close();
        rig.close();
    }

    @Test
    void itGoesOnWaitingAfterItsGatewayIsRestarted() {
        for (int restart = 0; restart < 2; restart++) {
            rig.killAndRestartGateway();

            awaitItsRefusal();
            try (var monitor = rig.consumer("group.id=desk")) {
                assertThat(monitor.committed(Set.of(partition), GatewayRig.PATIENCE))
                        .containsEntry(partition, new OffsetAndMetadata(0));
            }
        }
        long untilNanos = System.nanoTime() + LEASE.multipliedBy(3).toNanos();
        while (System.nanoTime() - untilNanos < 0) {
            assertThat(hasItsPartition()).isFalse();
        }

        saved.close();
        GatewayRig.until("it had its partition", this::hasItsPartition);
    }

    /** The reader renews nothing while it reads nothing, which stands for one that is slow to come back. */
    @Test
    void anOutageDoesNotUseUpTheReadersLease() throws InterruptedException {
        lone.unsubscribe(new org.tallystick.client.model.TopicPartition(partition.topic(), 0));
        // Makes the gateway see the last renewal.
        member.poll(A_FEW_TRIES);
        List<LocalNode> three = rig.exchange.local().nodes().subList(4, 7);
        three.forEach(LocalNode::kill);
        Thread.sleep(LEASE);
        long endedAtNanos = System.nanoTime();
        three.forEach(LocalNode::start);

        GatewayRig.until("it had its partition", this::hasItsPartition);
        assertThat(Duration.ofNanos(System.nanoTime() - endedAtNanos)).isGreaterThan(LEASE);
    }

    private void awaitItsRefusal() {
        GatewayRig.until("it was held back", () -> {
            assertThat(hasItsPartition()).isFalse();
            return rig.gatewayLog().contains("because a native reader has");
        });
    }

    private boolean hasItsPartition() {
        member.poll(Duration.ofMillis(100));
        return !member.assignment().isEmpty();
    }
}
