package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.client.positions.TableNote;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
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

    @Test
    void onlyAPartitionThatWasAddedAfterTheGroupBeganIsReadFromItsStart() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        client.growTopic(ORDERS.topic(), 2).join();
        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isEqualTo(-1);
            client.growTopic(ORDERS.topic(), 3).join();
            commit(ORDERS.topic());
        }

        try (var _ = gatewayOf(newKeys())) {
            assertThat(resumedOffset(new TopicPartition(ORDERS.topic(), 1))).isEqualTo(-1);
            assertThat(resumedOffset(new TopicPartition(ORDERS.topic(), 2))).isZero();
        }
    }

    @Test
    void aGroupsLagHasThePartitionsThatWereAddedWhileItStood() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile)) {
            commit(ORDERS.topic());
        }
        client.growTopic(ORDERS.topic(), 2).join();
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            publisher
                    .send(OutgoingMessage.ofText(ORDERS.topic(), "unread").withPartition(1))
                    .join();
        }

        assertThat(client.lags(Duration.ofHours(1)))
                .map(lag -> lag.messages().orElseThrow())
                .containsExactly(0L, 1L);
    }

    @Test
    void soHasTheListOfItsOffsets() throws Exception {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile)) {
            commit(ORDERS.topic());
        }
        client.growTopic(ORDERS.topic(), 2).join();

        try (var _ = gatewayOf(profile);
                var admin = Admin.create(settingsOf("operator"))) {
            assertThat(admin.listConsumerGroupOffsets(GROUP)
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(2);
        }
    }

    @Test
    void aMovedGroupsLagAndItsNativeReaderHaveThePartitionsWithoutACopiedOffset() throws Exception {
        client.createTopic("partly", 2).join();
        Topic orders = client.createTopic(ORDERS.topic(), 1).join().topic();
        publish(1);
        try (var _ = gatewayOf(profile);
                var admin = Admin.create(settingsOf("a->b|task|checkpoint-target-admin"))) {
            admin.describeConsumerGroups(List.of(GROUP)).all().get();
            commit("partly");
        }

        assertThat(client.lags(Duration.ofHours(1))).hasSize(2);
        client.savedPositions(GROUP)
                .resume(client.newSubscriber(), orders, Start.end())
                .join();
        assertThat(client.savedPositions(GROUP).load().join().byPartition().get(ORDERS))
                .returns(0L, Bookmark::nextOffset);
    }

    @Test
    void aLagThatIsNotKnownIsNotShownAsZero() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(3);
        try (var gateway = gatewayOf(profile)) {
            commit(ORDERS.topic());
            enact(new SetAccess(ORDERS.topic(), Right.READ, AppSet.NOBODY));
            GatewayRig.until(
                    "the right had ended",
                    () -> client.spanOfOffsets(ORDERS)
                            .handle((_, error) -> error != null)
                            .join());

            assertThat(gateway.metrics()).doesNotContain("lag_records{");
        }
    }

    @Test
    void offsetsEndWithTheirTopic() throws Exception {
        try (var _ = gatewayOf(profile);
                var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + port))) {
            for (String topic : List.of("old", "new")) {
                client.createTopic(topic, 1).join();
                commit(topic);
            }
            enact(new DeleteTopic("old"));

            assertThat(admin.listConsumerGroupOffsets(GROUP)
                            .partitionsToOffsetAndMetadata()
                            .get()
                            .keySet())
                    .map(org.apache.kafka.common.TopicPartition::topic)
                    .containsExactly("new");
            assertThat(client.lags(Duration.ofHours(1)))
                    .map(lag -> lag.partition().topic())
                    .containsExactly("new");
            GatewayRig.until("a commit had freed their room", () -> {
                commit("new");
                return client.savedPositions(GROUP).load().join().byPartition().size() == 1;
            });
        }
    }

    @Test
    void aStaticLeaderThatReturnsAfterAGrowthGetsTheNewPartition() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile)) {
            assertThat(partitionsOfAStaticMember(1)).isOne();
            client.growTopic(ORDERS.topic(), 2).join();

            assertThat(partitionsOfAStaticMember(2)).isEqualTo(2);
        }
    }

    private int partitionsOfAStaticMember(int awaited) {
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", "127.0.0.1:" + port, "group.id", GROUP, "group.instance.id", "one"),
                new StringDeserializer(),
                new StringDeserializer())) {
            consumer.subscribe(List.of(ORDERS.topic()));
            for (int polls = 0; polls < 600 && consumer.assignment().size() < awaited; polls++) {
                consumer.poll(Duration.ofMillis(100));
            }
            return consumer.assignment().size();
        }
    }

    @Test
    void aRoutineChangeOfKeysNeitherStopsAGroupNorSendsItToTheStart() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        client.createTopic("unread", 1).join();
        publish(2);
        ClientProfile old = newKeys();
        runtime.connect(old, ClientOptions.DEFAULT)
                .savedPositions(GROUP)
                .save(Map.of(ORDERS, new Bookmark(1, null, "")))
                .join();
        var replaced = new Revoke(
                exchange.roster().memberName(0),
                "desk",
                old.credential().app().keys().signing(),
                true);
        client.governance()
                .propose(exchange.folder().authority(0), "new keys", replaced)
                .join();

        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isOne();
            assertThat(resumedOffset(new TopicPartition("unread", 0))).isEqualTo(-1);
        }
    }

    @Test
    void aGroupThatBeganAtATimeWhichHasExpiredGetsAllThatIsKept() throws IOException {
        assertThatAllThatIsKeptFollows(Start.time(1));
    }

    /** LIB-2401. */
    @Test
    void aGroupThatBeganAtTheBeginningOfATrimmedPartitionGetsAllThatIsKept() throws IOException {
        assertThatAllThatIsKeptFollows(Start.beginning());
    }

    private void assertThatAllThatIsKeptFollows(Start nativeStart) throws IOException {
        Topic topic = client.createTopic(ORDERS.topic(), 1, new Retention(1000, Retention.UNLIMITED))
                .join()
                .topic();
        publish(3);
        GatewayRig.until(
                "all had expired", () -> client.span(ORDERS).join().start().nextOffset() == 3);
        client.savedPositions(GROUP)
                .resume(client.newSubscriber(), topic, nativeStart)
                .join();

        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isEqualTo(3);
        }
    }

    @Test
    void aGroupThatBeganBeforeAGrowthIsNotTakenForNewByTheNextGateway() throws IOException {
        assertThat(offsetInAPartitionAddedBetweenTwoGateways(ORDERS)).isZero();
    }

    @Test
    void norIsOneThatBeginsThereTakenForOld() throws IOException {
        client.createTopic("other", 1).join();

        assertThat(offsetInAPartitionAddedBetweenTwoGateways(new TopicPartition("other", 0)))
                .isEqualTo(-1);
    }

    private long offsetInAPartitionAddedBetweenTwoGateways(TopicPartition askedOfTheFirst) throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(askedOfTheFirst)).isEqualTo(-1);
        }
        client.growTopic(ORDERS.topic(), 2).join();
        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isEqualTo(-1);
            commit(ORDERS.topic());
            return resumedOffset(new TopicPartition(ORDERS.topic(), 1));
        }
    }

    /** The client IDs are those of MirrorMaker 4.4, which copies no offset for a group that is far behind. */
    @Test
    void aGroupThatMirrorMakerHasMovedReadsTheCopiesFromTheirStart() throws Exception {
        long elsewhere = assertThatAMovedGroupStartsAtTheCopies(
                "connector-producer-MirrorSourceConnector-0",
                "customs->exchange|MirrorCheckpointConnector-0|checkpoint-target-admin");

        assertThat(elsewhere).isEqualTo(-1);
    }

    @Test
    void alsoIfItIsAnEarlyReleaseThatNamesNoAdminClient() throws Exception {
        assertThat(assertThatAMovedGroupStartsAtTheCopies(
                        "connector-producer-MirrorSourceConnector-0", "adminclient-7"))
                .isEqualTo(-1);
    }

    @Test
    void alsoIfItsClientsHaveOtherNames() throws Exception {
        assertThatAMovedGroupStartsAtTheCopies("copier", "mover");
    }

    /** CONN-1401. It has run at the old cluster without a commit, so it asks just as a new group does. */
    @Test
    void aMovedGroupWithoutACommitGoesByItsOwnSettingUntilItsOperatorResetsIt() throws Exception {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile);
                var copier = new KafkaProducer<>(
                        settingsOf("connector-producer-MirrorSourceConnector-0"),
                        new StringSerializer(),
                        new StringSerializer());
                var mover = Admin.create(
                        settingsOf("customs->exchange|MirrorCheckpointConnector|checkpoint-target-admin"));
                var operator = Admin.create(settingsOf("adminclient-1"))) {
            createTheTopicOfCheckpoints(mover);
            copier.send(new ProducerRecord<>(ORDERS.topic(), "published during the move"))
                    .get();
            assertThat(resumedOffset(ORDERS)).isEqualTo(-1);

            var copy = new org.apache.kafka.common.TopicPartition(ORDERS.topic(), 0);
            operator.alterConsumerGroupOffsets(GROUP, Map.of(copy, new OffsetAndMetadata(0)))
                    .all()
                    .get();

            assertThat(resumedOffset(ORDERS)).isZero();
        }
    }

    private void createTheTopicOfCheckpoints(Admin mover) throws Exception {
        mover.createTopics(
                        List.of(new NewTopic(exchange.roster().memberName(0) + ".checkpoints.internal", 1, (short) 1)))
                .all()
                .get();
    }

    /** Returns the offset that it is given in a topic that is no copy. */
    private long assertThatAMovedGroupStartsAtTheCopies(String producerId, String adminId) throws Exception {
        var notCopied = new TopicPartition("native", 0);
        client.createTopic(ORDERS.topic(), 1).join();
        client.createTopic(notCopied.topic(), 1).join();
        try (var _ = gatewayOf(profile);
                var copier =
                        new KafkaProducer<>(settingsOf(producerId), new StringSerializer(), new StringSerializer());
                var admin = Admin.create(settingsOf(adminId))) {
            copier.send(new ProducerRecord<>(ORDERS.topic(), "unread")).get();
            assertThat(resumedOffset(ORDERS))
                    .as("of a group that the old cluster does not have")
                    .isEqualTo(-1);

            createTheTopicOfCheckpoints(admin);
            admin.describeConsumerGroups(List.of(GROUP)).all().get();
        }

        try (var _ = gatewayOf(profile)) {
            assertThat(resumedOffset(ORDERS)).isZero();
            return resumedOffset(notCopied);
        }
    }

    @Test
    void aGroupThatIsDeletedAndFoundedAgainAfterAGrowthIsNew() throws Exception {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile);
                var admin = Admin.create(settingsOf("operator"))) {
            resumedOffset(ORDERS);
            assertThat(admin.listGroups().all().get()).isEmpty();
            commit(ORDERS.topic());
            admin.deleteConsumerGroups(List.of(GROUP)).all().get();
            client.growTopic(ORDERS.topic(), 2).join();
            admin.describeTopics(List.of(ORDERS.topic())).allTopicNames().get();
            resumedOffset(ORDERS);
            commit(ORDERS.topic());

            assertThat(resumedOffset(new TopicPartition(ORDERS.topic(), 1))).isEqualTo(-1);
        }
    }

    /** Like librdkafka in a partition from which it has had no record, this consumer commits nothing. */
    @Test
    void aRunningGroupWithoutACommitKeepsItsPlaceWhenTheGatewayRestarts() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        var partition = new org.apache.kafka.common.TopicPartition(ORDERS.topic(), 0);
        var starts = new ArrayList<Long>();
        try (var consumer = consumer()) {
            consumer.subscribe(List.of(ORDERS.topic()), new ConsumerRebalanceListener() {
                @Override
                public void onPartitionsRevoked(Collection<org.apache.kafka.common.TopicPartition> partitions) {}

                @Override
                public void onPartitionsAssigned(Collection<org.apache.kafka.common.TopicPartition> partitions) {
                    starts.add(consumer.position(partition, GatewayRig.PATIENCE));
                    consumer.pause(partitions);
                }
            });
            for (int assignments : List.of(1, 2)) {
                try (var _ = gatewayOf(profile)) {
                    GatewayRig.until(
                            "it had its partition",
                            () -> consumer.poll(Duration.ofMillis(50)).isEmpty() && starts.size() >= assignments);
                    if (assignments == 2) {
                        consumer.close();
                    }
                }
                publish(1);
            }
        }

        assertThat(starts).containsOnly(0L);
    }

    /** They have one client ID, as librdkafka's consumers do by default. */
    @Test
    void eachGroupGoesOnWhereItsOwnSettingHadItBegin() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(3);
        try (var late = new UncommittedReader("latest");
                var early = new UncommittedReader("earliest")) {
            try (var _ = gatewayOf(profile)) {
                GatewayRig.until("both had read", () -> {
                    publish(1);
                    return List.of(late.poll(), early.poll()).equals(List.of(true, true));
                });
                assertThat(late.consumer.committed(late.consumer.assignment()).values())
                        .containsOnlyNulls();
            }
            client.growTopic(ORDERS.topic(), 2).join();
            try (var _ = gatewayOf(profile)) {
                assertThat(offsetOf("latest", ORDERS)).isEqualTo(late.offsets.getFirst());
                assertThat(offsetOf("latest", new TopicPartition(ORDERS.topic(), 1)))
                        .isZero();
                assertThat(offsetOf("earliest", ORDERS)).isEqualTo(-1);
                late.consumer.close();
                early.consumer.close();
            }
        }
    }

    @Test
    void aGroupThatHasStoppedWithoutACommitBeginsAtTheEndAgain() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        try (var _ = gatewayOf(profile)) {
            try (var reader = new UncommittedReader("latest")) {
                GatewayRig.until("it had read", () -> {
                    publish(1);
                    return reader.poll();
                });
            }

            assertThat(offsetOf("latest", ORDERS)).isEqualTo(-1);
        }
    }

    @Test
    void theLagOfAGroupThatReadsFromTheStartHasThePartitionsWithoutACommit() throws IOException {
        client.createTopic(ORDERS.topic(), 2).join();
        publish(1);
        try (var _ = gatewayOf(profile);
                var reader = new UncommittedReader("earliest")) {
            GatewayRig.until("it had read", reader::poll);
            reader.consumer.commitSync(
                    Map.of(new org.apache.kafka.common.TopicPartition(ORDERS.topic(), 0), new OffsetAndMetadata(0)));
        }

        assertThat(client.lags(Duration.ofHours(1))).hasSize(2);
    }

    @Test
    void andTheTopicsWithoutOne() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(1);
        try (var _ = gatewayOf(profile);
                var reader = new UncommittedReader("earliest")) {
            GatewayRig.until("it had read", reader::poll);

            assertThat(client.lags(Duration.ofHours(1))).hasSize(1);
        }
    }

    @Test
    void butNotTheRecordsThatHadExpiredThere() throws IOException {
        client.createTopic(ORDERS.topic(), 1, new Retention(1000, Retention.UNLIMITED))
                .join();
        publish(3);
        GatewayRig.until(
                "all had expired", () -> client.span(ORDERS).join().start().nextOffset() == 3);
        Map<TableNote, Integer> notes = Map.of(
                TableNote.ofTopicRead(GROUP, ORDERS.topic()).orElseThrow(), 1,
                TableNote.ofRunFromARecord(GROUP, ORDERS.topic()), 1,
                TableNote.ofStartsAtARecord(GROUP, ORDERS.topic()), 1);
        try (var table = PositionStore.ofKafkaGroups(ClientForPositions.of(client), GroupTable.indexOf(GROUP))) {
            table.takeOver(last -> last.table().withNotes(notes, 1, true)).join();
        }

        // Members trim one after the other.
        GatewayRig.until(
                "the group had no lag",
                () -> client.lags(Duration.ofHours(1)).getFirst().messages().orElse(-1) == 0);
    }

    @Test
    void onceItHasStoppedOnlyAGroupWithACommitElsewhereKeepsThatLag() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        client.createTopic("refunds", 1).join();
        publish(2);
        try (var _ = gatewayOf(profile);
                var throwaway = new UncommittedReader("earliest");
                var lasting =
                        new UncommittedReader("earliest", Map.of("group.id", "night shift", "client.id", "own"))) {
            GatewayRig.until("one had read", throwaway::poll);
            GatewayRig.until("the other had read", lasting::poll);
            lasting.consumer.commitSync(
                    Map.of(new org.apache.kafka.common.TopicPartition("refunds", 0), new OffsetAndMetadata(0)));
        }

        try (var _ = gatewayOf(profile)) {
            GatewayRig.until(
                    "only the lasting group had a lag",
                    () -> client.lags(Duration.ofHours(1)).stream()
                            .map(lag -> lag.group() + " " + lag.messages().orElse(-1))
                            .toList()
                            .equals(List.of("night shift 2", "night shift 0")));
        }
    }

    @Test
    void aGroupThatChangesToEarliestWhileItsGatewayIsDownGetsItsBacklog() throws IOException {
        assertThat(firstOffsetsAroundAnOutage("earliest", "shared").getLast()).isZero();
    }

    /** Until it is told its offset, the successor sends the same as one that has changed to {@code earliest}. */
    @Test
    void aGroupWhoseConsumerIsReplacedWhileItsGatewayIsDownSkipsNothing() throws IOException {
        List<Long> offsets = firstOffsetsAroundAnOutage("latest", "successor");

        assertThat(offsets.getLast()).isEqualTo(offsets.getFirst());
    }

    /** As a busy librdkafka consumer does, which has dropped its member ID in the outage and joins at its next poll. */
    @Test
    void norDoesOneWhoseConsumerComesBackLateUnderANewId() throws IOException, InterruptedException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(1);
        Map<String, Object> member = Map.of("group.instance.id", "one", "session.timeout.ms", 25_000);
        long first;
        try (var before = new UncommittedReader("latest", member);
                var _ = gatewayOf(profile)) {
            first = firstOffsetOf(before);
        }

        try (var _ = gatewayOf(profile)) {
            assertThat(offsetOf("latest", ORDERS)).isEqualTo(first);
            Thread.sleep(Duration.ofSeconds(35));
            try (var after = new UncommittedReader("latest", member)) {
                assertThat(firstOffsetOf(after)).isEqualTo(first);
            }
        }
    }

    /** Those that a consumer with {@code latest} gets, and then its successor. */
    private List<Long> firstOffsetsAroundAnOutage(String laterReset, String laterClientId) throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(1);
        long first;
        try (var before = new UncommittedReader("latest", Map.of("group.id", GROUP, "group.instance.id", "one"));
                var _ = gatewayOf(profile)) {
            first = firstOffsetOf(before);
        }
        try (var _ = gatewayOf(profile);
                var after = new UncommittedReader(
                        laterReset,
                        Map.of("group.id", GROUP, "group.instance.id", "one", "client.id", laterClientId))) {
            return List.of(first, firstOffsetOf(after));
        }
    }

    private long firstOffsetOf(UncommittedReader reader) {
        GatewayRig.until("it had read", () -> {
            publish(1);
            return reader.poll();
        });
        return reader.offsets.getFirst();
    }

    /** A member that never commits, of the group that is named after its {@code auto.offset.reset}. */
    private final class UncommittedReader implements AutoCloseable {
        final KafkaConsumer<String, String> consumer;
        final List<Long> offsets = new ArrayList<>();

        UncommittedReader(String reset) {
            this(reset, Map.of());
        }

        UncommittedReader(String reset, Map<String, Object> overrides) {
            var settings = new HashMap<>(settingsOf("shared"));
            settings.putAll(Map.of("group.id", reset, "auto.offset.reset", reset, "enable.auto.commit", false));
            settings.putAll(overrides);
            consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
            consumer.subscribe(List.of(ORDERS.topic()));
        }

        /** Returns whether it has had a record yet. */
        boolean poll() {
            consumer.poll(Duration.ofMillis(50)).forEach(record -> offsets.add(record.offset()));
            return !offsets.isEmpty();
        }

        @Override
        public void close() {
            consumer.close();
        }
    }

    @Test
    void aGroupThatAssignsItselfPartitionsIsKnownToBeNewThoughAMonitorHasFilledTheNotes() throws IOException {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(1);
        client.growTopic(ORDERS.topic(), 2).join();
        Map<TableNote, Integer> questions = IntStream.range(0, 3000)
                .boxed()
                .collect(Collectors.toMap(number -> TableNote.ofFirstStart(GROUP, "topic-" + number), _ -> 1));
        try (var table = PositionStore.ofKafkaGroups(ClientForPositions.of(client), GroupTable.indexOf(GROUP))) {
            table.takeOver(last -> last.table().withNotes(questions, 1, true)).join();
        }
        try (var _ = gatewayOf(profile);
                var consumer = consumer()) {
            var first = Set.of(new org.apache.kafka.common.TopicPartition(ORDERS.topic(), 0));
            consumer.assign(first);
            consumer.committed(first, GatewayRig.PATIENCE);
            consumer.seekToBeginning(first);
            GatewayRig.poll(consumer, 1);
        }

        try (var _ = gatewayOf(profile)) {
            commit(ORDERS.topic());
            assertThat(resumedOffset(new TopicPartition(ORDERS.topic(), 1))).isEqualTo(-1);
        }
    }

    private Map<String, Object> settingsOf(String clientId) {
        return Map.of("bootstrap.servers", "127.0.0.1:" + port, "client.id", clientId);
    }

    @Test
    void aVoidedIssuerStopsAGroupOnlyUntilItsAppsKeyIsVouchedForAfterwards() {
        client.createTopic(ORDERS.topic(), 1).join();
        publish(2);
        client.savedPositions(GROUP)
                .save(Map.of(ORDERS, new Bookmark(1, null, "")))
                .join();
        String member = exchange.roster().memberName(0);
        var replaced =
                new Revoke(member, "desk", profile.credential().app().keys().signing(), true);
        client = runtime.connect(exchange.folder().issue(1, "courier"), ClientOptions.DEFAULT);
        client.governance()
                .propose(exchange.folder().authority(0), "perhaps by a thief", replaced)
                .join();
        var second = SigningKey.generate(new SecureRandom());
        Decision voiding = enact(
                new ChangeSeat(new SeatChange(1, 0, new Member(member, second.verifyingKey()), false, List.of())));
        Roster next = client.governance()
                .enact(Enactment.of(voiding, client.roster()))
                .join();
        TallyClient renewed = runtime.connect(
                ClientProfile.issue(next, 0, second, "desk"),
                ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
        Supplier<CompletableFuture<Void>> resume = () -> renewed.savedPositions(GROUP)
                .resume(renewed.newSubscriber(), renewed.topic(ORDERS.topic()).join(), Start.end());
        assertThatThrownBy(resume.get()::join).hasMessageContaining("Nothing was read");

        renewed.governance().propose(second, "it was ours", replaced).join();

        assertThat(resume.get()).succeedsWithin(GatewayRig.PATIENCE);
    }

    private Decision enact(Change change) {
        Decision decision = client.governance()
                .propose(exchange.folder().authority(0), "for the test", change)
                .join();
        for (int member = 1; member < 3; member++) {
            decision = client.governance()
                    .vote(exchange.folder().authority(member), decision.motion().digest(), true)
                    .join();
        }
        return decision;
    }

    private void commit(String topic) {
        try (var consumer = consumer()) {
            consumer.commitSync(
                    Map.of(new org.apache.kafka.common.TopicPartition(topic, 0), new OffsetAndMetadata(0)),
                    GatewayRig.PATIENCE);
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
        return consumerOf(GROUP);
    }

    private KafkaConsumer<String, String> consumerOf(String group) {
        return new KafkaConsumer<>(
                Map.of("bootstrap.servers", "127.0.0.1:" + port, "group.id", group, "enable.auto.commit", false),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private long resumedOffset(TopicPartition partition) {
        return offsetOf(GROUP, partition);
    }

    private long offsetOf(String group, TopicPartition partition) {
        var asked = new org.apache.kafka.common.TopicPartition(partition.topic(), partition.partition());
        try (var consumer = consumerOf(group)) {
            var committed =
                    consumer.committed(Set.of(asked), GatewayRig.PATIENCE).get(asked);
            return committed == null ? -1 : committed.offset();
        }
    }
}
