package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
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

    @Test
    void aRetryThatComesTwoDaysAfterItsFirstTryWasTrimmedIsNotLoggedAgain() {
        SimulatedGateway gateway = logFirstAndTrimIt();

        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);

        assertThat(log()).containsExactly("first");
    }

    @Test
    void aTrimmedPartitionTakesASleepersFreshRecordsAndANewProducersOldOnes() {
        SimulatedGateway gateway = logFirstAndTrimIt();

        assertThat(produce(gateway, stamped(1, simulation.world.trueDateMillis(), "second")))
                .isEqualTo(Errors.NONE);
        assertThat(produce(gateway, batch(newProducer(gateway), 0, 0, "third"))).isEqualTo(Errors.NONE);

        assertThat(log()).containsExactly("first", "second", "third");
    }

    @Test
    void aTrimFromBeforeAProducerBeganDoesNotStopItsOldRecords() {
        SimulatedGateway gateway = logFirstAndTrimIt();
        pass(Duration.ofMinutes(3));
        producer = newProducer(gateway);

        gateway = rest(gateway, Duration.ofDays(2));

        assertThat(produce(gateway, batch(producer, 0, 0, "second"))).isEqualTo(Errors.NONE);
    }

    @Test
    void aRetryOfAnAppThatMayNotReadTheTopicIsNotLoggedAgainAfterTwoDays() {
        SimulatedGateway gateway = startGateway(0);
        String anotherApp = simulation.profile.roster().memberName(0) + "/audit";
        assertThat(create(gateway, TOPIC, 1, Map.of("tallystick.readers", anotherApp)))
                .isEqualTo(Errors.NONE);
        producer = newProducer(gateway);
        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.NONE);

        gateway = rest(gateway, Duration.ofDays(2));

        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(log()).containsExactly("first");
    }

    @Test
    void aRetryWithoutATimestampIsNotLoggedAgainAfterTwoDays() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(7));
        producer = newProducer(gateway);
        assertThat(produce(gateway, stamped(0, RecordBatch.NO_TIMESTAMP, "first")))
                .isEqualTo(Errors.NONE);

        gateway = rest(gateway, Duration.ofDays(2));

        assertThat(produce(gateway, stamped(0, RecordBatch.NO_TIMESTAMP, "first")))
                .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(log()).containsExactly("first");
    }

    /** KN-20. */
    @Test
    void retriesThatComeAfterTheProofOfTheirIdsExpiryWasTrimmedAreNotLoggedAgainAndTheirProducerGoesOn() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofSeconds(10));
        producer = newProducer(gateway);
        long thenMillis = simulation.world.trueDateMillis();
        assertThat(produce(gateway, stamped(0, thenMillis, "first"))).isEqualTo(Errors.NONE);
        assertThat(produce(gateway, stamped(1, thenMillis, "second"))).isEqualTo(Errors.NONE);

        gateway = restUntilTheProofIsTrimmed(gateway);

        assertThat(produce(gateway, stamped(0, thenMillis, "first"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(produce(gateway, stamped(1, thenMillis, "second"))).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(produce(gateway, stamped(1, 0, thenMillis, "second"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(produce(gateway, stamped(2, 0, simulation.world.trueDateMillis(), "third")))
                .isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("first", "second", "another's", "third");
    }

    @Test
    void aProducerThatHasSleptUntilThatProofWasTrimmedNoticesNothing() {
        SimulatedGateway gateway = restUntilTheProofIsTrimmed(logFirst(Duration.ofSeconds(10)));

        assertThat(produce(gateway, stamped(1, simulation.world.trueDateMillis(), "second")))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void oneWithOldTimestampsLosesNoMoreBatchesThereThanCanBeInFlight() {
        SimulatedGateway gateway = restUntilTheProofIsTrimmed(logFirst(Duration.ofSeconds(10)));

        assertThat(produce(gateway, batch(producer, 0, 1, "old 0"))).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        for (int epoch = 1; epoch < 5; epoch++) {
            assertThat(produce(gateway, batch(producer, epoch, 0, "old " + epoch)))
                    .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
        }

        assertThat(produce(gateway, batch(producer, 5, 0, "old 5"))).isEqualTo(Errors.NONE);
    }

    private SimulatedGateway restUntilTheProofIsTrimmed(SimulatedGateway gateway) {
        SimulatedGateway next = rest(gateway, Duration.ofHours(1));
        assertThat(produce(next, plainBatch("another's"))).isEqualTo(Errors.NONE);
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofMinutes(1));
        return next;
    }

    private ProduceRequestData stamped(int sequence, long stampMillis, String value) {
        return stamped(0, sequence, stampMillis, value);
    }

    private ProduceRequestData stamped(int epoch, int sequence, long stampMillis, String value) {
        var record = new SimpleRecord(stampMillis, Utils.utf8(value));
        return SimulatedProducer.requestFor(
                TOPIC,
                0,
                MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) epoch, sequence, record));
    }

    private SimulatedGateway logFirstAndTrimIt() {
        SimulatedGateway gateway = logFirstAndRestForTwoDays(Duration.ofSeconds(10));
        exchange.runUntilExpired(exchange.context().checker().placedTopic(TOPIC).orElseThrow());
        pass(Duration.ofSeconds(10));
        return gateway;
    }

    private SimulatedGateway logFirstAndRestForTwoDays(Duration retention) {
        return logFirstAndRest(retention, Duration.ofDays(2));
    }

    private SimulatedGateway logFirstAndRest(Duration retention, Duration rest) {
        return rest(logFirst(retention), rest);
    }

    private SimulatedGateway logFirst(Duration retention) {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, retention);
        producer = newProducer(gateway);
        assertThat(produce(gateway, batch(producer, 0, 0, "first"))).isEqualTo(Errors.NONE);
        return gateway;
    }

    private SimulatedGateway rest(SimulatedGateway gateway, Duration rest) {
        gateway.kill();
        exchange.cutPowerEverywhere();
        pass(rest);
        return startGateway(0);
    }
}
