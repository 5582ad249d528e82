package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

class VeryLateRetryTest {
    /** The mark cannot stand in a story's own class, whose tests {@link InTheSimulator} takes over first. */
    @KnownBug("KC-2")
    @Test
    void aRetryThatComesTwoDaysLateIsNotLoggedAgain() throws Exception {
        InTheSimulator.run(TwoDaysOff.class, "retry");
    }

    static final class TwoDaysOff extends GatewayStory {
        void retry() {
            SimulatedGateway gateway = startGateway(0);
            createTopic(gateway, 1, Duration.ofDays(7));
            var _ = produce(gateway, batch(7, 0, 0, "first"));
            gateway.kill();
            exchange.cutPowerEverywhere();
            pass(Duration.ofDays(2));

            var _ = produce(startGateway(0), batch(7, 0, 0, "first"));

            assertThat(log()).containsExactly("first");
        }
    }
}
