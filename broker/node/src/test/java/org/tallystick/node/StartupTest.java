package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.KeyFile;
import org.tallystick.config.MemberFile;
import org.tallystick.config.RosterFile;
import org.tallystick.config.RosterSignature;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.recovery.NodeRecovery;

/** What an operator sees when a node cannot start, and what becomes of nodes whose parent dies. */
class StartupTest {
    private final LocalExchange exchange;
    private final ExchangeFolder files;

    StartupTest(@TempDir Path folder) {
        files = Founding.onLoopback(folder, 4);
        exchange = new LocalExchange(files, LaunchOptions.standard());
    }

    @AfterEach
    void stop() {
        exchange.close();
    }

    @Test
    void aBadSettingEndsTheProcessWithItsNameAndNoTrace() throws IOException {
        configure("\"maxClients\": -1");

        assertThat(failureToStart(NodeMain.EXIT_MISCONFIGURED))
                .contains("node.json", "\"maxClients\" must be a whole number");
        assertThat(files.dataFolder(0)).doesNotExist();
    }

    @Test
    void aNodeThatHasReportedForARecoveryStartsFromNoFolderThatHasNot(@TempDir Path reports) throws IOException {
        var recovery = new NodeRecovery(NodeConfig.read(files.configFile(0)), reports, _ -> {});
        recovery.report(1);
        exchange.node(0).wipe();

        assertThat(failureToStart(NodeMain.EXIT_MISCONFIGURED))
                .contains("reported for recovery 1 from another data folder");

        recovery.report(1);
        exchange.node(0).start();
        exchange.await(0, "reachable", _ -> true);
    }

    @Test
    void aMistypedSettingIsNotIgnored() throws IOException {
        configure("\"threads\": {\"client\": 2}");
        assertThatThrownBy(() -> NodeConfig.read(files.configFile(0)))
                .hasMessageContaining("\"threads.client\" is not a setting");
    }

    @Test
    void anotherMembersKeyIsCaught() {
        KeyFile.write(files.keyFile(0), KeyFile.read(files.keyFile(1)));
        assertThatThrownBy(() -> NodeConfig.read(files.configFile(0)))
                .hasMessageContaining("not the one the roster lists for customs");
    }

    @Test
    void aRosterMadeUpAroundTheNodesKeysIsRefusedThoughAllItsMembersSigned() throws IOException {
        var authorities = new ArrayList<SigningKey>();
        var madeUp = new ArrayList<MemberFile>();
        for (int member = 0; member < files.size(); member++) {
            authorities.add(SigningKey.generate(new SecureRandom()));
            madeUp.add(new MemberFile(
                    new Member(
                            files.roster().memberName(member),
                            authorities.getLast().verifyingKey()),
                    List.of(files.roster().group(0).node(member))));
        }
        Roster roster = MemberFile.assemble(files.roster().name(), MemberFile.USUAL_DISK_GIB, madeUp);
        var signatures = new ArrayList<RosterSignature>();
        for (int member = 0; member < files.size(); member++) {
            signatures.add(RosterSignature.sign(roster, madeUp.get(member), authorities.get(member)));
        }
        new RosterFile(roster, signatures).write(files.rosterFile());

        assertThat(failureToStart(NodeMain.EXIT_MISCONFIGURED)).contains("is not the fingerprint of the roster");
    }

    @Test
    void aKeyFileThatOthersCanReadIsRefused() throws IOException {
        Files.setPosixFilePermissions(files.keyFile(0), PosixFilePermissions.fromString("rw-r-----"));
        assertThatThrownBy(() -> NodeConfig.read(files.configFile(0))).hasMessageContaining("chmod 600");
    }

    @Test
    void theCheckFindsADataFolderThatCannotBeMadeAndAnAddressThatIsNotThisMachines() throws IOException {
        assertThat(Preflight.check(NodeConfig.read(files.configFile(0)))).contains("customs", "will be made");
        assertThat(files.dataFolder(0)).doesNotExist();

        Files.createFile(files.dataFolder(0));
        assertThatThrownBy(() -> Preflight.check(NodeConfig.read(files.configFile(0))))
                .hasMessageContaining("is not a folder");
        configure("\"peerListen\": \"192.0.2.1:7100\"");
        assertThatThrownBy(() -> Preflight.check(NodeConfig.read(files.configFile(0))))
                .hasMessageContaining("cannot listen on 192.0.2.1:7100");
    }

