package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.acceptance.client.NarrowLink;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** A client uses the partitions of two groups of nodes, and one of those stops. The delays are printed. */
@Tag("slow")
@Timeout(200)
class OneGroupDownTest {
    private static final String TOPIC = "customs.moves";

    /** Their requests would wait for longer than the test runs. */
    private static final int PATIENCE_MILLIS = 600_000;

    @Test
    void theOtherGroupsPartitionIsServedAndAllIsLoggedOnceAfterwards(@TempDir Path path) throws Exception {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new)) {
            exchange.startAll();
            IntStream.range(0, folder.nodeCount()).forEach(exchange::awaitCurrent);
            ClientProfile app = folder.issue(0, "desk");
            try (var client = TallyClient.connect(app, ClientOptions.DEFAULT);
                    var gateway = new Gateway(GatewayOptions.onLoopback(0, app));
                    var idempotent = producerAt(gateway, true);
                    var plain = producerAt(gateway, false)) {
                Topic topic = client.createTopic(new CreateTopic(TOPIC, 2, Retention.DEFAULT, false, 2, Access.OPEN))
                        .join()
                        .topic();
                for (int index = 0; index < 2; index++) {
                    idempotent
                            .send(new ProducerRecord<>(TOPIC, index, null, "before"))
                            .get();
                }
                assertThatAnAdminClientFindsBothLeaders(gateway);
                int groupOfTheClaim = client.topic("customs.registers").join().groupOf(0);
                int healthy = topic.groupOf(0) == groupOfTheClaim ? 0 : 1;
                int down = 1 - healthy;
                List<LocalNode> stopped = kill(exchange, topic.groupOf(down));

                var sent = idempotent.send(new ProducerRecord<>(TOPIC, down, null, "sent"));
                timed(
                        "an idempotent producer",
                        () -> idempotent
                                .send(new ProducerRecord<>(TOPIC, healthy, null, "first"))
                                .get());
                // By now the gateway asks a group before it sends a batch there.
                Thread.sleep(3_000);
                var heldBack = plain.send(new ProducerRecord<>(TOPIC, down, null, "held back"));
                timed(
                        "another producer",
                        () -> plain.send(new ProducerRecord<>(TOPIC, healthy, null, "second"))
                                .get());
                try (var consumer = new KafkaConsumer<>(
                        settingsFor(gateway, "auto.offset.reset", "earliest"),
                        new StringDeserializer(),
                        new StringDeserializer())) {
                    consumer.assign(List.of(new TopicPartition(TOPIC, 0), new TopicPartition(TOPIC, 1)));
                    assertThat(timed("a consumer that starts", () -> GatewayRig.poll(consumer, 3)))
                            .map(ConsumerRecord::value)
                            .containsExactly("before", "first", "second");
                    plain.send(new ProducerRecord<>(TOPIC, healthy, null, "third"));
                    timed("its next record", () -> GatewayRig.poll(consumer, 1));
                }
                assertThat(List.of(sent, heldBack)).noneMatch(Future::isDone);

                stopped.forEach(LocalNode::start);
                sent.get();
                heldBack.get();
                assertThat(GatewayRig.log(client, TOPIC))
                        .map(Message::text)
                        .containsExactlyInAnyOrder("before", "before", "first", "second", "third", "sent", "held back");
            }
        }
    }

    /** It looks for them in a list of brokers for which it has named no topic. */
    private static void assertThatAnAdminClientFindsBothLeaders(Gateway gateway) throws Exception {
        try (var admin = Admin.create(Map.of("bootstrap.servers", gateway.address()))) {
            assertThat(admin.describeCluster().nodes().get()).hasSize(2);
            var ends = admin.listOffsets(Map.of(
                    new TopicPartition(TOPIC, 0),
                    OffsetSpec.latest(),
                    new TopicPartition(TOPIC, 1),
                    OffsetSpec.latest()));
            assertThat(ends.all().get().values())
                    .map(ListOffsetsResultInfo::offset)
                    .containsExactly(1L, 1L);
        }
    }

    /** Kafka's Java client sends refused batches again in reverse. Records for the healthy group must go on meanwhile. */
    @ParameterizedTest
    @ValueSource(ints = {2, 600_000})
    void aProducerWithoutIdempotenceKeepsItsOrderInTheGroupThatWasDown(int healthyGapMillis, @TempDir Path path)
            throws Exception {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new)) {
            exchange.startAll();
            ClientProfile app = folder.issue(0, "desk");
            try (var client = TallyClient.connect(app, ClientOptions.DEFAULT);
                    var gateway = new Gateway(GatewayOptions.onLoopback(0, app));
                    var plain = producerAt(gateway, false);
                    var timer = Executors.newSingleThreadScheduledExecutor()) {
                Topic topic = client.createTopic(new CreateTopic(TOPIC, 2, Retention.DEFAULT, false, 2, Access.OPEN))
                        .join()
                        .topic();
                for (int index = 0; index < 2; index++) {
                    plain.send(new ProducerRecord<>(TOPIC, index, null, "before"))
                            .get();
                }
                int down = topic.groupOf(0) == 0 ? 1 : 0;
                List<LocalNode> stopped = kill(exchange, topic.groupOf(down));
                Thread.sleep(3_500);
                var healthy = new ProducerRecord<String, String>(TOPIC, 1 - down, null, "healthy");
                var _ = timer.scheduleWithFixedDelay(
                        () -> plain.send(healthy), 0, healthyGapMillis, TimeUnit.MILLISECONDS);
                for (int number = 0; number < 10; number++) {
                    plain.send(new ProducerRecord<>(TOPIC, down, null, "pay " + number));
                    Thread.sleep(500);
                }
                plain.send(healthy).get();
                stopped.forEach(LocalNode::start);
                plain.flush();
                timer.shutdown();

                assertThat(GatewayRig.log(client, TOPIC))
                        .map(Message::text)
                        .filteredOn(text -> text.startsWith("pay"))
                        .hasSize(10)
                        .isSorted();
            }
        }
    }

    @Test
    void aProducerThatRetriesNothingLosesNoRecordToAnOutageWithinItsTimeout(@TempDir Path path) throws Exception {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new)) {
            exchange.startAll();
            ClientProfile app = folder.issue(0, "desk");
            try (var client = TallyClient.connect(app, ClientOptions.DEFAULT);
                    var gateway = new Gateway(GatewayOptions.onLoopback(0, app));
                    var patient = producerAt(gateway, false);
                    var hasty = new KafkaProducer<>(
                            settingsFor(gateway, "retries", 0), new StringSerializer(), new StringSerializer())) {
                Topic topic = client.createTopic(new CreateTopic(TOPIC, 2, Retention.DEFAULT, false, 2, Access.OPEN))
                        .join()
                        .topic();
                int down = topic.groupOf(0) == 0 ? 1 : 0;
                var record = new ProducerRecord<String, String>(TOPIC, down, null, "pay");
                hasty.send(new ProducerRecord<>(TOPIC, 1 - down, null, "before"))
                        .get();
                List<LocalNode> stopped = kill(exchange, topic.groupOf(down));
                var heldBack = hasty.send(record);
                // By then the gateway refuses the batches that it does not keep.
                Thread.sleep(6_000);
                assertThat(hasty.send(new ProducerRecord<>(TOPIC, 1 - down, null, "meanwhile")))
                        .succeedsWithin(GatewayRig.PATIENCE);
                assertThat(heldBack).isNotDone();
                stopped.forEach(LocalNode::start);
                patient.send(record).get();

                assertThat(heldBack).succeedsWithin(GatewayRig.PATIENCE);
                assertThat(hasty.send(record)).succeedsWithin(GatewayRig.PATIENCE);
                assertThat(GatewayRig.log(client, TOPIC))
                        .map(Message::text)
                        .containsExactlyInAnyOrder("before", "meanwhile", "pay", "pay", "pay");
            }
        }
    }

    /** It would go on logging keys in their old partitions for as long as the cut lasts. */
    @Test
    void aGatewayThatIsCutOffFromGroupZeroLearnsOfAGrowthFromTheTopicsOwnGroup(@TempDir Path path) throws Exception {
        ExchangeFolder folder = Founding.onLoopback(path, 4, 2);
        try (var exchange = new LocalExchange(folder, NodeInThisJvm::new);
                var lineToGroupZero = new NarrowLink(1 << 30)) {
            exchange.startAll();
            ClientProfile app = folder.issue(0, "desk");
            int port = GatewayRig.freePort();
            try (var client = TallyClient.connect(app, ClientOptions.DEFAULT);
                    var gateway = new Gateway(GatewayOptions.onLoopback(port, lineToGroupZero.behind(app)))) {
                client.createTopic(new CreateTopic(TOPIC, 2, Retention.DEFAULT, false, 2, Access.OPEN))
                        .join();
                assertThat(countForANewProducerAt(gateway)).isEqualTo(2);
                lineToGroupZero.cut();

                client.growTopic(TOPIC, 3).join();
                try (var python = new RawKafkaClient(port)) {
                    python.send(RawKafkaClient.encode(new MetadataRequestData().setTopics(null), (short) 1));
                    var all = (MetadataResponse) AbstractResponse.parseResponse(
                            python.receive(), new RequestHeader(ApiKeys.METADATA, (short) 1, "", 1));
                    assertThat(all.data().topics().find(TOPIC).partitions()).hasSize(3);
                }
                client.growTopic(TOPIC, 4).join();
                try (var running = producerAt(gateway, false)) {
                    assertThat(running.partitionsFor(TOPIC)).hasSize(4);

                    client.growTopic(TOPIC, 6).join();
                    while (running.partitionsFor(TOPIC).size() < 6) {
                        Thread.sleep(100);
                    }
                }
            }
        }
    }

    /** If the gateway freezes, it may wait out its timeout at each broker that it knows there. */
    @Test
    void aProducerIsToldOnlyOfTheBrokersThatLeadItsTopics(@TempDir Path path) throws Exception {
        Founding.onLoopback(path.resolve("exchange"), 4, 2);
        try (var rig = GatewayRig.withNodesInThisJvm(path);
                var java = new RawKafkaClient(rig.port);
                var producer = rig.producer()) {
            java.introduceAs("apache-kafka-java");
            for (int group : List.of(1, 0)) {
                String name = "in-group-" + group;
                rig.client
                        .createTopic(new CreateTopic(name, 2).inGroups(List.of(group)))
                        .join();
                var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(name)));
                java.send(RawKafkaClient.encode(request, (short) 1));
                var answer = (MetadataResponse) AbstractResponse.parseResponse(
                        java.receive(), new RequestHeader(ApiKeys.METADATA, (short) 1, "", 1));

                assertThat(answer.brokers())
                        .containsExactly(answer.buildCluster().leaderFor(new TopicPartition(name, 0)));
                producer.send(new ProducerRecord<>(name, "pay")).get();
            }
            assertThat(producer.send(new ProducerRecord<>("in-group-1", "after an answer that left its leader out")))
                    .succeedsWithin(GatewayRig.PATIENCE);
        }
    }

    private static int countForANewProducerAt(Gateway gateway) {
        try (var producer = producerAt(gateway, false)) {
            return producer.partitionsFor(TOPIC).size();
        }
    }

    private static List<LocalNode> kill(LocalExchange exchange, int group) {
        List<LocalNode> nodes =
                exchange.nodes().stream().filter(node -> node.group() == group).toList();
        nodes.parallelStream().forEach(LocalNode::kill);
        return nodes;
    }

    private static <T> T timed(String who, Callable<T> step) throws Exception {
        long startMillis = System.currentTimeMillis();
        T result = step.call();
        System.out.printf(
                "In the healthy partition, %s waited for %d ms%n", who, System.currentTimeMillis() - startMillis);
        return result;
    }

    private static KafkaProducer<String, String> producerAt(Gateway gateway, boolean isIdempotent) {
        Map<String, Object> settings = settingsFor(gateway, "enable.idempotence", isIdempotent);
        settings.put("delivery.timeout.ms", 2 * PATIENCE_MILLIS);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static Map<String, Object> settingsFor(Gateway gateway, String name, Object value) {
        return new HashMap<>(
                Map.of("bootstrap.servers", gateway.address(), "request.timeout.ms", PATIENCE_MILLIS, name, value));
    }
}
