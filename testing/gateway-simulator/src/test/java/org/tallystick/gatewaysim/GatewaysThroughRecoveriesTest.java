package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.habits.ClientSoftware;

/** The members go back to their backups while a gateway runs. */
class GatewaysThroughRecoveriesTest extends GatewayStory {
    @Test
    void aRetryIsLoggedOnceAcrossARecoveryThatLosesNothing() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        long producer = newProducer(gateway);
        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.NONE);
        pass(Duration.ofSeconds(1));

        simulation.recoverFrom(simulation.backUp());

        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(producer, 0, 1, "second"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("first", "second");
    }

    @Test
    void theNextGatewayPublishesWhereALossBegins() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        assertThat(produce(gateway, plainBatch("kept"))).isEqualTo(Errors.NONE);
        pass(Duration.ofSeconds(1));
        var backups = simulation.backUp();
        assertThat(produce(gateway, plainBatch("lost"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("kept", "lost");

        simulation.recoverFrom(backups);
        gateway.kill();

        assertThat(produce(startGateway(0), plainBatch("new"))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("kept", "new");
    }

    /** franz-go begins a new epoch only at that answer, and librdkafka stops for good at it. */
    @Test
    void aBatchBehindLostOnesIsCalledOutOfOrderUnlessItIsLibrdkafkas() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        long producer = newProducer(gateway);
        assertThat(produce(gateway, batch(producer, 0, 0, "kept"))).isEqualTo(Errors.NONE);
        pass(Duration.ofSeconds(1));
        var backups = simulation.backUp();
        assertThat(produce(gateway, batch(producer, 0, 1, "lost"))).isEqualTo(Errors.NONE);
        simulation.recoverFrom(backups);

        assertThat(produce(gateway, ClientSoftware.OTHER, batch(producer, 0, 2, "next")))
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produce(gateway, ClientSoftware.LIBRDKAFKA, batch(producer, 0, 2, "next")))
                .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }
}
