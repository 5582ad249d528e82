package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.node.local.Founding;

/** Kafka's clients find each key of an encrypted topic where their hash says, while the exchange stores it elsewhere. There are two groups of nodes. */
@Timeout(400)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class SecretOrderTest {
    private static final int PARTITIONS = 12;
    private static final List<String> KEYS =
            IntStream.range(0, 100).mapToObj(n -> "account-" + n).toList();

    private GatewayRig rig;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        Founding.onLoopback(folder.resolve("exchange"), 4, 2);
        rig = GatewayRig.withNodesInThisJvm(folder);
        rig.announceKey();
    }

    @AfterAll
    void stop() {
        rig.close();
    }

    @Test
    void aKeyHasThePartitionThatAJoinExpectsWhoeverPublishesItAlsoAfterAGrowth() {
        String topic = encryptedTopic();
        publishBothWays(topic, "12");
        rig.client.growTopic(new GrowTopic(topic, 20, List.of(0, 1))).join();
        GatewayRig.until("the library knew of the growth", () -> orderOf(topic).size() == 20);
        publishBothWays(topic, "20");

        assertThat(readAll(topic, 4 * KEYS.size()))
                .allMatch(record ->
                        record.partition() == publicPartitionOf(record.key(), Integer.parseInt(record.value())));
        List<Message> stored = rig.log(topic);
        assertThat(stored.stream()
                        .map(message -> List.of(Utils.utf8(message.key()), message.text(), message.partition()))
                        .distinct())
                .as("both publishers agree")
                .hasSize(2 * KEYS.size());
        assertThat(stored)
                .as("where a rival would guess")
                .filteredOn(message -> message.partition()
                        == publicPartitionOf(Utils.utf8(message.key()), Integer.parseInt(message.text())))
                .hasSizeLessThan(stored.size() * 3 / 4);
    }

    /** Kafka's partition p has p + 1 records, so a number that is not translated shows. */
    @Test
    void endsReceiptsLeadersAndCommitsAreOfThePartitionThatKafkasClientsName() throws Exception {
        String topic = encryptedTopic();
        PartitionOrder order = orderOf(topic);
        List<TopicPartition> all = partitionsOf(topic);
        try (var producer = rig.producer()) {
            all.forEach(one -> IntStream.rangeClosed(0, one.partition())
                    .forEach(_ -> producer.send(new ProducerRecord<>(topic, one.partition(), null, "order"))));
        }
        Map<TopicPartition, OffsetAndMetadata> lastButOne =
                all.stream().collect(Collectors.toMap(one -> one, one -> new OffsetAndMetadata(one.partition())));

        try (var consumer = rig.consumer("group.id=billing", "enable.auto.commit=false");
                var receipts = rig.consumerOfBytes("auto.offset.reset=earliest");
                var admin = Admin.create(rig.settings())) {
            assertThat(consumer.endOffsets(all))
                    .allSatisfy((one, end) -> assertThat(end).isEqualTo(one.partition() + 1));
            Topic layout = rig.client.topic(topic).join();
            assertThat(consumer.partitionsFor(topic).stream()
                            .collect(Collectors.groupingBy(
                                    PartitionInfo::leader,
                                    Collectors.mapping(
                                            one -> layout.groupOf(order.partitionOf(one.partition())),
                                            Collectors.toSet())))
                            .values())
                    .containsExactlyInAnyOrder(Set.of(0), Set.of(1));
            receipts.assign(partitionsOf("__receipts." + topic));
            assertThat(GatewayRig.poll(receipts, PARTITIONS * (PARTITIONS + 1) / 2))
                    .allMatch(one -> Receipt.decode(one.value()).partition() == order.partitionOf(one.partition()));

            consumer.commitSync(lastButOne);
            rig.killAndRestartGateway();

            assertThat(admin.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(lastButOne);
            consumer.subscribe(List.of(topic));
            assertThat(GatewayRig.poll(consumer, PARTITIONS))
                    .hasSize(PARTITIONS)
                    .allMatch(one -> one.offset() == one.partition());
        }
        assertThat(rig.client.lags(Duration.ofHours(1)))
                .filteredOn(lag -> lag.group().equals("billing"))
                .hasSize(PARTITIONS)
                .allMatch(lag -> lag.messages().orElse(-1) == 1);
    }

    @Test
    void aGroupThatBeganAtTheEndsGoesOnThereAfterARebalance() {
        String topic = encryptedTopic();
        publishBothWays(topic, "12");
        try (var consumer = rig.consumer("group.id=latest", "auto.offset.reset=latest", "enable.auto.commit=false")) {
            consumer.subscribe(List.of(topic));
            GatewayRig.until(
                    "it had joined",
                    () -> consumer.poll(Duration.ofMillis(50)).isEmpty()
                            && !consumer.assignment().isEmpty());
            partitionsOf(topic).forEach(one -> consumer.position(one, GatewayRig.PATIENCE));
            assertThat(consumer.poll(Duration.ofSeconds(2))).isEmpty();
            consumer.enforceRebalance();
            publishBothWays(topic, "later");

            assertThat(GatewayRig.poll(consumer, 2 * KEYS.size()))
                    .hasSize(2 * KEYS.size())
                    .allMatch(record -> record.value().equals("later"));
        }
    }

    @Test
    void aGatewayWithoutTheKeyRefusesAndGivesNoOtherPartitionsOffset() {
        String topic = encryptedTopic();
        String own = rig.exchange.roster().memberName(0);
        rig.tally("credential issue keyless --no-member-secret --out keyless.profile --authority exchange/" + own
                        + "/authority.key --roster " + rig.exchange.folder().rosterFile())
                .finish()
                .succeeded();
        int port = GatewayRig.freePort();
        String server = "bootstrap.servers=127.0.0.1:" + port;

        try (var gateway = rig.startGateway(port, rig.folder.resolve("keyless.profile"), "")
                        .awaitOutput("ready:");
                var producer = rig.producer(server);
                var consumer = rig.consumer(server)) {
            assertThatThrownBy(producer.send(new ProducerRecord<>(topic, "key", "pay"))::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> consumer.endOffsets(partitionsOf(topic)))
                    .isInstanceOf(TopicAuthorizationException.class);
            gateway.awaitOutput(topic);
        }
        assertThat(rig.log(topic)).isEmpty();
    }

    /** Batches without idempotence that went to two brokers could pass each other. */
    @Test
    void aPartitionKeepsItsBrokerWhenTheFirstBatchHasTheKeyHandedOut() throws Exception {
        String topic = rig.exchange.roster().memberName(0) + "." + rig.name("secrets");
        rig.client
                .governance()
                .propose(
                        rig.exchange.folder().authority(0),
                        "",
                        new CreateTopic(topic, 64).inGroups(List.of(0, 1)).encrypted())
                .join();
        GatewayRig.until("the topic had its brokers", () -> brokersOf(topic).size() == 64);
        Map<Integer, Integer> before = brokersOf(topic);

        try (var producer = rig.producer()) {
            producer.send(new ProducerRecord<>(topic, "key", "first")).get();
        }

        assertThat(brokersOf(topic)).isEqualTo(before);
    }

    private Map<Integer, Integer> brokersOf(String topic) {
        try (var consumer = rig.consumer()) {
            return consumer.partitionsFor(topic).stream()
                    .collect(Collectors.toMap(
                            PartitionInfo::partition, one -> one.leader().id()));
        }
    }

    private String encryptedTopic() {
        String name = rig.exchange.roster().memberName(0) + "." + rig.name("secrets");
        rig.client
                .createTopic(new CreateTopic(name, PARTITIONS)
                        .inGroups(List.of(0, 1))
                        .encrypted())
                .join();
        return name;
    }

    private PartitionOrder orderOf(String topic) {
        return rig.client.topic(topic).thenCompose(rig.client::partitionOrderOf).join();
    }

    private static List<TopicPartition> partitionsOf(String topic) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    private static int publicPartitionOf(String key, int count) {
        return Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % count;
    }

    private void publishBothWays(String topic, String value) {
        try (var publisher = rig.client.newPublisher(PublisherOptions.DEFAULT);
                var producer = rig.producer()) {
            var sent = KEYS.stream()
                    .map(key ->
                            publisher.send(OutgoingMessage.ofText(topic, value).withKey(Utils.utf8(key))))
                    .toList();
            var produced = KEYS.stream()
                    .map(key -> producer.send(new ProducerRecord<>(topic, key, value)))
                    .toList();
            sent.forEach(one -> assertThat(one).succeedsWithin(GatewayRig.PATIENCE));
            produced.forEach(one -> assertThat(one).succeedsWithin(GatewayRig.PATIENCE));
        }
    }

    private List<ConsumerRecord<String, String>> readAll(String topic, int count) {
        try (var consumer = rig.consumer("auto.offset.reset=earliest")) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(one -> new TopicPartition(topic, one.partition()))
                    .toList());
            return GatewayRig.poll(consumer, count);
        }
    }
}