    @Test
    void everySettingIsDocumented() throws IOException {
        configure("\"unknown\": 1");
        String error =
                catchThrowable(() -> NodeConfig.read(files.configFile(0))).toString();
        String[] settings = error.replaceAll(".*The settings are |\\.$", "").split(", ", -1);

        assertThat(settings).contains("roster", "handOverSeconds");
        assertThat(Files.readString(Path.of("../../docs/reference/node.md")))
                .contains(Stream.of(settings).map(name -> "`" + name + "`").toList());
    }

    @Test
    void aPortInUseIsNamed() throws IOException {
        int port = files.roster().group(0).node(0).clientAddress().port();
        try (var squatter = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(failureToStart(NodeMain.EXIT_MISCONFIGURED))
                    .contains("Cannot listen for clients on 127.0.0.1:" + squatter.getLocalPort(), "in use");
        }
    }

    @Test
    void clientsBeyondTheLimitAreRefusedAndTheRestServed() throws IOException {
        configure("\"maxClients\": 3");
        exchange.node(0).start();
        exchange.await(0, "reachable", _ -> true);
        var app = new TestApp(files);
        var served = new ArrayList<RawLink>();
        // The status query's connection may still be closing, so an attempt can be refused early.
        for (int attempt = 0; attempt < 1000 && served.size() < 3; attempt++) {
            RawLink link = app.connect(0);
            if (link.trySend(new ToNode.Ping(1))) {
                served.add(link);
            }
        }

        assertThat(app.connect(0).awaitClose()).hasMessageContaining("limit of 3 connections");
        assertThat(served).hasSize(3).allSatisfy(link -> link.await(ToClient.Pong.class));
    }

    @Test
    void anotherMembersAppsCannotTakeEveryConnection() throws IOException {
        configure("\"maxClients\": 8");
        exchange.node(0).start();
        exchange.await(0, "reachable", _ -> true);
        var hog = new TestApp(files, 1);

        List<RawLink> held = Stream.generate(() -> hog.connect(0))
                .limit(12)
                .filter(link -> link.trySend(new ToNode.Ping(1)))
                .toList();

        assertThat(held).hasSize(4);
        for (int issuer : List.of(0, 2)) {
            RawLink honest = new TestApp(files, issuer).connect(0);
            honest.send(new ToNode.Ping(1));
            honest.await(ToClient.Pong.class);
        }
    }

    @Test
    void theStandbysOfAllOtherMembersLeaveRoomForTheNodesOwnApps() throws IOException {
        configure("\"maxClients\": 8");
        exchange.node(0).start();
        exchange.await(0, "reachable", _ -> true);

        List<RawLink> held = Stream.of(1, 2, 3)
                .map(issuer -> new TestApp(files, issuer))
                .flatMap(guest -> Stream.generate(() -> guest.connect(0)).limit(4))
                .filter(link -> link.trySend(new ToNode.Ping(1)))
                .toList();

        assertThat(held).hasSize(6);
        RawLink own = new TestApp(files, 0).connect(0);
        own.send(new ToNode.Ping(1));
        own.await(ToClient.Pong.class);
    }

    @Test
    void aPausedNodeDiesWithAParentThatIsKilled() throws Exception {
        Process parent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName(),
                        files.path().toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        int port = files.roster().group(0).node(0).clientAddress().port();
        try {
            assertThat(parent.inputReader().readLine()).isEqualTo("paused");
            assertThat(isFree(port)).isFalse();
        } finally {
            parent.destroyForcibly().waitFor();
        }

        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (!isFree(port)) {
            assertThat(deadline - System.nanoTime())
                    .as("time left for the orphan to die")
                    .isPositive();
            Thread.sleep(20);
        }
    }

    /** Starts one node, pauses it, and waits to be killed. */
    static final class Parent {
        private Parent() {}

        public static void main(String[] args) throws IOException {
            try (var exchange = new LocalExchange(ExchangeFolder.open(Path.of(args[0])), LaunchOptions.standard())) {
                exchange.node(0).start();
                exchange.await(0, "reachable", _ -> true);
                exchange.node(0).pause();
                System.out.println("paused");
                System.in.readAllBytes();
            }
        }
    }

    private static boolean isFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException inUse) {
            return false;
        }
    }

    private String failureToStart(int exitCode) {
        exchange.node(0).start();
        assertThatThrownBy(() -> exchange.awaitCurrent(0)).hasMessageContaining("ended with code " + exitCode);
        return assertThat(exchange.node(0).log()).doesNotContain("\tat ").actual();
    }

    private void configure(String setting) throws IOException {
        Path file = files.configFile(0);
        Files.writeString(file, "{" + setting + "," + Files.readString(file).substring(1));
    }
}
