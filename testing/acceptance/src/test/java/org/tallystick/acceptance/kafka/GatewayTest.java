package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;

/** What the gateway itself must get right: retries, refusals, logging in, and hostile input. */
@SuppressWarnings("NullAway.Init")
class GatewayTest {
    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private static String produce(String topic, long producer, int epoch, int sequence, String... values)
            throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            return rawKafkaClient.produce(
                    topic, RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, values));
        }
    }

    @Test
    void aBatchThatIsSentAgainToANewProcessGetsItsFirstOffset() throws IOException {
        String topic = gatewayRig.topic(1);
        assertThat(produce(topic, 7, 0, 0, "a", "b")).isEqualTo("0");
        assertThat(produce(topic, 8, 0, 0, "a", "b")).isEqualTo("2");
        assertThat(produce(topic, 7, 1, 0, "a", "b")).as("renumbered").isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(produce(topic, 7, 1, 0, "a", "B")).isEqualTo("4");
        assertThat(produce(topic, 7, 1, 2, "c")).isEqualTo("6");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 7, 1, 0, "a", "B")).isEqualTo("4");
        assertThat(produce(topic, 7, 1, 2, "c")).isEqualTo("6");
        assertThat(produce(topic, 8, 0, 0, "a", "b")).isEqualTo("2");
        assertThat(produce(topic, 7, 0, 2, "stale")).isEqualTo("INVALID_PRODUCER_EPOCH");
        assertThat(produce(topic, 7, 1, 9, "early")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 7, 1, 2, "other")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 7, 1, 3, "d")).isEqualTo("7");
        assertThat(produce(topic, 9, 0, 5, "long idle")).isEqualTo("8");
        assertThat(produce(topic, 9, 0, 5, "long idle")).isEqualTo("8");
        assertThat(produce(topic, 9, 0, 4, "before its first")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(gatewayRig.log(topic))
                .map(Message::text)
                .containsExactly("a", "b", "a", "b", "a", "B", "c", "d", "long idle");
    }

    @Test
    void anIdleProducersPublisherIdIsLentAgainAndItsNumbersGoOn() throws IOException {
        String topic = gatewayRig.topic(1);
        for (int producer = 0; producer < 3; producer++) {
            assertThat(produce(topic, producer, 0, 0, "the same")).isEqualTo("" + producer);
        }

        List<Message> log = gatewayRig.log(topic);
        assertThat(log).map(Message::sequence).containsExactly(0L, 1L, 2L);
        assertThat(log).map(Message::publisher).containsOnly(log.getFirst().publisher());
        assertThat(log.getFirst().publisher().isNamed()).isFalse();
        // The numbers after the first producer's are the second's, whose bytes are the same.
        gatewayRig.killAndRestartGateway();
        assertThat(produce(topic, 0, 0, 0, "the same")).isEqualTo("0");
        assertThat(produce(topic, 0, 0, 1, "the same")).isEqualTo("3");
    }

    @Test
    void aBatchNeverOvertakesOneThatFailedBeforeIt() throws IOException {
        String topic = gatewayRig.name("late");
        assertThat(produce(topic, 30, 0, 0, "first")).isEqualTo("UNKNOWN_TOPIC_OR_PARTITION");
        gatewayRig.client.createTopic(topic, 1).join();

        assertThat(produce(topic, 30, 0, 1, "second")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 30, 0, 0, "first")).isEqualTo("0");
        assertThat(produce(topic, 30, 0, 1, "second")).isEqualTo("1");
    }

    @Test
    void aKnownProducerBeginsANewEpochAtZeroAlsoAfterARestart() throws IOException {
        String topic = gatewayRig.topic(1);
        assertThat(produce(topic, 32, 0, 0, "a")).isEqualTo("0");
        assertThat(produce(topic, 32, 1, 1, "c")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 32, 1, 0, "b")).isEqualTo("1");
        assertThat(produce(topic, 32, 1, 1, "c")).isEqualTo("2");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 32, 2, 1, "e")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 32, 2, 0, "d")).isEqualTo("3");
    }

    /** The Java client splits such a batch and sends it again, while the next is already on its way. */
    @Test
    void aBatchNeverOvertakesAFirstOneThatWasTooLarge() throws IOException {
        String topic = gatewayRig.topic(1);
        String[] tooMany = Stream.generate(() -> "").limit(100_001).toArray(String[]::new);
        assertThat(produce(topic, 31, 0, 0, tooMany)).isEqualTo("MESSAGE_TOO_LARGE");

        assertThat(produce(topic, 31, 0, tooMany.length, "second")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 31, 0, 0, "")).isEqualTo("0");
    }

    @Test
    void onlyOffsetsOfPartitionsThatExistAreCommitted() throws Exception {
        var real = new org.apache.kafka.common.TopicPartition(gatewayRig.topic(1), 0);
        var beyond = new org.apache.kafka.common.TopicPartition(real.topic(), 1);
        var missing = new org.apache.kafka.common.TopicPartition("no-such-topic", 0);
        var offset = new OffsetAndMetadata(3);
        String group = gatewayRig.name("careless");
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            var result = admin.alterConsumerGroupOffsets(group, Map.of(real, offset, beyond, offset, missing, offset));

            result.partitionResult(real).get();
            for (var refused : List.of(beyond, missing)) {
                assertThatThrownBy(() -> result.partitionResult(refused).get())
                        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
            }
            assertThat(admin.listConsumerGroupOffsets(group)
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsOnlyKeys(real);
        }
    }

    @Test
    void aNewTopicIsClosedToOtherMembersHoweverItWasCreated() throws Exception {
        String member = gatewayRig.exchange.roster().memberName(0);
        List<String> topics = List.of(
                member + ".library",
                member + ".command",
                member + ".kafka",
                member + ".proposal",
                "library",
                "command",
                "kafka");
        for (int first : List.of(0, 4)) {
            gatewayRig.client.createTopic(topics.get(first), 1).join();
            gatewayRig
                    .tally("topic create " + topics.get(first + 1) + " --profile " + gatewayRig.profile)
                    .finish()
                    .succeeded();
            try (Admin admin = Admin.create(gatewayRig.settings())) {
                admin.createTopics(List.of(new NewTopic(topics.get(first + 2), 1, (short) 1)))
                        .all()
                        .get();
            }
        }
        gatewayRig
                .client
                .governance()
                .propose(gatewayRig.exchange.authority(0), "new", new CreateTopic(topics.get(3), 1))
                .join();

        Path rival = gatewayRig.newProfile(4, "rival");
        Path colleague = gatewayRig.newProfile(0, "colleague");
        for (String topic : topics) {
            gatewayRig
                    .tally("publish " + topic + " --profile " + rival)
                    .type("forged\n")
                    .finish()
                    .failedSaying("may not publish");
            gatewayRig.produce(topic, 0, 1);
            String read = "subscribe " + topic + " --from-beginning --max 1 --profile ";
            gatewayRig.tally(read + rival).finish().failedSaying("may not read");
            assertThat(gatewayRig.tally(read + colleague).finish().succeeded().lines())
                    .isEqualTo(GatewayRig.messages(0, 1));
        }
    }

    @Test
    void aRivalsTopicIsNotTakenForOnesOwnEvenOnTheSameTerms() {
        var brief = new Retention(1000, Retention.UNLIMITED);
        try (var rival = TallyClient.connect(gatewayRig.newProfile(4, "squatter"), ClientOptions.DEFAULT)) {
            rival.createTopic("taken", 3, brief, Access.OPEN).join();
        }

        for (Retention asked : List.of(Retention.DEFAULT, brief)) {
            assertThatThrownBy(gatewayRig.client.createTopic("taken", 3, asked, Access.OPEN)::join)
                    .hasMessageContainingAll(
                            "retention 1s",
                            "belongs to " + gatewayRig.exchange.roster().memberName(4));
        }
    }

    @Test
    void anAppThatCreatesItsTopicAtEveryStartOutlivesAChangeOfItsTerms() {
        String topic = gatewayRig.name(gatewayRig.exchange.roster().memberName(0) + ".ledger");
        var longer = new Retention(2 * Retention.DEFAULT.millis(), Retention.UNLIMITED);
        gatewayRig.client.createTopic(topic, 1).join();
        gatewayRig
                .client
                .governance()
                .propose(gatewayRig.exchange.authority(0), "audit", new SetRetention(topic, longer))
                .join();

        for (Retention asked : List.of(longer, Retention.DEFAULT)) {
            assertThat(gatewayRig
                            .client
                            .createTopic(topic, 1, asked)
                            .join()
                            .topic()
                            .retention())
                    .isEqualTo(longer);
        }
    }

    /** A fetch of that name would give another topic's receipts. */
    @Test
    void aTopicThatHidesBehindATwinTakesNoBatch() throws IOException {
        String hidden = "__receipts." + gatewayRig.topic(1);
        gatewayRig.client.createTopic(hidden, 1).join();

        try (var client = new RawKafkaClient(gatewayRig.port)) {
            assertThat(client.produce(hidden, RawKafkaClient.records(Compression.NONE, 77, 0, 0, "a")))
                    .isEqualTo("INVALID_TOPIC_EXCEPTION");
        }
    }

    @Test
    void whatIsNotSupportedIsRefusedWithAReason() throws Exception {
        String topic = gatewayRig.name("made");
        try (Admin admin = Admin.create(gatewayRig.settings());
                var producer = gatewayRig.producer("transactional.id=payments")) {
            admin.createTopics(List.of(new NewTopic(topic, 3, (short) 3).configs(Map.of("retention.ms", "60000"))))
                    .all()
                    .get();
            assertThat(admin.listTopics().names().get()).contains(topic);
            assertThat(admin.describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .values()
                            .iterator()
                            .next()
                            .partitions())
                    .hasSize(3);
            var settings = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            assertThat(admin.describeConfigs(List.of(settings))
                            .all()
                            .get()
                            .values()
                            .iterator()
                            .next()
                            .get("retention.ms")
                            .value())
                    .isEqualTo("60000");

            assertThatThrownBy(() -> admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(TopicExistsException.class);
            assertThatThrownBy(() -> admin.createTopics(List.of(
                                    new NewTopic("table", 1, (short) 1).configs(Map.of("retention.hours", "8760"))))
                            .all()
                            .get())
                    .hasCauseInstanceOf(InvalidConfigurationException.class)
                    .hasMessageContaining("Unknown or unsupported topic setting: retention.hours");
            assertThatThrownBy(() -> admin.createTopics(List.of(
                                    new NewTopic(gatewayRig.exchange.roster().memberName(3) + ".theirs", 1, (short) 1)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            assertThatThrownBy(() -> admin.deleteTopics(List.of(topic)).all().get())
                    .hasCauseInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("quorum");
            assertThatThrownBy(() -> admin.listTransactions().all().get())
                    .hasRootCauseInstanceOf(UnsupportedVersionException.class);
            assertThatThrownBy(producer::initTransactions).isInstanceOf(TransactionalIdAuthorizationException.class);
        }
    }

    @Test
    void aDryRunOfCreatingATopicSaysWhatWouldHappen() throws Exception {
        String free = gatewayRig.name("free");
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            Function<String, Future<Void>> dryRun = name -> admin.createTopics(
                            List.of(new NewTopic(name, 1, (short) 1)), new CreateTopicsOptions().validateOnly(true))
                    .all();

            dryRun.apply(free).get();
            assertThat(admin.listTopics().names().get()).doesNotContain(free);
            assertThatThrownBy(dryRun.apply(gatewayRig.topic(1))::get).hasCauseInstanceOf(TopicExistsException.class);
            assertThatThrownBy(dryRun.apply(gatewayRig.exchange.roster().memberName(3) + ".theirs")::get)
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
    }

    @Test
    void aDryRunCountsAllOfItsTopicsTowardsTheMembersLimits() {
        String member = gatewayRig.exchange.roster().memberName(0);
        int overHalf = gatewayRig
                .client
                .governance()
                .read(catalog -> (int) catalog.rules().limit(Limit.PARTITIONS, member) / 2 + 1)
                .join()
                .value();
        List<NewTopic> topics = Stream.generate(() -> new NewTopic(gatewayRig.name("wide"), overHalf, (short) 1))
                .limit(2)
                .toList();
        try (Admin admin = Admin.create(gatewayRig.settings())) {
            var outcomes = admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true))
                    .values()
                    .values();

            assertThat(outcomes)
                    .map(outcome -> catchThrowable(outcome::get))
                    .filteredOn(Objects::nonNull)
                    .singleElement(InstanceOfAssertFactories.THROWABLE)
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
    }

    @Test
    void aRightThatIsGrantedOrTakenReachesARunningGateway() throws IOException {
        String member = gatewayRig.exchange.roster().memberName(0);
        String topic = gatewayRig.name(member + ".private");
        AppSet own = AppSet.of(member);
        gatewayRig
                .client
                .createTopic(new CreateTopic(topic, 1, Retention.DEFAULT, false, 1, new Access(AppSet.NOBODY, own)))
                .join();
        assertThat(produce(topic, 20, 0, 0, "too early")).isEqualTo("TOPIC_AUTHORIZATION_FAILED");

        Governance governance = gatewayRig.client.governance();
        Digest motion = governance
                .propose(gatewayRig.exchange.authority(0), "to publish", new SetAccess(topic, Right.PUBLISH, own))
                .join()
                .motion()
                .digest();
        IntStream.range(1, 5)
                .forEach(voter -> governance
                        .vote(gatewayRig.exchange.authority(voter), motion, true)
                        .join());
        assertThat(produce(topic, 20, 0, 0, "allowed")).isEqualTo("0");

        try (var consumer = gatewayRig.consumer("auto.offset.reset=earliest")) {
            consumer.assign(List.of(new org.apache.kafka.common.TopicPartition(topic, 0)));
            GatewayRig.poll(consumer, 1);
            governance
                    .propose(
                            gatewayRig.exchange.authority(0),
                            "to close it",
                            new SetAccess(topic, Right.READ, AppSet.NOBODY))
                    .join();
            assertThatThrownBy(() -> GatewayRig.poll(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void aBatchThatMetARevocationOnItsWayHasAnUnknownOutcomeAndTheNextIsRefused() throws IOException {
        String topic = gatewayRig.topic(1);
        int port = GatewayRig.freePort();
        try (var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(3, "stolen"))
                        .awaitOutput("ready:");
                var rawKafkaClient = new RawKafkaClient(port)) {
            String answer = rawKafkaClient.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "allowed"));
            assertThat(answer).isEqualTo("0");
            var revocation = new Revoke(gatewayRig.exchange.roster().memberName(3), "stolen", null);
            // The call completes only after the voters' grace, when the gateway has long heard.
            Governance governance = gatewayRig.client.governance();
            long revisedBefore =
                    governance.read(Catalog::revisedAtHeight).join().value();
            var confirmed = governance.propose(gatewayRig.exchange.authority(3), "stolen", revocation);
            while (governance.read(Catalog::revisedAtHeight).join().value() == revisedBefore) {
                assertThat(confirmed).isNotCompletedExceptionally();
            }

            // The members learn of it one by one, and log what comes until then.
            int sequence = 0;
            while (answer.equals(Integer.toString(sequence))) {
                answer = rawKafkaClient.produce(
                        topic, RawKafkaClient.records(Compression.NONE, 1, 0, ++sequence, "under way"));
            }

            assertThat(answer).isEqualTo("REQUEST_TIMED_OUT");
            assertThat(rawKafkaClient.produce(
                            topic, RawKafkaClient.records(Compression.NONE, 1, 0, sequence, "under way")))
                    .isEqualTo("TOPIC_AUTHORIZATION_FAILED");
            confirmed.join();
        }
    }

    @Test
    void aGroupAndANativeReaderOfItsNameEachGoOnFromTheOtherAndTheGroupFencesTheReader() {
        String topic = gatewayRig.topic(2);
        String group = gatewayRig.name("shared");
        var turns = new org.apache.kafka.common.TopicPartition(topic, 0);
        var once = new org.apache.kafka.common.TopicPartition(topic, 1);
        var nativeTurns = new org.tallystick.client.model.TopicPartition(topic, 0);
        var five = Map.of(nativeTurns, new Bookmark(5, null, ""));
        try (var consumer = gatewayRig.consumer("group.id=" + group, "enable.auto.commit=false")) {
            consumer.commitSync(Map.of(once, new OffsetAndMetadata(9)));
            for (int round = 0; round < 2; round++) {
                try (var reader = gatewayRig.client.savedPositions(group)) {
                    reader.save(five).join();
                    assertThat(consumer.committed(Set.of(turns, once)))
                            .isEqualTo(Map.of(turns, new OffsetAndMetadata(5), once, new OffsetAndMetadata(9)));

                    consumer.commitSync(Map.of(turns, new OffsetAndMetadata(3)));

                    assertThatThrownBy(() -> reader.save(five).join()).hasMessageContaining("taken over");
                    assertThat(reader.load().join().byPartition())
                            .hasSize(2)
                            .containsEntry(nativeTurns, new Bookmark(3, null, ""));
                    assertThat(consumer.committed(Set.of(turns))).containsEntry(turns, new OffsetAndMetadata(3));
                }
            }
        }
    }

    @Test
    void aCommitThatIsTooLargeIsRefusedAndTheGroupKeepsItsOffsets() {
        String topic = gatewayRig.topic(300);
        var first = new org.apache.kafka.common.TopicPartition(topic, 0);
        var huge = new HashMap<org.apache.kafka.common.TopicPartition, OffsetAndMetadata>();
        for (int index = 0; index < 300; index++) {
            huge.put(
                    new org.apache.kafka.common.TopicPartition(topic, index),
                    new OffsetAndMetadata(2, "x".repeat(4000)));
        }
        try (var consumer = gatewayRig.consumer("group.id=" + gatewayRig.name("wordy"), "enable.auto.commit=false")) {
            consumer.commitSync(Map.of(first, new OffsetAndMetadata(1)));

            assertThatThrownBy(() -> consumer.commitSync(huge)).isInstanceOf(InvalidCommitOffsetSizeException.class);

            assertThat(consumer.committed(Set.of(first))).containsEntry(first, new OffsetAndMetadata(1));
            consumer.commitSync(Map.of(first, new OffsetAndMetadata(3)));
        }
    }

    @Test
    void anOffsetThatTheLogLacksIsOutOfRange() {
        String topic = gatewayRig.topic(1);
        var partition = new org.apache.kafka.common.TopicPartition(topic, 0);
        gatewayRig.produce(topic, 0, 3);
        try (var consumer = gatewayRig.consumer("auto.offset.reset=none")) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 4);

            assertThatThrownBy(() -> GatewayRig.poll(consumer, 1))
                    .isInstanceOf(org.apache.kafka.clients.consumer.OffsetOutOfRangeException.class);
        }
        String receipt =
                "receipt " + topic + " --profile " + gatewayRig.profile + " --out " + topic + ".receipt --offset ";
        gatewayRig.tally(receipt + 3).finish().failedSaying("does not hold offset 3");
        gatewayRig.tally(receipt + 2).finish().succeeded();
        gatewayRig
                .tally("verify " + topic + ".receipt --roster "
                        + gatewayRig.exchange.folder().rosterFile())
                .finish()
                .succeeded();
    }

    @Test
    void awayFromLoopbackEachUserLogsInOverTlsAndActsAsItsOwnApp() throws Exception {
        gatewayRig
                .tally("gateway --host 0.0.0.0 --profile " + gatewayRig.profile)
                .finish()
                .failedSaying("--users");
        TallyProcess.start(
                        folder,
                        Map.of(),
                        List.of(
                                "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost"
                                        .split(" ")))
                .finish()
                .succeeded();
        gatewayRig
                .tally("gateway add-user ana --users users --profile " + gatewayRig.newProfile(2, "customs-desk"))
                .type("her secret\n")
                .finish()
                .succeeded();
        assertThat(folder.resolve("users")).content().doesNotContain("secret");
        String topic = gatewayRig.topic(1);
        String closed = gatewayRig.name("closed");
        AppSet own = AppSet.of(gatewayRig.exchange.roster().memberName(0));
        gatewayRig
                .client
                .createTopic(new CreateTopic(closed, 1, Retention.DEFAULT, false, 1, new Access(own, own)))
                .join();
        int port = GatewayRig.freePort();
        Function<String, KafkaProducer<String, String>> producerWith = password -> gatewayRig.producer(
                "bootstrap.servers=localhost:" + port,
                "security.protocol=SASL_SSL",
                "sasl.mechanism=PLAIN",
                "ssl.truststore.type=PEM",
                "ssl.truststore.location=" + folder.resolve("cert.pem"),
                "sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username=ana password=\""
                        + password + "\";");

        try (var _ = gatewayRig
                        .tally(
                                "gateway --common-topics * --advertise localhost --users users --certificate cert.pem --key key.pem --port "
                                        + port)
                        .awaitOutput("ready");
                var ana = producerWith.apply("her secret");
                var impostor = producerWith.apply("a guess");
                var plain = new RawKafkaClient(port)) {
            ana.send(new ProducerRecord<>(topic, "released")).get();
            assertThatThrownBy(() ->
                            ana.send(new ProducerRecord<>(closed, "forbidden")).get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() ->
                            impostor.send(new ProducerRecord<>(topic, "forged")).get())
                    .hasRootCauseInstanceOf(SaslAuthenticationException.class);
            assertThatThrownBy(() ->
                            plain.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "in the clear")))
                    .isInstanceOfAny(IOException.class, RuntimeException.class);
        }

        assertThat(gatewayRig.log(topic))
                .map(message -> message.publisherApp() + " " + message.text())
                .containsExactly("customs-desk released");
    }

    @Test
    void fuzzedRequestsNeverBringItDown() throws IOException {
        String topic = gatewayRig.topic(2);
        var random = new Random(8);
        List<byte[]> seeds = KafkaRequestSamples.ofEveryKind(topic);
        for (int i = 0; i < 5000; i++) {
            try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
                rawKafkaClient.send(
                        i % 4 == 0
                                ? damagedBatch(topic, random)
                                : mutate(seeds.get(random.nextInt(seeds.size())).clone(), 0, random));
                rawKafkaClient.linger();
            }
        }

        String after = gatewayRig.topic(1);
        gatewayRig.produce(after, 0, 10);
        assertThat(gatewayRig.kcat("-C -e -t " + after).finish().succeeded().lines())
                .isEqualTo(GatewayRig.messages(0, 10));
        assertThat(gatewayRig.gatewayLog()).doesNotContain("OutOfMemoryError", "unexpectedly");
    }

    @Test
    void aBatchThatUnpacksToTooMuchIsRefused() throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            assertThat(rawKafkaClient.produce(
                            gatewayRig.topic(1),
                            RawKafkaClient.records(Compression.zstd().build(), 1, 0, 0, "0".repeat(40 << 20))))
                    .isEqualTo("MESSAGE_TOO_LARGE");
        }
    }

    /** Under a right checksum, so that the codecs and the record parser get to see it. */
    private static byte[] damagedBatch(String topic, Random random) {
        Compression codec = Compression.of(
                        List.of("none", "gzip", "snappy", "lz4", "zstd").get(random.nextInt(5)))
                .build();
        ByteBuffer whole = RawKafkaClient.records(codec, random.nextInt(3), 0, 0, "one", "two two two two two")
                .buffer();
        int checked = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
        byte[] bytes = mutate(Utils.toArray(whole), checked, random);
        var crc = new CRC32C();
        crc.update(bytes, checked, bytes.length - checked);
        ByteBuffer batch = ByteBuffer.wrap(bytes).putInt(DefaultRecordBatch.CRC_OFFSET, (int) crc.getValue());
        return RawKafkaClient.encode(RawKafkaClient.batchOf(topic, MemoryRecords.readableRecords(batch)), (short) 9);
    }

    private static byte[] mutate(byte[] bytes, int from, Random random) {
        for (int blows = random.nextInt(4); blows > 0; blows--) {
            int at = random.nextInt(from, bytes.length);
            int value = List.of(0, 1, 0x7f, 0x80, 0xff, random.nextInt(256)).get(random.nextInt(6));
            Arrays.fill(bytes, at, Math.min(bytes.length, at + 1 + random.nextInt(4)), (byte) value);
        }
        return bytes;
    }
}
