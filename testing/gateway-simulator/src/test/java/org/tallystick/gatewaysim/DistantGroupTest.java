package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.model.Start;
import org.tallystick.simulator.world.World;

class DistantGroupTest extends GatewayStory {
    private static final int SUBSCRIBERS = 16;

    void shareAmongSixteenWithMembersFarApart() {
        assertThat(lapsesWith(Duration.ofMillis(100), 50, 80)).isZero();
    }

    @Test
    void sixteenSubscribersKeepTheirPartitionsWithMembersFarApart() {
        assertThat(lapsesWith(Duration.ofMillis(100), 600, 660)).isZero();
    }

    @Test
    void sixteenSubscribersKeepTheirPartitionsWithMembersNearby() {
        assertThat(lapsesWith(Duration.ofMillis(1), 50, 80)).isZero();
    }

    /** Counts a subscriber without a partition if it has had one, or the group has had its time to settle. */
    private long lapsesWith(Duration latency, int secondsToSettle, int seconds) {
        SimulatedGateway process = startGateway(0);
        createTopic(process, SUBSCRIBERS, Duration.ofDays(1));
        exchange.context().network().setLatency(latency.toMillis() * World.MILLISECOND);
        var shares = new ArrayList<GroupSubscriber>();
        var served = new HashSet<GroupSubscriber>();
        var lapses = new AtomicLong();
        for (int second = 0; second < seconds; second++) {
            boolean isSettled = second > secondsToSettle;
            process.clientThread.execute(() -> {
                if (shares.size() < SUBSCRIBERS) {
                    shares.add(process.connect(process.profile()).joinGroup("desk", TOPIC, Start.beginning()));
                }
                for (GroupSubscriber share : shares) {
                    share.poll(Duration.ZERO);
                    if (!share.partitions().isEmpty()) {
                        served.add(share);
                    } else if (isSettled || served.contains(share)) {

                        lapses.incrementAndGet();
                    }
                }
            });
            pass(Duration.ofSeconds(1));
        }
        BlockingThread.endAllIn(simulation.world);
        return lapses.get();
    }
}
