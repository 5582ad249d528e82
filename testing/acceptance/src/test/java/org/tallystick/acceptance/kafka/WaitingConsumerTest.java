package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.Subscriber;
import org.tallystick.client.model.Start;
import org.tallystick.node.local.LocalNode;

/**
 * A consumer waits because a lone reader has its group's name. librdkafka and aiokafka then ask for their offsets again without joining first,
 * as the later consumers here do.
 */
@SuppressWarnings("NullAway.Init")
class WaitingConsumerTest {
    private static final Duration A_FEW_TRIES = Duration.ofSeconds(3);

    /** A little less than a lone reader's lease is respected after its last renewal. */
    private static final Duration LEASE = Duration.ofSeconds(20);

    private GatewayRig rig;
    private TopicPartition partition;
    private Subscriber lone;
    private SavedPositions saved;

    @BeforeEach
    void holdAMemberBack(@TempDir Path folder) throws IOException, InterruptedException {
        rig = GatewayRig.withNodesInThisJvm(folder);
        partition = new TopicPartition(rig.topic(1), 0);
        rig.client.briefRegister("any").group().join();
        lone = rig.client.newSubscriber();
        saved = rig.client.savedPositions("desk");
        saved.resume(lone, rig.client.topic(partition.topic()).join(), Start.earliest())
                .join();
        GatewayRig.until("a member was held back", () -> {
            try (var member = rig.consumer("group.id=desk", "client.id=waiting", "enable.auto.commit=false")) {
                member.subscribe(List.of(partition.topic()));
                member.poll(A_FEW_TRIES);
            }
            return hasHeldOneBack();
        });
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void itGoesOnWaitingAfterItsGatewayIsRestarted() {
        for (int restart = 0; restart < 2; restart++) {
            rig.killAndRestartGateway();

            GatewayRig.until("it was held back again", () -> {
                assertThatThrownBy(() -> offsetFor("waiting", A_FEW_TRIES)).isInstanceOf(TimeoutException.class);
                return hasHeldOneBack();
            });
            assertThat(offsetFor("monitor", GatewayRig.PATIENCE)).isZero();
        }
        assertThatThrownBy(() -> offsetFor("waiting", LEASE.multipliedBy(3))).isInstanceOf(TimeoutException.class);

        saved.close();
        assertThat(offsetFor("waiting", GatewayRig.PATIENCE)).isZero();
    }

    /** The reader renews nothing while it reads nothing, which stands for one that is slow to come back. */
    @Test
    void anOutageDoesNotUseUpTheReadersLease() throws InterruptedException {
        lone.unsubscribe(new org.tallystick.client.model.TopicPartition(partition.topic(), 0));
        // Makes the gateway see the last renewal.
        var _ = catchThrowable(() -> offsetFor("waiting", A_FEW_TRIES));
        List<LocalNode> three = rig.exchange.local().nodes().subList(4, 7);
        three.forEach(LocalNode::kill);
        Thread.sleep(LEASE);
        long endedAtNanos = System.nanoTime();
        three.forEach(LocalNode::start);

        assertThat(offsetFor("waiting", GatewayRig.PATIENCE)).isZero();
        assertThat(Duration.ofNanos(System.nanoTime() - endedAtNanos)).isGreaterThan(LEASE);
    }

    private boolean hasHeldOneBack() {
        return rig.gatewayLog().contains("because a native reader has");
    }

    private long offsetFor(String clientId, Duration patience) {
        try (var asking = rig.consumer("group.id=desk", "client.id=" + clientId)) {
            return List.copyOf(asking.committed(Set.of(partition), patience).values())
                    .getFirst()
                    .offset();
        }
    }
}
