package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.acceptance.client.NarrowLink;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.gateway.wire.Users;
import org.tallystick.ledger.codec.ByteWriter;

/** Which apps a gateway takes on, and what it lets them create. */
@SuppressWarnings("NullAway.Init")
class AppsOfAGatewayTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;
    private final int port = GatewayRig.freePort();

    @BeforeAll
    static void start() {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void anAppThatCanReadSecretsGetsAPlainTopicOnlyIfItSaysSo() throws Exception {
        try (var admin = Admin.create(rig.settings())) {
            create(admin, "earlier", Map.of());
            rig.announceKey();
            create(admin, "secrets", Map.of("tallystick.encrypted", "true"));

            create(admin, "changelog", Map.of());
            assertThat(rig.client.topic("changelog").join().isEncrypted()).isTrue();
            assertThat(rig.client.topic("earlier").join().isEncrypted()).isFalse();
            assertThatThrownBy(() -> create(admin, "shared", Map.of("tallystick.readers", "*")))
                    .hasCauseInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("--encrypted");
            assertThatThrownBy(() -> create(admin, "earlier", Map.of())).hasCauseInstanceOf(TopicExistsException.class);
            create(admin, "plain", Map.of("tallystick.encrypted", "false"));
            assertThat(rig.client.topic("plain").join().isEncrypted()).isFalse();
        }
    }

    @Test
    void mirrorMakerDoesNotCopyALimitThatCountsCompressedBytes() throws Exception {
        try (var admin =
                Admin.create(rig.settings("client.id=old->exchange|MirrorSourceConnector|replication-target-admin"))) {
            assertThatThrownBy(() -> create(admin, "copy", Map.of("retention.bytes", "8388608")))
                    .hasCauseInstanceOf(InvalidConfigurationException.class);

            create(admin, "copy", Map.of("retention.bytes", "-1"));
        }
    }

    private static void create(Admin admin, String name, Map<String, String> settings) throws Exception {
        admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(settings)))
                .all()
                .get();
    }

    @Test
    void anAppsSecondKeyIsTurnedAwayUntilNoUserHasTheFirst() throws Exception {
        var users = new Users(folder.resolve("users"));
        users.set("old", "secret", Files.move(rig.newProfile(0, "desk"), folder.resolve("old.profile")));
        users.set("new", "secret", rig.newProfile(0, "desk"));
        try (var gateway = rig.startGatewayWithPasswords(port)) {
            logIn("old");

            assertThatThrownBy(() -> logIn("new")).isInstanceOf(IOException.class);
            gateway.awaitOutput("under other keys");

            assertThat(users.remove("old")).isTrue();
            logIn("new");
        }
    }

    private void logIn(String user) throws Exception {
        try (var client = rig.connectOverTls(port, "127.0.0.1")) {
            client.beginHandshake();
            client.sendPassword(user, "secret");
            client.receive();
        }
    }

    @Test
    void aStandbyAtWhichNobodyHasLoggedInTakesOverFromAHolderThatIsCutOff() throws Exception {
        rig.addUser("ana");
        int holderPort = GatewayRig.freePort();
        String cluster = "--cluster 127.0.0.1:" + holderPort + ",localhost:" + port;
        try (var line = new NarrowLink(1 << 30)) {
            try (var _ = rig.startGateway(holderPort, behind(line, folder.resolve("ana.profile")), cluster)
                            .awaitOutput("This gateway serves");
                    var standby = rig.startGatewayWithPasswords(port, cluster).awaitOutput("serves an app")) {
                line.cut();

                assertThat(standby.awaitOutput("This gateway serves").errorOutput())
                        .contains("/ana now");
            }
        }
    }

    @Test
    void aProducerFromBeforeTheUpgradeIsDoubtedIfItsAppHasGotNewKeys() throws IOException {
        // Format level 1: no pages, one run that is still needed, and five empty notes.
        var handover = new ByteWriter().u32(0).u32(1).bytes(new byte[1]).i64(Long.MAX_VALUE);
        IntStream.range(0, 5).forEach(_ -> handover.bytes(new byte[0]));
        try (var old = TallyClient.connect(rig.newProfile(1, "upgraded"), ClientOptions.DEFAULT)) {
            old.createTopic("upgraded", 1).join();
            old.register("gateway")
                    .write(new ByteWriter()
                            .i64(0)
                            .i64(1)
                            .string("127.0.0.1:" + port)
                            .bytes(handover.toArray())
                            .bool(false)
                            .toArray())
                    .join();
        }

        try (var _ = rig.startGateway(port, rig.newProfile(1, "upgraded")).awaitOutput("ready:");
                var client = new RawKafkaClient(port)) {
            assertThat(client.produce("upgraded", RawKafkaClient.records(Compression.NONE, 7, 0, 0, "a retry")))
                    .isEqualTo("UNKNOWN_SERVER_ERROR");
        }
    }

    /** kafka-python reports that as an error, and any later failure as an empty list of topics. */
    @Test
    void aGatewayThatHasNeverReachedAMemberLetsNoClientIn() throws Exception {
        atAStrandedGateway(() -> {});
    }

    @Test
    @Tag("slow")
    void kafkaPythonReportsSuchAGatewayAndShowsNoEmptyList() throws Exception {
        List<String> command = List.of(
                rig.fetch("python-clients", ""),
                "-c",
                "import kafka; print(kafka.KafkaConsumer(bootstrap_servers='127.0.0.1:" + port + "').topics())");

        atAStrandedGateway(() -> {
            try (var python = TallyProcess.start(folder, Map.of(), command)) {
                assertThat(python.finish().toString()).contains("NoBrokersAvailable");
            }
        });
    }

    @Test
    @Tag("slow")
    void kafkajsGoesOnToItsNextAddress() throws Exception {
        String topic = rig.topic(1);

        atAStrandedGateway(() -> {
            try (var kafkajs = rig.kafkajs("topics.js", "127.0.0.1:" + port, "127.0.0.1:" + rig.port)) {
                assertThat(kafkajs.finish().succeeded().lines()).contains(topic);
            }
        });
    }

    private void atAStrandedGateway(Runnable onceHandshakesFail) throws Exception {
        try (var line = new NarrowLink(1 << 30)) {
            ClientProfile far = line.behind(ClientProfile.read(rig.newProfile(0, rig.name("stranded"))));
            line.cut();
            try (var _ = new Gateway(GatewayOptions.onLoopback(port, far))) {
                assertThatThrownBy(() -> {
                            for (int tries = 0; tries < 40; tries++) {
                                try (var client = new RawKafkaClient(port)) {
                                    client.introduceAs("kafka-python");
                                }
                                Thread.sleep(250);
                            }
                        })
                        .isInstanceOf(IOException.class);
                onceHandshakesFail.run();
            }
        }
    }

    private static Path behind(NarrowLink line, Path profile) throws IOException {
        ClientProfile far = line.behind(ClientProfile.read(profile));
        RosterFile.write(folder.resolve("far.json"), far.roster());
        far.write(folder.resolve("far.profile"), folder.resolve("far.json"));
        return folder.resolve("far.profile");
    }
}
