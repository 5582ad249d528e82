package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Records that the gateway must not log as they are. */
class RefusedRecordsTest extends GatewayStory {
    @Test
    void aRecordWithTooManyHeadersGetsAnErrorThatNoClientRetries() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));

        assertThat(produce(gateway, withHeaders(Collections.nCopies(1025, "name"))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(produce(gateway, withHeaders(Collections.nCopies(1024, "name"))))
                .isEqualTo(Errors.NONE);
    }

    /** Kafka's parser turns bytes that are not UTF-8 into that character. */
    @Test
    void soDoesOneWhoseHeadersNameHasBeenAltered() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        String altered = Utils.utf8("gebühr".getBytes(StandardCharsets.ISO_8859_1));

        assertThat(produce(gateway, withHeaders(List.of(altered)))).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produce(gateway, withHeaders(List.of("gebühr")))).isEqualTo(Errors.NONE);
    }

    @Test
    void butNotACopyOfOneThatAGatewayHasServedWithSuchAName() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));

        assertThat(produce(gateway, withHeaders(List.of("gr\uFFFDn", "tallystick.chain-hash"))))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void oneWithATimestampThatConsumersMayBeShownIsTakenALittleLater() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        long stampMillis =
                simulation.world.trueDateMillis() + Duration.ofSeconds(3650).toMillis();
        var record = new SimpleRecord(stampMillis, new byte[1]);
        long producer = newProducer(gateway);
        Supplier<ProduceRequestData> copy = () -> SimulatedProducer.requestFor(
                TOPIC, 0, MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, 0, record));

        assertThat(produce(
                        gateway,
                        SimulatedProducer.requestFor(TOPIC, 0, MemoryRecords.withRecords(Compression.NONE, record))))
                .as("without idempotence")
                .isEqualTo(Errors.INVALID_TIMESTAMP);
        assertThat(produce(gateway, copy.get())).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        pass(Duration.ofMinutes(1));
        assertThat(produce(gateway, copy.get())).isEqualTo(Errors.NONE);
    }

    @Test
    void aCopyOfADecryptedRecordEntersNoPlainTopicWhateverItsOtherHeaders() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));

        assertThat(produce(gateway, withHeaders(List.of("tallystick.decrypted"))))
                .isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(produce(gateway, withHeaders(List.of("tallystick.plain", "tallystick.decrypted"))))
                .isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(log()).isEmpty();
        assertThat(produce(gateway, withHeaders(List.of("tallystick.plain")))).isEqualTo(Errors.NONE);
    }

    private static ProduceRequestData withHeaders(List<String> names) {
        RecordHeader[] headers =
                names.stream().map(name -> new RecordHeader(name, new byte[0])).toArray(RecordHeader[]::new);
        return SimulatedProducer.requestFor(
                TOPIC,
                0,
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[1], new byte[1], headers)));
    }

    @Test
    void aConnectorsPasswordStaysOutOfAPlainTopicWhateverItsNameOrForm() {
        SimulatedGateway gateway = startWithACompactedTopic();

        assertThat(List.of(
                        setting("db.kennwort", "hunter2"),
                        setting("db.kennwort", "hunter2").replace("connector.class", "task.class"),
                        setting("connection.uri", "mongodb://ana:hunter2@${env:HOST}/orders"),
                        setting("sasl.jaas.config", "PlainLoginModule required password='&hunter2';")))
                .allMatch(settings -> produce(gateway, plainBatch(settings)) == Errors.POLICY_VIOLATION);
        assertThat(log()).isEmpty();
    }

    @Test
    void anotherRecordThatBeginsLikeSuchSettingsIsLogged() {
        String place = "{\"properties\":{\"name\":\"berth 7\",\"token\":\"b7\"},\"type\":\"Feature\"}";

        assertThat(produce(startWithACompactedTopic(), plainBatch(place))).isEqualTo(Errors.NONE);
    }

    @Test
    void aConnectorsFailureIsLoggedInAPlainTopicWithoutItsTraceAndIsNotAcknowledged() {
        SimulatedGateway gateway = startWithACompactedTopic();

        assertThat(List.of("status-connector-copy", "status-task-copy-0"))
                .map(key -> produce(gateway, requestFor(MemoryRecords.withRecords(Compression.NONE, failure(key)))))
                .containsOnly(Errors.UNKNOWN_SERVER_ERROR);
        assertThat(produce(
                        gateway,
                        requestFor(MemoryRecords.withIdempotentRecords(
                                Compression.NONE, newProducer(gateway), (short) 0, 0, failure("status-task-copy-1")))))
                .isEqualTo(Errors.POLICY_VIOLATION);

        assertThat(log()).hasSize(2).allMatch(text -> text.contains("FAILED") && !text.contains("hunter2"));
    }

    @Test
    void anotherRecordWithSuchATraceIsLoggedAsItIs() {
        var records = MemoryRecords.withRecords(Compression.NONE, failure("status-of-order-7"));

        assertThat(produce(startWithACompactedTopic(), requestFor(records))).isEqualTo(Errors.NONE);
        assertThat(log()).singleElement().asString().contains("hunter2");
    }

    private static ProduceRequestData requestFor(MemoryRecords records) {
        return SimulatedProducer.requestFor(TOPIC, 0, records);
    }

    private static SimpleRecord failure(String key) {
        return new SimpleRecord(1, Utils.utf8(key), Utils.utf8("""
                {"state":"FAILED","trace":"No driver for db?password=hunter2","worker_id":"a:8083","generation":1}"""));
    }

    private static String setting(String name, String value) {
        return "{\"properties\":{\"connector.class\":\"Copy\",\"%s\":\"%s\"}}".formatted(name, value);
    }

    private SimulatedGateway startWithACompactedTopic() {
        SimulatedGateway gateway = startGateway(0);
        assertThat(create(gateway, TOPIC, 1, Map.of("cleanup.policy", "compact")))
                .isEqualTo(Errors.NONE);
        return gateway;
    }
}
