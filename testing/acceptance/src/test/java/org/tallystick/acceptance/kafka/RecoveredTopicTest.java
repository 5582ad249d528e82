package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.ALL;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.backUp;
import static org.tallystick.acceptance.kafka.BackupsOfGroupOne.restoreAndRecover;
import static org.tallystick.acceptance.kafka.RawKafkaClient.afterARecovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Publisher;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalNode;

/** Group 1 holds both a gateway's claim and the topic, so after a recovery the partition shows which batches are logged. */
@Tag("split")
@SuppressWarnings("NullAway.Init")
class RecoveredTopicTest {
    private static final long FIRST_GATEWAYS_SESSION = (((1L << 39) + 1) << 20) + (1 << 19);

    @TempDir
    Path folder;

    private final int port = GatewayRig.freePort();
    private GatewayRig rig;
    private Path app;
    private TallyProcess gateway;
    private String software = "apache-kafka-java";

    @BeforeEach
    void start() throws IOException {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        rig = GatewayRig.withNodesInThisJvm(folder);
        app = rig.newProfile(1, "app");
        startGateway();
        rig.client
                .createTopic(new CreateTopic("orders", 2).with(Access.OPEN).inGroups(List.of(1)))
                .join();
        assertThat(rig.client
                        .topic(Register.topicOf(rig.exchange.roster().memberName(1)))
                        .join()
                        .groups())
                .containsExactly(1);
    }

    private void startGateway(String... options) {
        gateway = rig.startGateway(port, app, options).awaitOutput("ready:");
    }

    @AfterEach
    void stop() {
        gateway.close();
        rig.close();
    }

    /** The gateway lives through the first recovery, after which the producer needs a new run. It is replaced across the second. */
    @Test
    void noRecordOfAJavaProducerFails() throws Exception {
        try (var producer = rig.producer("bootstrap.servers=127.0.0.1:" + port)) {
            producer.send(new ProducerRecord<>("orders", 0, null, "a")).get();
            backUp(rig);
            restoreAndRecover(rig, 1);
            producer.send(new ProducerRecord<>("orders", 1, null, "c")).get();

            gateway.close();
            backUp(rig);
            restoreAndRecover(rig, 2);
            startGateway();
            producer.send(new ProducerRecord<>("orders", 0, null, "b")).get();
            producer.send(new ProducerRecord<>("orders", 1, null, "d")).get();
        }
        assertThat(rig.log("orders")).map(Message::text).containsExactly("a", "b", "c", "d");
    }

    @Test
    void aRetryIsAcknowledgedIfItsRunIsKeptAndFailsIfItIsLoggedUnderALostOne() throws Exception {
        assertThat(produce(1, 0, 0, "kept")).isEqualTo("0");
        assertThat(produce(4, 0, 0, "holds the ID")).isEqualTo("1");
        gateway.close();
        logUnderALostRun("lost run", 7, System.currentTimeMillis() + 600_000);
        PublisherId held = rig.log("orders").get(1).publisher();
        logUnderALostRun("took it over", held.instance(), held.expiresAtMillis());
        backUp(rig);
        restoreAndRecover(rig);
        startGateway();

        assertThat(produce(1, 0, 0, "kept")).isEqualTo("0");
        assertThat(produce(1, 0, 1, "next")).isEqualTo(afterARecovery(4));
        assertThat(produce(2, 0, 0, "lost run")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(2, 1, 0, "lost run")).as("renumbered").isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(3, 0, 0, "cut anew", "lost run")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(4, 0, 1, "under a used number")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(4, 0, 2, "would overtake it")).isEqualTo("UNKNOWN_SERVER_ERROR");
        software = "librdkafka";
        assertThat(produce(1, 0, 9, "follows a lost run")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(rig.log("orders"))
                .map(Message::text)
                .containsExactly("kept", "holds the ID", "lost run", "took it over", "next");
    }

