package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.simulator.machine.SimulatedMachine;

/** P4 and P8 for producers whose runs the gateways have forgotten. */
class VeryLateRetryTest extends GatewayStory {
    private long producer;

    @Test
    void theSearchForAFirstTryOutlastsAMomentWithoutAQuorum() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 2, Duration.ofDays(1));
        ProduceRequestData elsewhere = batch(newProducer(gateway), 0, 0, "elsewhere");
        elsewhere.topicData().iterator().next().partitionData().getFirst().setIndex(1);
        assertThat(produce(gateway, elsewhere)).isEqualTo(Errors.NONE);
        var away = exchange.machines().subList(2, 4);
        away.forEach(SimulatedMachine::kill);

        var sent = ask(gateway, batch(1, 0, 0, "of a producer from long ago"), 9);
        pass(Duration.ofSeconds(3));
        away.forEach(SimulatedMachine::start);

        ProduceResponseData answer = await(sent);
        assertThat(answer.responses().iterator().next().partitionResponses())
                .extracting(part -> Errors.forCode(part.errorCode()))
                .containsExactly(Errors.NONE);
        assertThat(log()).containsExactly("of a producer from long ago");
    }

    @Test
    void aRetryThatComesTwoDaysLateIsNotLoggedAgainAndItsProducerGoesOn() {
        SimulatedGateway gateway = logFirstAndRestForTwoDays(Duration.ofDays(7));

        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(produce(gateway, batch(producer, 1, 0, "second"))).isEqualTo(Errors.NONE);

        assertThat(log()).containsExactly("first", "second");
    }

    @Test
    void aProducerThatHasOnlySleptNoticesNothingAndANewOneMayRepeatItsRecords() {
        SimulatedGateway gateway = logFirstAndRestForTwoDays(Duration.ofDays(7));

        assertThat(produce(gateway, batch(producer, 0, 1, "second"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(newProducer(gateway), 0, 0, "first"))).isEqualTo(Errors.NONE);

        assertThat(log()).containsExactly("first", "second", "first");
    }

    @Test
    void soMayAnOldOneWhileNoRunIsForgotten() {
        SimulatedGateway gateway = startGateway(0);
        long successor = newProducer(gateway);

        gateway = logFirstAndRest(Duration.ofDays(7), Duration.ofHours(1));

        assertThat(produce(gateway, batch(successor, 0, 0, "first"))).isEqualTo(Errors.NONE);
    }

    /** {@link OpenBugsTest} runs it. */
    void retryWhatIsTrimmedToo() {
        SimulatedGateway gateway = logFirstAndRestForTwoDays(Duration.ofSeconds(10));
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(10));

        var _ = produce(gateway, batch(producer, 0, 0, "first"));

        assertThat(log()).containsExactly("first");
    }

    private SimulatedGateway logFirstAndRestForTwoDays(Duration retention) {
        return logFirstAndRest(retention, Duration.ofDays(2));
    }

    private SimulatedGateway logFirstAndRest(Duration retention, Duration rest) {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, retention);
        producer = newProducer(gateway);
        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.NONE);
        gateway.kill();
        exchange.cutPowerEverywhere();
        pass(rest);
        return startGateway(0);
    }
}
