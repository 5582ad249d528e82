package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.tallystick.simulator.world.World;

/**
 * An idempotent producer of one partition, by the rules of Kafka's Java client. It sends new batches to whichever gateway it takes for the
 * leader, and a batch again only once all before it are acknowledged. It never gives up.
 */
final class SimulatedProducer {
    private static final int MAX_IN_FLIGHT = 5;
    private static final int RECORDS_PER_BATCH = 2;

    private static final class Pending {
        boolean hasBeenSent;
        boolean isInFlight;
        long offset = -1;
    }

    private final KafkaLinks links;
    private final String name;
    private final int partition;
    private final List<Pending> batches = new ArrayList<>();
    private int firstUnsettled;
    private long id = -1;
    private boolean isAskingForId;

    SimulatedProducer(GatewaySimulation simulation, String name, int partition) {
        this.links = new KafkaLinks(simulation, 0.1);
        this.name = name + " ";
        this.partition = partition;
        simulation.world.repeat(50 * World.MILLISECOND, () -> true, this::step);
    }

    void offerBatch() {
        batches.add(new Pending());
    }

    boolean isDone() {
        return firstUnsettled == batches.size();
    }

    private void step() {
        if (id < 0 && !isAskingForId) {
            isAskingForId = true;
            links.<InitProducerIdResponseData>askLeader(
                    new InitProducerIdRequestData().setTransactionalId(null),
                    4,
                    KafkaLinks.TIMEOUT_MICROS,
                    answer -> id = answer.errorCode() == 0 ? answer.producerId() : -1,
                    () -> isAskingForId = false);
        }
        for (int index = firstUnsettled;
                id >= 0 && index < batches.size() && links.inFlightToLeader() < MAX_IN_FLIGHT;
                index++) {
            Pending batch = batches.get(index);
            if (!batch.isInFlight && batch.offset < 0) {
                if (batch.hasBeenSent && index > firstUnsettled) {
                    return;
                }
                send(index, batch);
            }
        }
    }

    private void send(int index, Pending batch) {
        batch.hasBeenSent = true;
        batch.isInFlight = true;
        var records = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                id,
                (short) 0,
                index * RECORDS_PER_BATCH,
                valuesOf(index)
                        .map(value -> new SimpleRecord(1, value.getBytes(StandardCharsets.UTF_8)))
                        .toArray(SimpleRecord[]::new));
        var request = requestFor(GatewaySimulation.TOPIC, partition, records);
        links.<ProduceResponseData>askLeader(
                request,
                9,
                KafkaLinks.TIMEOUT_MICROS,
                answer -> onAnswer(index, answer),
                () -> batch.isInFlight = false);
    }

    static ProduceRequestData requestFor(String topic, int partition, MemoryRecords records) {
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(5_900);
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(
                                new PartitionProduceData().setIndex(partition).setRecords(records))));
        return request;
    }

    private void onAnswer(int index, ProduceResponseData answer) {
        var part = answer.responses().iterator().next().partitionResponses().getFirst();
        Errors error = Errors.forCode(part.errorCode());
        if (error != Errors.NONE) {
            boolean isRetried = error.exception() instanceof RetriableException
                    || (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && index > firstUnsettled);
            assertThat(isRetried)
                    .as("%sretries its batch %d after %s: %s", name, index, error, part.errorMessage())
                    .isTrue();
            links.onError();
            return;
        }
        assertThat(part.baseOffset()).isNotNegative();
        batches.get(index).offset = part.baseOffset();
        while (!isDone() && batches.get(firstUnsettled).offset >= 0) {
            firstUnsettled++;
        }
    }

    private Stream<String> valuesOf(int batch) {
        return IntStream.range(0, RECORDS_PER_BATCH).mapToObj(n -> name + (batch * RECORDS_PER_BATCH + n));
    }

    void assertLoggedOnceInOrderAsAcknowledged(GatewaySimulation simulation) {
        List<String> log = simulation.logOf(partition);
        assertThat(log)
                .filteredOn(value -> value.startsWith(name))
                .isEqualTo(IntStream.range(0, batches.size())
                        .boxed()
                        .flatMap(this::valuesOf)
                        .toList());
        for (int index = 0; index < batches.size(); index++) {
            int offset = (int) batches.get(index).offset;
            assertThat(log.subList(offset, offset + RECORDS_PER_BATCH))
                    .isEqualTo(valuesOf(index).toList());
        }
    }
}
