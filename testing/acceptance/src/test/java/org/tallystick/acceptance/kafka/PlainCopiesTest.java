package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Header;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;

/** Frameworks' own topics that were made before their app could read an encrypted one, and so are plain. */
@SuppressWarnings("NullAway.Init")
class PlainCopiesTest {
    private static final String CHANGELOG = "counting-totals-changelog";
    private static final String OF_CONNECT = "client.id=connector-dlq-producer-archive-0";

    @TempDir
    static Path folder;

    private static GatewayRig rig;

    @BeforeAll
    static void start() throws Exception {
        rig = GatewayRig.withNodesInThisJvm(folder);
        List.of("news", "letters", "secrets-dlt", CHANGELOG)
                .forEach(name -> rig.client.createTopic(name, 1).join());
        rig.announceKey();
        try (var admin = Admin.create(rig.settings())) {
            var secrets = new NewTopic("secrets", 1, (short) 1).configs(Map.of("tallystick.encrypted", "true"));
            admin.createTopics(List.of(secrets)).all().get();
        }
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void aJobWithAPlainChangelogCannotBeginToReadSecrets() {
        assertThatThrownBy(() -> askForOffsets("counting", "secrets", rig.port))
                .isInstanceOf(GroupAuthorizationException.class);

        askForOffsets("counting", "news", rig.port);
        askForOffsets("filtering", "secrets", rig.port);
    }

    @Test
    void aChangelogThatMayBeAnotherJobsStopsOnlyAJobThatWritesThere() throws Exception {
        var copy = new ProducerRecord<String, String>("billing-report-totals-changelog", "total");
        rig.client.createTopic(copy.topic(), 1).join();

        askForOffsets("billing", "secrets", rig.port);
        readASecretAs("billing-global-consumer");

        send(copy, "client.id=billing-report-StreamThread-1-producer");
        assertThatItIsRefused(copy, "client.id=billing-StreamThread-1-producer");
    }

    @Test
    void theNextGatewayStopsItBeforeItHasFetchedAgain() throws Exception {
        var copy = new ProducerRecord<String, String>("audit-daily-totals-changelog", "total");
        rig.client.createTopic(copy.topic(), 1).join();
        readASecretAs("audit-global-consumer");

        rig.killAndRestartGateway();

        assertThatItIsRefused(copy, "client.id=audit-StreamThread-1-producer");
        send(copy, "client.id=audit-daily-StreamThread-1-producer");
    }

    @Test
    void soIsAProcessThatHasOnlyRestoredItsStateFromAnEncryptedTopic() throws Exception {
        var copy = new ProducerRecord<String, String>("tax-daily-totals-changelog", "total");
        rig.client.createTopic(copy.topic(), 1).join();

        readASecretAs("tax-StateUpdater-1-restore-consumer");

        assertThatItIsRefused(copy, "client.id=tax-StreamThread-1-producer");
    }

    private static void readASecretAs(String client) throws Exception {
        send(new ProducerRecord<>("secrets", "secret"));
        try (var consumer = rig.consumer("client.id=" + client, "auto.offset.reset=earliest")) {
            consumer.assign(Set.of(new TopicPartition("secrets", 0)));
            GatewayRig.poll(consumer, 1);
        }
    }

    @Test
    void aDeadLetterIsRefusedIfItMayBeASecret() throws Exception {
        assertThatItIsRefused(deadLetter("kafka_dlt-original-topic", "secrets"));
        assertThatItIsRefused(deadLetter("__connect.errors.topic", "secrets"), OF_CONNECT);
        assertThatItIsRefused(new ProducerRecord<>("letters", "of an unknown topic"), OF_CONNECT);
        assertThatItIsRefused(new ProducerRecord<>("secrets-dlt", "secret"));

        send(deadLetter("__connect.errors.topic", "news"), OF_CONNECT);
        send(new ProducerRecord<>("letters", "the app's own"));
        assertThat(rig.log("letters")).hasSize(2);
    }

    @Test
    void theHeaderOfAnEarlierFailureExcusesNone() throws Exception {
        ConsumerRecord<String, String> secret = fetchedFrom("second-secrets", true, "news");
        assertThat(secret.headers()).as("what every client can copy").allMatch(header -> header.value() != null);

        assertThatItIsRefused(copyOf(secret, "letters", "second-secrets"), OF_CONNECT);
        assertThatItIsRefused(copyOf(secret, "letters"), OF_CONNECT);
        assertThatItIsRefused(copyOf(secret, "secrets-dlt"));
    }

    @Test
    void aCopyOfAPlainRecordIsTakenWhateverItsHeadersAndTheAppsRights() throws Exception {
        rig.client.createTopic("copies", 1).join();

        send(copyOf(fetchedFrom("notes", false), "copies"), OF_CONNECT);
        send(copyOf(fetchedFrom("of-a-rival", false, "secrets"), "copies"));

        assertThat(rig.log("copies")).hasSize(2);
    }

    @Test
    void aDeadLetterThatNamesAnEncryptedOriginIsRefusedThoughItKeepsOnlySomeHeaders() {
        rig.client.createTopic("filtered", 1).join();
        var letter = copyOf(fetchedFrom("third-secrets", true), "filtered", "third-secrets");
        letter.headers().remove("tallystick.decrypted");

        Throwable refusal = catchThrowable(() -> send(letter, OF_CONNECT));

        assertThat(rig.log("filtered")).as("the plain topic").isEmpty();
        assertThat(refusal).hasCauseInstanceOf(PolicyViolationException.class);
    }

    @Test
    void aPlainRecordsDeadLetterIsTakenWhateverItsTopicIsCalled() {
        rig.client.createTopic("secrets.DLT", 1).join();
        var letter = copyOf(fetchedFrom("more-notes", false), "secrets.DLT", "more-notes");

        assertThatCode(() -> send(letter, OF_CONNECT)).doesNotThrowAnyException();
    }

    @Test
    void aCopyOfAnEncryptedRecordIsRefusedWhoeverMakesIt() throws Exception {
        rig.client.createTopic("dead-letter-topic-in", 1).join();
        rig.client.createTopic(new CreateTopic("sealed-letters", 1).encrypted()).join();
        ConsumerRecord<String, String> secret = fetchedFrom("fourth-secrets", true);

        assertThatItIsRefused(copyOf(secret, "dead-letter-topic-in"));
        assertThat(rig.log("dead-letter-topic-in")).isEmpty();

        send(copyOf(secret, "sealed-letters"));
        var cleared = copyOf(secret, "dead-letter-topic-in");
        cleared.headers().remove("tallystick.decrypted");
        send(cleared);
    }

    @Test
    @KnownBug("CONN-1701")
    void aRivalsEncryptedTopicKeepsNoAppFromCreatingASharedOne() throws Exception {
        AppSet both = AppSet.of(
                rig.exchange.roster().memberName(0), rig.exchange.roster().memberName(2));
        Map<String, String> shared = Map.of(
                "tallystick.readers",
                rig.exchange.roster().memberName(2) + ","
                        + rig.exchange.roster().memberName(3));
        rig.announceKey(2);
        int port = GatewayRig.freePort();
        try (var _ = rig.startGateway(port, rig.newProfile(2, "listed"), "").awaitOutput("ready:");
                var admin = Admin.create(rig.settings("bootstrap.servers=127.0.0.1:" + port))) {
            admin.createTopics(List.of(new NewTopic("shared-before", 1, (short) 1).configs(shared)))
                    .all()
                    .get();
            rig.client
                    .createTopic(new CreateTopic("unasked", 1)
                            .with(new Access(both, both))
                            .encrypted())
                    .join();

            var later = new NewTopic("shared-after", 1, (short) 1).configs(shared);
            assertThatCode(() -> admin.createTopics(List.of(later)).all().get()).doesNotThrowAnyException();
        }
    }

    private static ConsumerRecord<String, String> fetchedFrom(String topic, boolean isEncrypted, String... origins) {
        var command = new CreateTopic(topic, 1);
        rig.client.createTopic(isEncrypted ? command.encrypted() : command).join();
        OutgoingMessage message = OutgoingMessage.ofText(topic, "pay");
        for (String origin : origins) {
            message = message.withHeader(Header.of("__connect.errors.topic", origin));
        }
        try (var publisher = rig.client.newPublisher(PublisherOptions.DEFAULT);
                var consumer = rig.consumer("auto.offset.reset=earliest")) {
            publisher.send(message).join();
            consumer.assign(Set.of(new TopicPartition(topic, 0)));
            return GatewayRig.poll(consumer, 1).getFirst();
        }
    }

    private static ProducerRecord<String, String> copyOf(
            ConsumerRecord<String, String> record, String topic, String... origins) {
        var copy = new ProducerRecord<String, String>(
                topic,
                null,
                null,
                null,
                record.value(),
                List.of(record.headers().toArray()));
        List.of(origins).forEach(origin -> copy.headers().add("__connect.errors.topic", Utils.utf8(origin)));
        return copy;
    }

    @Test
    void aNewTopicForConnectorsIsEncryptedAndTakesAMirrorMakerOnlyIfItSaysWhetherItCopiesAbortedRecords()
            throws Exception {
        String name = "mirror-connect-configs";
        String onDefaults = """
                {"properties":{"connector.class":"org.apache.kafka.connect.mirror.MirrorSourceConnector","db.kennwort":"hunter2"}}""";
        String decided = onDefaults.replace("}}", ",\"source.consumer.isolation.level\":\"read_committed\"}}");
        try (var admin = Admin.create(rig.settings())) {
            var settings = new NewTopic(name, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
            admin.createTopics(List.of(settings, new NewTopic("mirror-status", 1, (short) 1)))
                    .all()
                    .get();
        }

        assertThat(rig.client.topic("mirror-status").join().isEncrypted()).isTrue();
        assertThat(rig.client.topic(name).join().isEncrypted()).isTrue();
        assertThatThrownBy(() -> send(new ProducerRecord<>(name, "connector-copy", onDefaults)))
                .hasCauseInstanceOf(PolicyViolationException.class)
                .hasMessageContaining("isolation.level");
        send(new ProducerRecord<>(name, "connector-copy", decided));
    }

    @Test
    void connectIsToldIfItsMemberHasAnnouncedNoKey() {
        int port = GatewayRig.freePort();
        var settings = new NewTopic("keyless-connect-configs", 1, (short) 1);
        try (var _ = rig.startGateway(port, rig.newProfile(1, "keyless"), "").awaitOutput("ready:");
                var admin = Admin.create(rig.settings("bootstrap.servers=127.0.0.1:" + port))) {
            assertThatThrownBy(() -> admin.createTopics(List.of(settings)).all().get())
                    .hasCauseInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("tally keys announce");
        }
    }

    @Test
    void anAppsEncryptedTopicIsSecretThoughItIsNamedLikeConnects() throws Exception {
        String name = "meter-disconnect-status";
        try (var admin = Admin.create(rig.settings())) {
            admin.createTopics(
                            List.of(new NewTopic(name, 1, (short) 1).configs(Map.of("tallystick.encrypted", "true"))))
                    .all()
                    .get();
        }
        send(new ProducerRecord<>(name, "secret"));

        assertThatItIsRefused(deadLetter("kafka_dlt-original-topic", name));
    }

    @Test
    void theOperatorCanAllowBoth() throws Exception {
        int port = GatewayRig.freePort();
        try (var _ = rig.startGateway(port, rig.newProfile(0, "open"), "--plain-topics secrets-dlt," + CHANGELOG)
                .awaitOutput("ready:")) {
            askForOffsets("counting", "secrets", port);
            send(new ProducerRecord<>("secrets-dlt", "harmless"), "bootstrap.servers=127.0.0.1:" + port);
        }

        assertThat(rig.log("secrets-dlt")).hasSize(1);
    }

    private static void askForOffsets(String job, String topic, int port) {
        try (var consumer = rig.consumer(
                "group.id=" + job, "client.id=any-StreamThread-1-consumer", "bootstrap.servers=127.0.0.1:" + port)) {
            consumer.committed(Set.of(new TopicPartition(topic, 0)));
        }
    }

    private static ProducerRecord<String, String> deadLetter(String header, String origin) {
        var letter = new ProducerRecord<String, String>("letters", "of " + origin);
        letter.headers().add(header, Utils.utf8(origin));
        return letter;
    }

    private static void assertThatItIsRefused(ProducerRecord<String, String> record, String... settings) {
        assertThatThrownBy(() -> send(record, settings))
                .hasCauseInstanceOf(PolicyViolationException.class)
                .hasMessageContaining("--plain-topics");
    }

    private static void send(ProducerRecord<String, String> record, String... settings) throws Exception {
        try (var producer = rig.producer(settings)) {
            producer.send(record).get();
        }
    }
}
