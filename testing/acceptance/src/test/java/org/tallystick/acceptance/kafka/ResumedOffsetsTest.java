package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.GroupTable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.LocalExchange;

/** Which offset a consumer is given to go on from. */
@SuppressWarnings("NullAway.Init")
@Timeout(240)
class ResumedOffsetsTest {
    private static final String GROUP = "billing";
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final short VERSION = 3;

    private final ClientRuntime runtime = new ClientRuntime(1);
    private final int port = GatewayRig.freePort();
    private LocalExchange exchange;
    private ClientProfile profile;
    private TallyClient client;

    @BeforeEach
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        profile = newKeys();
        client = runtime.connect(profile, ClientOptions.DEFAULT);
    }

    @AfterEach
    void stop() {
        runtime.close();
        exchange.close();
    }

    @Test
    void inAnOutageEachClientGetsAnErrorAfterWhichItAsksAgain() throws IOException {
        try (var _ = gatewayOf(profile);
                var java = new RawKafkaClient(port);
                var librdkafka = new RawKafkaClient(port);
                var unnamed = new RawKafkaClient(port)) {
            java.introduceAs("apache-kafka-java");
            librdkafka.introduceAs("librdkafka");
            exchange.node(2).kill();
            exchange.node(3).kill();
            for (RawKafkaClient each : List.of(java, librdkafka, unnamed)) {
                each.send(RawKafkaClient.encode(new OffsetFetchRequestData().setGroupId(GROUP), VERSION));
            }

            assertThat(outcomeFor(java)).isEqualTo("NOT_COORDINATOR");
            assertThat(outcomeFor(unnamed)).isEqualTo("NOT_COORDINATOR");
            assertThat(outcomeFor(librdkafka)).isIn("COORDINATOR_LOAD_IN_PROGRESS", "hung up");
        }
    }

    private static String outcomeFor(RawKafkaClient asker) throws IOException {
        try {
            var answer = (OffsetFetchResponse) AbstractResponse.parseResponse(
                    asker.receive(), new RequestHeader(ApiKeys.OFFSET_FETCH, VERSION, "", 1));
            return Errors.forCode(answer.data().errorCode()).name();
        } catch (EOFException e) {
            return "hung up";
        }
    }

    @Test
    void aKeyThatWasReplacedAtLevelOneDoesNotSetItsGroupBack() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(3);
        commitAtLevelOne(newKeys(), 1);
        commitAtLevelOne(profile, 2);

        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isEqualTo(2);
        }
    }

    @Test
    void norIsAnyKeyGivenAnotherKeysOffsetThatHasLongExpired() throws IOException {
        client.createTopic(ORDERS.topic(), 1, new Retention(1000, Retention.UNLIMITED))
                .join();
        publish(3);
        commitAtLevelOne(newKeys(), 1);
        commitAtLevelOne(newKeys(), 3);
        GatewayRig.until(
                "all had expired", () -> client.span(ORDERS).join().start().nextOffset() == 3);

        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isEqualTo(3);
        }
    }

    private ClientProfile newKeys() {
        return exchange.folder().issue(0, "desk");
    }

    private Gateway gatewayOf(ClientProfile keys) throws IOException {
        return new Gateway(GatewayOptions.onLoopback(port, keys));
    }

    private void publish(int count) {
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            for (int number = 0; number < count; number++) {
                publisher.send(OutgoingMessage.ofText(ORDERS.topic(), "order")).join();
            }
        }
    }

    private void commitAtLevelOne(ClientProfile keys, long offset) {
        byte[] table = new ByteWriter()
                .u32(1)
                .string(GROUP)
                .i64(0)
                .bytes(new Bookmarks(Map.of(ORDERS, new Bookmark(offset, null, "")), 0).encode())
                .toArray();
        runtime.connect(keys, ClientOptions.DEFAULT)
                .register("groups/" + GroupTable.indexOf(GROUP))
                .write(table)
                .join();
    }

    private KafkaConsumer<String, String> consumer() {
        return new KafkaConsumer<>(
                Map.of("bootstrap.servers", "127.0.0.1:" + port, "group.id", GROUP, "enable.auto.commit", false),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private long resumedOffset(TopicPartition partition) {
        var asked = new org.apache.kafka.common.TopicPartition(partition.topic(), partition.partition());
        try (var consumer = consumer()) {
            var committed =
                    consumer.committed(Set.of(asked), GatewayRig.PATIENCE).get(asked);
            return committed == null ? -1 : committed.offset();
        }
    }
}
