package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** KC-22. In an outage librdkafka gives up on a record. In its next epoch it joins the rest of that batch, which is logged, to new records. */
@SuppressWarnings("NullAway.Init")
class RenumberedRecordsTest extends GatewayStory {
    private SimulatedGateway gateway;
    private long producer;

    private void logInAnOutage(String... values) {
        gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        producer = newProducer(gateway);
        assertThat(send(0, 0, "a")).isEqualTo(Errors.NONE);
        gateway.isCutOffByItsNextSlice = true;
        var _ = ask(gateway, batchOf(0, 1, values), 9);
        pass(Duration.ofSeconds(10));
        gateway.deliverThatSlice();
        pass(Duration.ofMinutes(2));
        assertThat(log()).hasSize(1 + values.length);
        gateway.isCutOff = false;
        pass(Duration.ofSeconds(20));
    }

    private Errors send(int epoch, int sequence, String... values) {
        return produce(gateway, batchOf(epoch, sequence, values));
    }

    private ProduceRequestData batchOf(int epoch, int sequence, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(1, Utils.utf8(value)))
                .toArray(SimpleRecord[]::new);
        return SimulatedProducer.requestFor(
                TOPIC,
                0,
                MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) epoch, sequence, records));
    }

    @Test
    void newRecordsAreLoggedOnceBehindThoseThatWereNeverAcknowledged() {
        logInAnOutage("given up", "b");

        assertThat(send(1, 0, "b", "new")).isEqualTo(Errors.NONE);
        assertThat(send(1, 0, "b", "new")).as("if that answer is lost").isEqualTo(Errors.NONE);
        gateway.kill();
        gateway = startGateway(0);
        assertThat(send(1, 0, "b", "new")).as("at the next gateway").isEqualTo(Errors.NONE);
        assertThat(send(1, 2, "next")).isEqualTo(Errors.NONE);

        assertThat(log()).containsExactly("a", "given up", "b", "new", "next");
    }

    @Test
    void aLoggedRecordIsAcknowledgedForOnlyOneOfThem() {
        logInAnOutage("given up", "b");
        assertThat(send(1, 0, "b", "new")).isEqualTo(Errors.NONE);

        assertThat(send(2, 0, "b", "new", "third")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    }

    @Test
    void aRecordThatWasAcknowledgedIsNotAcknowledgedForAnEqualOne() {
        logInAnOutage("b");

        assertThat(send(1, 0, "a", "b", "new")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);

        assertThat(send(2, 0, "b", "new")).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly("a", "b", "new");
    }
}