    /** The first producer has been busy, so the claim says that its ID is never passed on. */
    @Test
    void aBatchIsNotAcknowledgedForAnEqualOneOfAProducerThatMayHaveTakenItsIdOver() throws Exception {
        for (int n = 0; n < 20; n++) {
            assertThat(produce(1, 0, n, "busy " + n)).isEqualTo(Integer.toString(n));
        }
        assertThat(produce(2, 0, 0, "holds another ID")).isEqualTo("20");
        gateway.close();
        PublisherId held = rig.log("orders").getLast().publisher();
        assertThat(held).isNotEqualTo(rig.log("orders").getFirst().publisher());
        logUnderALostRun("pay 100", held.instance(), held.expiresAtMillis());
        backUp(rig);
        restoreAndRecover(rig);
        startGateway();

        assertThat(produce(2, 0, 1, "pay 100")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(1, 0, 19, "busy 19")).isEqualTo("19");
        assertThat(rig.log("orders")).hasSize(22);
    }

    /** The second producer has taken the first one's ID over. */
    @Test
    void aLoggedBatchOfAShortRunIsAcknowledgedByTheNextGateway() throws Exception {
        assertThat(produce(1, 0, 0, "a")).isEqualTo("0");
        assertThat(produce(2, 0, 0, "b")).isEqualTo("1");
        assertThat(produce(2, 0, 1, "c")).isEqualTo("2");
        gateway.close();
        backUp(rig);
        restoreAndRecover(rig);
        startGateway();

        assertThat(produce(2, 0, 1, "c")).isEqualTo("2");
        assertThat(produce(2, 0, 2, "d")).isEqualTo(afterARecovery(3));
        List<Message> log = rig.log("orders");
        assertThat(log).map(Message::text).containsExactly("a", "b", "c", "d");
        assertThat(log).map(Message::publisher).containsOnly(log.getFirst().publisher());
        assertThat(log.get(1).session()).isEqualTo(log.getFirst().session() + 1);
    }

    /** The outage is longer than the minute for which retries are recognised here, and the minute by which clocks may differ. */
    @Test
    void theSearchReachesBackBeyondALongOutage() throws Exception {
        gateway.close();
        logUnderALostRun("a", 7, System.currentTimeMillis() + 600_000);
        Thread.sleep(121_000);
        backUp(rig);
        restoreAndRecover(rig);
        startGateway("--producer-idle 60");

        assertThat(produce(1, 0, 0, "a")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(2, 0, 0, "b")).isEqualTo(afterARecovery(1));
    }

    @Test
    void noSearchSparesAProducerAfterTheAppHasGotNewKeys() throws Exception {
        assertThat(produce(1, 0, 0, "a")).isEqualTo("0");
        gateway.close();
        Files.delete(app);
        app = rig.newProfile(1, "app");
        startGateway();

        assertThat(produce(1, 0, 1, "a liar may hold it")).isEqualTo("UNKNOWN_SERVER_ERROR");
    }

