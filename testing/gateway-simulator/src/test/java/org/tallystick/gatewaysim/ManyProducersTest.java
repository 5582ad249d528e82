package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.tallystick.client.Register;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.PublisherId;

class ManyProducersTest extends GatewayStory {
    private static final int PRODUCERS = 200;

    @Test
    void theirBatchesWriteNothingToTheRegistersOnceEachHasAnId() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        IntStream.range(0, 5).forEach(sequence -> letAllSend(gateway, sequence));
        long writes = writesOfRegisters();

        letAllSend(gateway, 5);

        assertThat(writesOfRegisters()).isPositive().isEqualTo(writes);
        assertThat(log()).hasSize(6 * PRODUCERS).doesNotHaveDuplicates();
    }

    /** Each ID costs a request its own signature. */
    @Test
    void eachComesToHaveOneIdInAllPartitions() {
        int producers = 12;
        int partitions = 6;
        int rounds = 6;
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, partitions, Duration.ofDays(1));
        var order = new ArrayList<>(
                IntStream.range(0, producers * partitions).boxed().toList());
        for (int round = 0; round < rounds; round++) {
            int sequence = round;
            Collections.shuffle(order, new Random(round));
            order.stream()
                    .map(pair -> ask(gateway, batchFor(pair % partitions, pair / partitions, sequence), 9))
                    .toList()
                    .forEach(answer -> assertThat(errorIn(answer)).isEqualTo(Errors.NONE));
            pass(Duration.ofSeconds(3));
        }
        Topic topic = exchange.context().checker().placedTopic(TOPIC).orElseThrow();

        for (int producer = 0; producer < producers; producer++) {
            var ids = new HashSet<PublisherId>();
            for (int partition = 0; partition < partitions; partition++) {
                assertThat(produce(gateway, batchFor(partition, producer, rounds)))
                        .isEqualTo(Errors.NONE);
                ids.add(exchange.context().messageRecord().log(topic.partitionId(partition)).stream()
                        .flatMap(batch -> batch.slices().stream())
                        .toList()
                        .getLast()
                        .header()
                        .publisher());
            }
            assertThat(ids).as("the IDs of producer %d", producer).hasSize(1);
        }
    }

    private static ProduceRequestData batchFor(int partition, long producer, int sequence) {
        ProduceRequestData request = batch(producer, 0, sequence, producer + "/" + sequence);
        request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
        return request;
    }

    void letShortLivedProducersComeAndGo() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        int count = 40;
        for (int producer = 0; producer < count; producer++) {
            produce(gateway, batch(producer, 0, 0, "its only record"));
        }

        assertThat(writesOfRegisters()).as("writes that are kept for 30 days").isLessThan(count);
    }

    private void letAllSend(SimulatedGateway gateway, int sequence) {
        IntStream.range(0, PRODUCERS)
                .mapToObj(producer -> ask(gateway, batch(producer, 0, sequence, producer + "/" + sequence), 9))
                .toList()
                .forEach(this::await);
        pass(Duration.ofSeconds(3));
    }

    private long writesOfRegisters() {
        Topic registers = exchange.context()
                .checker()
                .placedTopic(Register.topicOf(simulation.profile.roster().memberName(0)))
                .orElseThrow();
        return IntStream.range(0, registers.partitionCount())
                .boxed()
                .flatMap(index -> exchange.context().messageRecord().log(registers.partitionId(index)).stream())
                .mapToLong(batch -> batch.slices().size())
                .sum();
    }

    @Test
    void noPlainBatchIsRefusedWhenAStandbysQuestionOvertakesAWriteOfTheirs() {
        SimulatedGateway holder = startGateway(0);
        SimulatedGateway standby = startGateway(1);
        createTopic(holder, 1, Duration.ofDays(1));
        List<String> values =
                IntStream.range(0, 300).mapToObj(Integer::toString).toList();

        var _ = askAboutTheTopic(standby);
        for (String value : values) {
            var _ = ask(holder, batch(Long.parseLong(value), 0, 0, "a newcomer's"), 9);
            var _ = ask(holder, plainBatch(value), 9);
            pass(Duration.ofMillis(2));
        }
        pass(Duration.ofSeconds(20));

        assertThat(log()).containsAll(values);
    }
}
