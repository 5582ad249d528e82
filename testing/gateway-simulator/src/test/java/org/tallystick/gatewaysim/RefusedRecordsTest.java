package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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

    private static ProduceRequestData withHeaders(List<String> names) {
        RecordHeader[] headers =
                names.stream().map(name -> new RecordHeader(name, new byte[0])).toArray(RecordHeader[]::new);
        return SimulatedProducer.requestFor(
                TOPIC,
                0,
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[1], new byte[1], headers)));
    }

    @Test
    void aConnectorsPasswordStaysOutOfAPlainTopic() {
        SimulatedGateway gateway = startWithACompactedTopic();
        String settings = """
         {"properties":{"name":"copy","target.sasl.jaas.config":"PlainLoginModule required password=\\"hunter2\\";"}}""";
        String indirect = settings.replace("hunter2", "${file:secrets:gateway}");

        assertThat(produce(gateway, plainBatch(settings))).isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(produce(gateway, plainBatch(indirect))).isEqualTo(Errors.NONE);
        assertThat(log()).containsExactly(indirect);
    }

    @Test
    void soDoesOneInsideAnAddressOrBesideAPlaceholder() {
        SimulatedGateway gateway = startWithACompactedTopic();

        assertThat(List.of(
                        setting("connection.uri", "mongodb://ana:hunter2@db/orders"),
                        setting("connection.url", "jdbc:postgresql://db/orders?user=ana&password=hunter2"),
                        setting("connection.url", "jdbc:sqlserver://db;UID=ana;PWD=hunter2"),
                        setting("connection.url", "jdbc:oracle:thin:ana/hunter2@db:1521"),
                        setting("connection.uri", "mongodb://ana:hunter2@${env:HOST}/orders"),
                        setting("basic.auth.user.info", "ana:hunter2"),
                        setting("http.headers", "Authorization: Bearer hunter2"),
                        setting("splunk.hec.token", "hunter2"),
                        setting("sasl.jaas.config", "PlainLoginModule required password='&hunter2';"),
                        setting("sasl.jaas.config", "PlainLoginModule required password=trueblue;"),
                        setting("dbPassword", "hunter2")))
                .allMatch(settings -> produce(gateway, plainBatch(settings)) == Errors.POLICY_VIOLATION);
        assertThat(List.of(
                        setting("connection.uri", "mongodb://ana:${file:/secrets:db}@db:27017/orders"),
                        setting(
                                "connection.url",
                                "jdbc:postgresql://db:5432?user=ana@customs&password=${env:DB}&ssl=true"),
                        setting("basic.auth.user.info", "${env:USER}:${env:DB}"),
                        setting("sasl.oauthbearer.token.endpoint.url", "https://login:8443/token"),
                        setting("key.converter", "org.apache.kafka.connect.json.JsonConverter"),
                        setting("connection.password", "")))
                .allMatch(settings -> produce(gateway, plainBatch(settings)) == Errors.NONE);
    }

    void sendAPasswordUnderAnUnusualName() {
        assertThat(produce(startWithACompactedTopic(), plainBatch(setting("db.kennwort", "hunter2"))))
                .isEqualTo(Errors.POLICY_VIOLATION);
    }

    private static String setting(String name, String value) {
        return "{\"properties\":{\"name\":\"copy\",\"%s\":\"%s\"}}".formatted(name, value);
    }

    private SimulatedGateway startWithACompactedTopic() {
        SimulatedGateway gateway = startGateway(0);
        assertThat(create(gateway, TOPIC, 1, Map.of("cleanup.policy", "compact")))
                .isEqualTo(Errors.NONE);
        return gateway;
    }

    @Test
    void mirrorMakerMustSayWhetherItCopiesAbortedTransactions() {
        SimulatedGateway gateway = startWithACompactedTopic();
        String onDefaults = setting("connector.class", "org.apache.kafka.connect.mirror.MirrorSourceConnector");
        String decided = onDefaults.replace("}}", ",\"source.consumer.isolation.level\":\"read_committed\"}}");

        assertThat(produce(gateway, plainBatch(onDefaults))).isEqualTo(Errors.POLICY_VIOLATION);
        assertThat(produce(gateway, plainBatch(decided))).isEqualTo(Errors.NONE);
    }
}