    @Test
    void norIsItLoggedAgainIfAFurtherRecoveryBringsItsFirstTryBack() throws Exception {
        gateway.close();
        backUp(rig);
        logUnderALostRun("a", 7, System.currentTimeMillis() + 600_000);
        restoreAndRecover(rig, 1);
        startGateway();
        assertThat(produce(1, 0, 0, "a")).isEqualTo(afterARecovery(0));

        gateway.close();
        for (int member : ALL) {
            Files.move(folder.resolve("lost-1-" + member), folder.resolve("backup-" + member));
        }
        restoreAndRecover(rig, 2);
        startGateway();

        assertThat(produce(1, 0, 0, "a")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(rig.log("orders")).map(Message::text).containsExactly("a");
    }

    /** So a gateway that wakes with lost runs logs nothing behind its successor's search. */
    @Test
    void aSliceStaysOutOfTheLogUntilItsPublisherMaySignForTheRecovery() throws Exception {
        var allowed = new AtomicInteger();
        var asked = new Semaphore(0);
        try (Publisher limited = rig.client.newPublisher(PublisherOptions.DEFAULT)) {
            limited.limitRecoveries((_, _) -> {
                asked.release();
                return allowed.get();
            });
            backUp(rig);
            restoreAndRecover(rig);
            var held = limited.send(OutgoingMessage.ofText("orders", "held").withPartition(0));
            assertThat(asked.tryAcquire(3, GatewayRig.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();

            assertThat(produce(1, 0, 0, "free")).isEqualTo(afterARecovery(0));
            assertThat(held).isNotDone();
            allowed.set(1);
            assertThat(held.join().offset()).isEqualTo(1);
        }
    }

    /** It leaves just what a gateway leaves whose write of that run is lost. */
    private void logUnderALostRun(String value, long instance, long expiresAtMillis) {
        try (TallyClient client =
                        TallyClient.connect(app, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                Publisher publisher = client.newPublisher(
                        PublisherOptions.DEFAULT.withId(instance, expiresAtMillis, FIRST_GATEWAYS_SESSION + 1000))) {
            publisher
                    .send(OutgoingMessage.ofText("orders", value)
                            .withPartition(0)
                            .withTimestamp(1))
                    .join();
        }
    }

    @Test
    void aProducerWithoutANameGoesOnTooAndARetryThatIsStampedAnewIsNotDoubled() throws Exception {
        assertThat(produceWithAKey(7, 0, "a", 1)).isEqualTo("0");
        PublisherId held = rig.log("orders").getFirst().publisher();
        gateway.close();
        try (TallyClient client = TallyClient.connect(app, ClientOptions.DEFAULT);
                Publisher lostRun = client.newPublisher(
                        PublisherOptions.DEFAULT.withId(held.instance() + 1, held.expiresAtMillis()))) {
            lostRun.send(OutgoingMessage.ofText("orders", "b")
                            .withKey(new byte[1])
                            .withPartition(0)
                            .withTimestamp(1))
                    .join();
        }
        backUp(rig);
        restoreAndRecover(rig, 1);
        startGateway();

        assertThat(produceWithAKey(8, 0, "b", System.currentTimeMillis())).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produceWithAKey(7, 1, "c", 2)).isEqualTo(afterARecovery(2));
        assertThat(rig.log("orders")).map(Message::text).containsExactly("a", "b", "c");
    }

    /** It sends a batch again as it is, so one partition shows all, though its records have no key. */
    @Test
    void soDoesOneOfPythonsLibraries() throws Exception {
        gateway.close();
        logUnderALostRun("lost run", 7, System.currentTimeMillis() + 600_000);
        backUp(rig);
        restoreAndRecover(rig);
        startGateway();

        try (var client = new RawKafkaClient(port)) {
            client.setClientId("aiokafka-producer-1");
            assertThat(client.produceUntilSettled(
                            "orders", 0, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "new")))
                    .isEqualTo(afterARecovery(1));
            assertThat(client.produceUntilSettled(
                            "orders", 0, RawKafkaClient.records(Compression.NONE, 2, 0, 0, "lost run")))
                    .isEqualTo("UNKNOWN_SERVER_ERROR");
        }
    }

    private String produceWithAKey(long producer, int sequence, String value, long stampMillis) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            return client.produceUntilSettled(
                    "orders",
                    0,
                    MemoryRecords.withIdempotentRecords(
                            Compression.NONE,
                            producer,
                            (short) 0,
                            sequence,
                            new SimpleRecord(stampMillis, new byte[1], Utils.utf8(value))));
        }
    }

    private String produce(long producer, int epoch, int sequence, String... values) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            client.introduceAs(software);
            return client.produceUntilSettled(
                    "orders", 0, RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, values));
        }
    }

    /** The topic may have grown unseen, and a consumer without an offset would go to the end. */
    @Test
    void whileGroupZeroIsDownNoConsumerIsToldThatItHasNoOffsetInAnUnknownPartition() throws Exception {
        try (var consumer = rig.consumer("bootstrap.servers=127.0.0.1:" + port, "group.id=billing")) {
            consumer.commitSync(
                    Map.of(new org.apache.kafka.common.TopicPartition("orders", 0), new OffsetAndMetadata(0)));
        }
        List<LocalNode> down = rig.exchange.local().nodes().stream()
                .filter(node -> node.group() == 0)
                .toList();
        down.forEach(LocalNode::kill);
        try (var client = new RawKafkaClient(port)) {
            short version = 3;
            var asked = new OffsetFetchRequestTopic().setName("orders").setPartitionIndexes(List.of(2));
            client.send(RawKafkaClient.encode(
                    new OffsetFetchRequestData().setGroupId("billing").setTopics(List.of(asked)), version));
            var answer = (OffsetFetchResponse) AbstractResponse.parseResponse(
                    client.receive(), new RequestHeader(ApiKeys.OFFSET_FETCH, version, "", 1));

            assertThat(Errors.forCode(answer.data().errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
        } finally {
            down.forEach(LocalNode::start);
        }
    }
}
