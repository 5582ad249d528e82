package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.model.Start;
import org.tallystick.simulator.world.World;

class DistantGroupTest extends GatewayStory {
    private static final int SUBSCRIBERS = 16;

    void shareAmongSixteenWithMembersFarApart() {
        assertThat(lapsesWith(Duration.ofMillis(100))).isZero();
    }

    @Test
    void sixteenSubscribersKeepTheirPartitionsWithMembersNearby() {
        assertThat(lapsesWith(Duration.ofMillis(1))).isZero();
    }

    private long lapsesWith(Duration latency) {
        SimulatedGateway process = startGateway(0);
        createTopic(process, SUBSCRIBERS, Duration.ofDays(1));
        exchange.context().network().setLatency(latency.toMillis() * World.MILLISECOND);
        var shares = new ArrayList<GroupSubscriber>();
        var lapses = new AtomicLong();
        for (int second = 0; second < 80; second++) {
            boolean isSettled = second > 50;
            process.clientThread.execute(() -> {
                if (shares.size() < SUBSCRIBERS) {
                    shares.add(process.connect(process.profile()).joinGroup("desk", TOPIC, Start.beginning()));
                }
                for (GroupSubscriber share : shares) {
                    share.poll(Duration.ZERO);
                    lapses.addAndGet(isSettled && share.partitions().isEmpty() ? 1 : 0);
                }
            });
            pass(Duration.ofSeconds(1));
        }
        BlockingThread.endAllIn(simulation.world);
        return lapses.get();
    }
}
