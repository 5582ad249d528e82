package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.crypto.tink.subtle.AesGcmJce;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.ChangeSeat;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.node.local.ExchangeFolder;

/** Encrypted topics through the commands and the gateway, on seven processes. The last tests replace authority keys. */
@SuppressWarnings("NullAway.Init")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
@Timeout(600)
class EncryptedTopicsTest {
    private static final String SECRET = "DE89370400440532013000";
    private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE);

    @TempDir
    static Path folder;

    private static GatewayRig rig;
    private static ExchangeFolder files;

    @BeforeAll
    static void start() throws Exception {
        rig = new GatewayRig(folder);
        files = rig.exchange.folder();
        for (int member : List.of(0, 1, 4, 5)) {
            as(member, "keys announce").succeeded();
        }
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    @Order(1)
    void readersReadItACourtSeesOneMessageAndNoDiskHasIt() throws IOException {
        String owner = " --profile " + rig.newProfile(4, "payments");
        tally("topic create first-bank.payments --encrypted --readers first-bank,north-port" + owner)
                .succeeded();
        rig.tally("publish first-bank.payments" + owner)
                .type(SECRET + "\n")
                .finish()
                .succeeded();
        tally("keys app").succeeded();
        as(1, "credential issue ledger --public-key app.pub").succeeded();
        tally("credential accept ledger.credential --keys app.key --roster " + files.rosterFile())
                .succeeded();
        String read = "subscribe first-bank.payments --from-beginning --max 1 --profile ";

        assertThat(tally(read + "ledger.profile").succeeded().lines()).containsExactly(SECRET);
        as(1, "credential issue blind --no-member-secret").succeeded();
        tally(read + "blind.profile").failedSaying("lacks a pass", "--skip-unreadable");

        tally("receipt first-bank.payments --offset 0 --out sealed" + owner).succeeded();
        tally("open sealed --out opened --profile ledger.profile").succeeded();
        assertThat(tally("verify sealed --roster " + files.rosterFile())
                        .succeeded()
                        .out())
                .contains("encrypted")
                .doesNotContain(SECRET);
        assertThat(tally("verify opened --roster " + files.rosterFile())
                        .succeeded()
                        .out())
                .contains(SECRET);

        as(4, "topic readers first-bank.payments first-bank,second-bank").succeeded();
        assertThat(tally(read + rig.newProfile(5, "auditor")).succeeded().lines())
                .containsExactly(SECRET);
        tally(read + "ledger.profile").failedSaying("Only first-bank can grant that");
        as(5, "propose access first-bank.payments --readers *").failedSaying("tally topic readers");

        rig.tally("publish " + rig.topic(1) + owner)
                .type("in the clear\n")
                .finish()
                .succeeded();
        assertThat(disksWith("in the clear")).isGreaterThanOrEqualTo(5);
        assertThat(disksWith(SECRET)).isZero();
    }

    @Test
    @Order(1)
    void aProfileRefusesAPlainTopicThatItKnowsAsSecret() {
        as(0, "credential issue careful --secret-topic orders-*").succeeded();
        as(0, "credential issue wrong --secret-topic payments=nobody").failedSaying("names no member");

        rig.tally("publish " + rig.topic(1) + " --profile careful.profile")
                .type(SECRET + "\n")
                .finish()
                .failedSaying("is not encrypted");
        assertThat(disksWith(SECRET)).isZero();
    }

    @Test
    @Order(2)
    void aGatewayEncryptsWhatItsAppsCreate() throws Exception {
        int port = GatewayRig.freePort();
        String servers = "bootstrap.servers=127.0.0.1:" + port;
        var partition = new org.apache.kafka.common.TopicPartition("ledger", 0);
        try (var _ = rig.startGateway(port, rig.newProfile(0, "sealing"), "--encrypted")
                        .awaitOutput("ready:");
                Admin admin = Admin.create(rig.settings(servers));
                var producer = rig.producer(servers);
                var consumer = rig.consumer("auto.offset.reset=earliest")) {
            admin.createTopics(List.of(new NewTopic("ledger", 1, (short) 1)))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("ledger", "key " + SECRET, SECRET))
                    .get();
            producer.send(new ProducerRecord<>("ledger", "next")).get();
            consumer.assign(List.of(partition));

            assertThat(GatewayRig.poll(consumer, 2))
                    .map(record -> record.key() + "=" + record.value())
                    .containsExactly("key " + SECRET + "=" + SECRET, "null=next");
            try (TallyClient rival = TallyClient.connect(files.issue(5, "squatter"), OPTIONS)) {
                rival.createTopic("squatted", 1, Access.OPEN).join();
            }
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("squatted", SECRET))
                            .get())
                    .hasMessageContaining("TopicAuthorizationException");
            assertThat(disksWith(SECRET)).isZero();
        }
    }

    @Test
    @Order(2)
    void anAppThatAsksForEncryptionIsNotToldThatAPlainOrASquattersTopicExists() throws Exception {
        rig.client.createTopic("own-but-plain", 1).join();
        rig.client.createTopic(new CreateTopic("own-and-sealed", 1).encrypted()).join();
        try (TallyClient rival = TallyClient.connect(files.issue(5, "early-bird"), OPTIONS)) {
            AppSet both = AppSet.of("customs", "second-bank");
            rival.createTopic("rivals-plain", 1, Access.OPEN).join();
            rival.createTopic(new CreateTopic("rivals-sealed", 1)
                            .with(new Access(both, both))
                            .encrypted())
                    .join();
        }
        try (Admin admin = Admin.create(rig.settings())) {
            for (String name : List.of("own-and-sealed", "own-but-plain", "rivals-plain", "rivals-sealed")) {
                NewTopic secret = new NewTopic(name, 1, (short) 1).configs(Map.of("tallystick.encrypted", "true"));
                assertThatThrownBy(
                                () -> admin.createTopics(List.of(secret)).all().get())
                        .as(name)
                        .hasMessageContaining(
                                name.equals("own-and-sealed") ? "TopicExistsException" : "PolicyViolationException");
            }
        }
    }

    @Test
    @Order(3)
    void aKafkaConsumerWithoutTheKeyGetsAnErrorForEachRecordAndCanSeekPastIt() {
        as(0, "credential issue keyless --no-member-secret").succeeded();
        int port = GatewayRig.freePort();
        var partition = new org.apache.kafka.common.TopicPartition("ledger", 0);
        try (var _ = rig.startGateway(port, folder.resolve("keyless.profile")).awaitOutput("ready:");
                var consumer = rig.consumer("bootstrap.servers=127.0.0.1:" + port)) {
            consumer.assign(List.of(partition));
            for (int offset = 0; offset < 2; offset++) {
                consumer.seek(partition, offset);
                assertThatThrownBy(() -> GatewayRig.poll(consumer, 1))
                        .hasMessageContaining("corrupt message when fetching offset " + offset);
            }
        }
    }

    @Test
    @Order(3)
    void theNextGatewayKnowsARetryThatIsStampedAnewAndSealedUnderANewKey() throws IOException {
        String topic = "customs.retried";
        rig.client.createTopic(new CreateTopic(topic, 3).encrypted()).join();
        long stampMillis = System.currentTimeMillis();
        assertThat(produceAsKafkajs(topic, 2, stampMillis)).isEqualTo("0");

        as(0, "topic readers " + topic + " customs,first-bank").succeeded();
        rig.killAndRestartGateway();

        assertThat(produceAsKafkajs(topic, 1, System.currentTimeMillis())).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(produceAsKafkajs(topic, 2, System.currentTimeMillis())).isEqualTo("0");
        assertThat(rig.log(topic)).map(Message::text).containsExactly(SECRET);
        // The mark that held the retry back is a hash of the record, so it is stored encrypted.
        byte[] marks = rig.client.briefRegister("gateway").latest().join().value();
        assertThatCode(() -> new AesGcmJce(rig.client.secretFor("gateway-marks")).decrypt(marks, new byte[0]))
                .doesNotThrowAnyException();
    }

    @Test
    @Order(3)
    void theNextGatewayKnowsARetryAfterARevocation() throws IOException {
        String topic = "customs.stepped";
        rig.client.createTopic(new CreateTopic(topic, 1).encrypted()).join();
        long stampMillis = System.currentTimeMillis();
        assertThat(produceAsKafkajs(topic, 0, stampMillis)).isEqualTo("0");

        as(0, "credential revoke stolen").succeeded();
        rig.killAndRestartGateway();

        assertThat(produceAsKafkajs(topic, 0, stampMillis)).isEqualTo("0");
        assertThat(rig.log(topic)).map(Message::text).containsExactly(SECRET);
    }

    private static String produceAsKafkajs(String topic, int partition, long stampMillis) throws IOException {
        try (var client = new RawKafkaClient(rig.port)) {
            client.sendBatch(
                    topic,
                    partition,
                    MemoryRecords.withIdempotentRecords(
                            Compression.NONE,
                            4711,
                            (short) 0,
                            0,
                            new SimpleRecord(stampMillis, SECRET.getBytes(StandardCharsets.UTF_8))));
            return client.receiveOutcome();
        }
    }

    @Test
    @Order(4)
    void aQuorumThatReplacesAReadersAuthorityKeyReadsNothing() {
        String topic = createAtFirstBank("first-bank.reader", "north-port");
        try (TallyClient impostor = takeOver(1);
                TallyClient owner = TallyClient.connect(files.issue(4, Courier.NAME), OPTIONS);
                TallyClient reader = TallyClient.connect(files.issue(1, "new-app"), OPTIONS)) {
            assertThatThrownBy(owner.governance().setReaders(topic, AppSet.of("north-port"))::join)
                    .hasMessageContaining("a quorum could have made it");
            publish(owner, topic);

            assertThatThrownBy(() -> GatewayRig.log(impostor, topic)).hasMessageContaining("cannot be opened");
            assertThat(GatewayRig.log(reader, topic)).map(Message::text).containsExactly(SECRET);
        }
    }

    @Test
    @Order(5)
    void aMemberThatChangesItsOwnAuthorityKeyLeavesItsOldSecretBehind() {
        String topic = createAtFirstBank("first-bank.renewed", "customs");
        try (TallyClient renewed = replaceAuthority(5, files.authority(5));
                TallyClient owner = TallyClient.connect(files.issue(4, Courier.NAME), OPTIONS);
                TallyClient stolen = TallyClient.connect(files.issue(5, "stolen"), OPTIONS)) {
            owner.governance().setReaders(topic, AppSet.of("second-bank")).join();
            publish(owner, topic);

            assertThat(GatewayRig.log(renewed, topic)).map(Message::text).containsExactly(SECRET);
            assertThatThrownBy(() -> GatewayRig.log(stolen, topic)).hasMessageContaining("cannot be opened");
        }
    }

    @Test
    @Order(6)
    void aQuorumThatReplacesTheOwnersAuthorityKeyGetsNoMessageSealedForIt() {
        String topic = createAtFirstBank("first-bank.owner", "customs");
        try (TallyClient honest = TallyClient.connect(files.issue(4, "early"), OPTIONS)) {
            publish(honest, topic);
        }
        try (TallyClient impostor = takeOver(4);
                TallyClient honest = TallyClient.connect(files.issue(4, "late"), OPTIONS)) {
            assertThatThrownBy(() -> GatewayRig.log(impostor, topic)).hasMessageContaining("cannot be opened");
            assertThatThrownBy(impostor.governance().setReaders(topic, AppSet.of("customs"))::join)
                    .hasMessageContaining("earlier secret");
            impostor.createTopic(new CreateTopic("first-bank.bait", 1)
                            .with(new Access(AppSet.EVERYONE, AppSet.of("customs")))
                            .encrypted())
                    .join();

            assertThatThrownBy(() -> publish(honest, "first-bank.bait")).hasMessageContaining("does not trust");
            assertThatThrownBy(() -> publish(rig.client, "first-bank.bait")).hasMessageContaining("does not trust");
        }
    }

    private static String createAtFirstBank(String name, String reader) {
        try (TallyClient owner = TallyClient.connect(files.issue(4, "creator"), OPTIONS)) {
            owner.createTopic(new CreateTopic(name, 1)
                            .with(new Access(AppSet.of("first-bank"), AppSet.of("first-bank", reader)))
                            .encrypted())
                    .join();
        }
        return name;
    }

    private static void publish(TallyClient client, String topic) {
        client.newPublisher(PublisherOptions.DEFAULT)
                .send(OutgoingMessage.ofText(topic, SECRET))
                .join();
    }

    private static final Map<Integer, SigningKey> REPLACED = new HashMap<>();

    private static TallyClient takeOver(int member) {
        return replaceAuthority(member);
    }

    /** Five others vote a new authority key in, whose holder announces its encryption key. Returns that holder's courier. */
    private static TallyClient replaceAuthority(int member, SigningKey... earlier) {
        Governance governance = rig.client.governance();
        Roster roster = governance.read(Catalog::roster).join().value();
        SigningKey key = SigningKey.generate(new SecureRandom());
        String name = roster.memberName(member);
        List<SigningKey> voters = IntStream.range(0, 7)
                .filter(other -> other != member)
                .limit(5)
                .mapToObj(other -> REPLACED.getOrDefault(other, files.authority(other)))
                .toList();
        Decision decision = governance
                .propose(
                        voters.getFirst(),
                        "",
                        new ChangeSeat(new SeatChange(
                                roster.epoch() + 1, member, new Member(name, key.verifyingKey()), true, List.of())))
                .join();
        for (SigningKey voter : voters.subList(1, 5)) {
            decision = governance.vote(voter, decision.motion().digest(), true).join();
        }
        Roster next =
                governance.enact(Enactment.of(decision, rig.client.roster())).join();
        REPLACED.put(member, key);
        governance
                .announce(MemberSecret.announcement(
                        next.exchange(),
                        name,
                        Stream.concat(Stream.of(key), Stream.of(earlier)).toList()))
                .join();
        ClientProfile courier = ClientProfile.issue(next, member, key, Courier.NAME);
        return TallyClient.connect(
                courier.withKeyring(courier.keyring().trusting(Set.of(new Member(name, key.verifyingKey())))), OPTIONS);
    }

    private static long disksWith(String text) {
        return IntStream.range(0, 7)
                .filter(member -> TallyProcess.start(
                                        folder,
                                        Map.of(),
                                        List.of(
                                                "grep",
                                                "-rqF",
                                                text,
                                                files.dataFolder(member).toString()))
                                .finish()
                                .exitCode()
                        == 0)
                .count();
    }

    private static TallyProcess.Result tally(String arguments) {
        return rig.tally(arguments).finish();
    }

    private static TallyProcess.Result as(int member, String arguments) {
        return tally(arguments + " --authority " + files.authorityFile(member) + " --roster " + files.rosterFile());
    }
}
