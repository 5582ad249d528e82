package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.acl.AclOperation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.SecretTopics;
import org.tallystick.gateway.wire.Users;
import org.tallystick.ledger.log.Retention;

/** A gateway with users follows its files while it runs, and takes a password in both of Kafka's ways. */
@SuppressWarnings("NullAway.Init")
class GatewayLoginTest {
    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;
    private static TallyProcess gateway;
    private static int port;

    @BeforeAll
    static void start() throws IOException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
        gatewayRig.addUser("ana");
        port = GatewayRig.freePort();
        gateway = gatewayRig.startGatewayWithPasswords(port);
    }

    @AfterAll
    static void stop() {
        gateway.close();
        gatewayRig.close();
    }

    @Test
    void aUserWhoIsRemovedOrGetsANewPasswordIsDisconnectedAndNoOtherIs() throws Exception {
        var users = new Users(folder.resolve("users"));
        Path app = folder.resolve("ana.profile");
        users.set("leaver", "secret", app);
        users.set("leaked", "secret", app);
        try (var ana = logIn("ana");
                var leaver = logIn("leaver");
                var leaked = logIn("leaked")) {
            int broker = leaver.askForBrokerId();

            users.remove("leaver");
            users.set("leaked", "another secret", app);

            assertThatThrownBy(leaver::receive).isInstanceOf(EOFException.class);
            assertThatThrownBy(leaked::receive).isInstanceOf(EOFException.class);
            assertThat(ana.askForBrokerId()).isEqualTo(broker);
        }
    }

    /** OUT-308. */
    @Test
    void aUserWhoseProfileGetsANewCredentialIsDisconnectedSoThatItGoesOnUnderThat() throws Exception {
        Path app = Files.move(gatewayRig.newProfile(0, "renewed"), folder.resolve("in-use.profile"));
        new Users(folder.resolve("users")).set("renewed", "secret", app);
        try (var ana = logIn("ana");
                var renewed = logIn("renewed")) {
            int broker = renewed.askForBrokerId();

            Files.move(gatewayRig.newProfile(0, "renewed"), app, StandardCopyOption.ATOMIC_MOVE);

            assertThatThrownBy(renewed::receive).isInstanceOf(EOFException.class);
            assertThat(ana.askForBrokerId()).isEqualTo(broker);
            try (var again = logIn("renewed")) {
                assertThat(again.askForBrokerId()).isEqualTo(broker);
            }
        }
    }

    /** GW-2402. */
    @Test
    void aUserIsNotServedUnderAnotherProfileOfItsKeysThatKeepsFewerSecrets() throws Exception {
        var users = new Users(folder.resolve("users"));
        Path first = gatewayRig.newProfile(0, "careful");
        ClientProfile lax = ClientProfile.read(first);
        Path strict = folder.resolve("strict.profile");
        var secret = new SecretTopics("payments", lax.roster().memberName(0));
        new ClientProfile(
                        lax.roster(),
                        lax.keys(),
                        lax.credential(),
                        lax.home(),
                        lax.keyring().expecting(List.of(secret)))
                .write(strict, gatewayRig.exchange.folder().rosterFile());
        users.set("lax", "secret", first);
        users.set("strict", "secret", strict);
        logIn("lax").close();

        assertThatThrownBy(() -> logIn("strict").close()).isInstanceOf(IOException.class);

        users.remove("lax");
        logIn("strict").close();
        gateway.awaitOutput("careful under a profile that no user has any more");
    }

    /** GW-2401 and GW-2403. */
    @Test
    void anAppWhoseLastUserIsRemovedIsLeftToAnotherGateway() throws Exception {
        var users = new Users(folder.resolve("users"));
        Path app = gatewayRig.newProfile(0, "moving");
        users.set("moving", "secret", app);
        logIn("moving").close();

        users.remove("moving");

        gateway.awaitOutput("moving under a profile that no user has any more");
        try (var own = gatewayRig.startGateway(GatewayRig.freePort(), app)) {
            own.awaitOutput("ready:");
        }
    }

    @Test
    void nobodyStaysConnectedWhileTheUsersCannotBeRead() throws Exception {
        Path users = folder.resolve("users");
        Path copy = Files.copy(users, folder.resolve("users.copy"));
        Path unreadable = Files.createSymbolicLink(folder.resolve("unreadable"), folder);
        try (var ana = logIn("ana")) {
            Files.move(unreadable, users, StandardCopyOption.ATOMIC_MOVE);

            assertThatThrownBy(ana::receive).isInstanceOf(EOFException.class);
            gateway.awaitOutput("users can be read");
        } finally {
            Files.move(copy, users, StandardCopyOption.ATOMIC_MOVE);
        }
        logIn("ana").close();
    }

    @Test
    void aRenewedCertificateIsShownOnceItsKeyIsThereToo() throws Exception {
        gatewayRig.makeCertificate("new-cert.pem", "new-key.pem");
        try (var earlier = logIn("ana")) {
            Files.move(folder.resolve("new-key.pem"), folder.resolve("key.pem"), StandardCopyOption.ATOMIC_MOVE);
            gateway.awaitOutput("does not belong to the certificate");
            logIn("ana").close();

            Files.move(folder.resolve("new-cert.pem"), folder.resolve("cert.pem"), StandardCopyOption.ATOMIC_MOVE);
            gateway.awaitOutput("the renewed certificate");

            try (var later = logIn("ana")) {
                assertThat(later.askForBrokerId()).isEqualTo(earlier.askForBrokerId());
            }
        }
    }

    /** aiokafka and older versions of kafka-python do so. */
    @Test
    void afterVersionZeroOfTheHandshakeThePasswordComesBare() throws Exception {
        try (var right = connect();
                var wrong = connect()) {
            right.beginHandshake((short) 0);
            right.send("\0ana\0secret".getBytes(StandardCharsets.UTF_8));
            wrong.beginHandshake((short) 0);
            wrong.send("\0ana\0a guess".getBytes(StandardCharsets.UTF_8));

            assertThat(right.receive().remaining()).isZero();
            assertThat(right.askForBrokerId()).isZero();
            assertThatThrownBy(wrong::receive).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void aClientThatAsksIsToldWhatItsAppMayDo() throws Exception {
        String topic = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        try (var admin = Admin.create(gatewayRig.settings(gatewayRig.loginAs("ana", port)))) {
            var described =
                    admin.describeTopics(List.of(topic), new DescribeTopicsOptions().includeAuthorizedOperations(true));

            assertThat(described.allTopicNames().get().values())
                    .flatMap(TopicDescription::authorizedOperations)
                    .containsExactlyInAnyOrder(
                            AclOperation.WRITE, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
        }
    }

    /** kafka-python stops for good if its connection is reset before it has begun with TLS. */
    @Test
    void aKilledGatewayResetsNoConnectionThatHasYetToSendAByte() throws Exception {
        int doomedPort = GatewayRig.freePort();
        try (var silent = new Socket()) {
            try (var _ = gatewayRig.startGatewayWithPasswords(doomedPort)) {
                silent.connect(new InetSocketAddress("127.0.0.1", doomedPort));
            }
            silent.setSoTimeout(500);

            assertThatThrownBy(silent.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        }
    }

    private static RawKafkaClient connect() throws Exception {
        return gatewayRig.connectOverTls(port, "127.0.0.1");
    }

    private static RawKafkaClient logIn(String user) throws Exception {
        RawKafkaClient client = connect();
        client.beginHandshake();
        client.sendPassword(user, "secret");
        client.receive();
        return client;
    }
}
