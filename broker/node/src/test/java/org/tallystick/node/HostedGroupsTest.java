package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.doctor.Doctor;
import org.tallystick.node.doctor.Finding;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;
import org.tallystick.storage.journal.FolderStamp;

/** Member 0 hosts three groups from one configuration file, and each of the others from three files. */
@Tag("slow")
class HostedGroupsTest {
    private static final int GROUPS = 3;
    private static final LaunchOptions SMALL = LaunchOptions.standard()
            .withJvmOptions(List.of("-Xms128m", "-Xmn64m", "-Xmx768m", "-XX:TieredStopAtLevel=1"));

    private final Address http = FreePorts.next();

    @TempDir
    Path folder;

    private ExchangeFolder files;

    @BeforeEach
    void found() throws IOException {
        files = Founding.onLoopback(folder, 4, GROUPS);
        Path keys = Files.createDirectory(files.memberFolder(0).resolve("keys"));
        for (int group = 0; group < GROUPS; group++) {
            Files.copy(files.keyFile(0, group), GroupFiles.keyFile(keys, group));
            FirstStart.permitInPlace(GroupFiles.keyFile(keys, group));
        }
        list("[0, 1, 2]");
    }

    @Test
    void groupsStopAndStartWhileTheirNeighboursKeepTheirConnections() throws Exception {
        try (var exchange = exchange()) {
            startAll(exchange);
            LocalNode node = exchange.node(0);
            var app = new TestApp(files);
            try (RawLink ofNeighbour = app.connect(0)) {
                list("[0, 2]");
                await(() -> node.log().contains("Group 1 has stopped"));
                assertThat(exchange.status(files.nodeNumber(0, 1), false)).isEmpty();
                assertThat(get("/ready?group=1").body()).contains("does not host it");
                await(() -> get("/ready").statusCode() == 200);

                Address peers = files.roster().group(1).node(0).peerAddress();
                try (var _ = new ServerSocket(peers.port(), 1, InetAddress.getByName(peers.host()))) {
                    list("[0, 1, 2]");
                    await(() -> node.log().contains("Group 1 is not running. Cannot listen for peers"));
                    assertThat(get("/ready").body()).contains("Group 1: It is not running");
                    assertThat(get("/health").statusCode()).isEqualTo(200);
                }
                list("[0, 1, 2");
                await(() -> node.log().contains("This node goes on with the groups [0, 1, 2]"));
                list("[0, 1, 2]");
                exchange.awaitCurrent(files.nodeNumber(0, 1));

                ofNeighbour.send(new ToNode.StatusQuery(7, false));
                assertThat(ofNeighbour.await(ToClient.Status.class).id()).isEqualTo(7);
            }
            assertThat(exchange.node(1).log())
                    .containsOnlyOnce("Lost the connection to customs")
                    .contains("Lost the connection to customs in group 1");
            assertThat(node.log()).contains("[group 2] This node is current");

            await(() -> get("/ready").statusCode() == 200);
            String metrics = get("/metrics").body();
            assertThat(metrics).contains("group=\"0\"", "group=\"1\"", "group=\"2\"");
            assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE")))
                    .doesNotHaveDuplicates();
            assertThat(metrics.lines().filter(line -> line.startsWith("process_cpu_seconds")))
                    .hasSize(1);

            var findings = Doctor.examine(files.configFile(0), null);
            assertThat(findings)
                    .filteredOn(finding -> finding.subject().equals("clock"))
                    .isNotEmpty()
                    .noneMatch(finding -> finding.text().startsWith("Group"));
            assertThat(findings)
                    .filteredOn(finding -> finding.text().contains("\"peerListen\""))
                    .allMatch(finding -> finding.advice().isEmpty())
                    .map(finding -> finding.text().split(":", -1)[0])
                    .containsExactly("Group 0", "Group 1", "Group 2");

            assertThat(node.stop()).hasValue(143);
            assertThat(node.log()).contains("Stopped cleanly.");
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void aListedGroupThatDoesNotRunIsNeverPassedOverAndStartsOnceItsPortIsFree() throws Exception {
        list("[0, 1]");
        try (var exchange = exchange()) {
            LocalNode node = exchange.node(0);
            Address peers = files.roster().group(1).node(0).peerAddress();
            try (var _ = new ServerSocket(peers.port(), 1, InetAddress.getByName(peers.host()))) {
                node.start();
                await(() -> node.log().contains("Group 1 is not running. Cannot listen for peers"));
            }
            await(() -> node.log().contains("listens for peers on " + peers));

            list("[0, 1, 2]");
            await(() -> node.log().contains("Restart it to host them all"));
            await(() -> get("/metrics")
                    .body()
                    .lines()
                    .anyMatch(line -> line.matches("tallystick_groups_not_running.* 1.0")));

            assertThat(get("/ready?group=2").body()).contains("Restart it to host them all");
            assertThat(Doctor.examine(files.configFile(0), null))
                    .filteredOn(finding -> finding.text().startsWith("Group 2: It is running without this group"))
                    .singleElement()
                    .matches(finding -> finding.verdict() == Finding.Verdict.PROBLEM);
        }
    }

    @Test
    void aNewcomerIsRefusedIfItWouldLeaveOutAGroupThatItHasKeysFor() throws IOException {
        Path keys = files.memberFolder(0).resolve("keys");
        Files.writeString(files.configFile(0), """
                { "roster": "../roster.json", "exchange": "%s", "member": "railway", "keys": "keys", "data": "data",
                  "joining": true }""".formatted(files.roster().exchange()));
        assertThat(Preflight.check(List.of(files.configFile(0)))).contains("railway (joining), group 2");

        Files.copy(GroupFiles.keyFile(keys, 0), GroupFiles.keyFile(keys, GROUPS));

        assertThatThrownBy(() -> Preflight.check(List.of(files.configFile(0))))
                .hasMessageContainingAll("added groups [3]", "\"charters\"");

        Path file = files.configFile(0);
        Files.writeString(file, Files.readString(file).replace("railway", "customs"));
        assertThatThrownBy(() -> Preflight.check(List.of(file)))
                .as("also if it first starts once it has its seat")
                .hasMessageContaining("added groups [3]");
    }

    @Test
    void theGroupsDivideTheNodesBudgets() {
        List<NodeConfig> groups = NodeConfig.readAll(List.of(files.configFile(0)));

        assertThat(groups).extracting(NodeConfig::maxClients).containsExactly(300, 300, 300);
        assertThat(groups).extracting(NodeConfig::diskMibPerSecond).containsExactly(200, 200, 200);
        assertThat(groups.get(2).dataFolder()).isEqualTo(files.dataFolder(0).resolve("group-2"));
    }

    @Test
    void aConfigurationThatMixesTheTwoLayoutsIsRefused() throws IOException {
        list("[0, 1], \"group\": 0");
        assertThatThrownBy(() -> NodeConfig.groupsIn(files.configFile(0))).hasMessageContaining("cannot stand beside");
        list("[1, 1]");
        assertThatThrownBy(() -> NodeConfig.groupsIn(files.configFile(0))).hasMessageContaining("different whole");
        list("[0, 3]");
        assertThatThrownBy(() -> NodeConfig.read(files.configFile(0), 0)).hasMessageContaining("from 0 to 2");
        list("[0, 1]");
        Files.createFile(Files.createDirectories(files.dataFolder(0)).resolve(FolderStamp.FILE));
        assertThatThrownBy(() -> NodeConfig.read(files.configFile(0), 0)).hasMessageContaining("a single group");
    }

    @Test
    void twoMembersNeverShareANode() {
        List<Path> ofTwo = List.of(files.configFile(1, 0), files.configFile(2, 1));

        assertThatThrownBy(() -> Preflight.check(ofTwo)).hasMessageContaining("Two members never share a node");
    }

    /** Member 0's node is started from its first file alone. */
    private LocalExchange exchange() {
        return new LocalExchange(
                files,
                SMALL,
                IntStream.range(0, files.nodeCount())
                        .filter(number -> files.memberOf(number) != 0)
                        .boxed()
                        .toList());
    }

    private void startAll(LocalExchange exchange) {
        IntStream.range(0, files.size()).forEach(member -> exchange.node(member).start());
        IntStream.range(0, files.nodeCount()).forEach(exchange::awaitCurrent);
    }

    private void list(String groups) throws IOException {
        Files.writeString(files.configFile(0), """
                { "roster": "../roster.json", "exchange": "%s", "member": "customs", "keys": "keys", "data": "data",
                  "httpListen": "%s", "maxClients": 900, "groups": %s }""".formatted(files.roster().exchange(), http, groups));
    }

    private HttpResponse<String> get(String path) {
        try (var client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://" + http + path)).build(),
                    HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline).as("the time to wait").isNegative();
            LockSupport.parkNanos(100_000_000);
        }
    }
}
