package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.RemoteIdentity;

/** P9: two members of seven do their worst in all six groups of one node, and get no more than they would in one. */
@Tag("slow")
class LiarsInEveryGroupTest {
    private static final int GROUPS = 6;
    private static final List<Integer> LIARS = List.of(5, 6);
    private static final int MAX_CLIENTS = 240;

    /** A sixteenth of it holds four of the largest frames. */
    private static final String HEAP = "-Xmx256m";

    private final Queue<AutoCloseable> opened = new ConcurrentLinkedQueue<>();

    @TempDir
    Path folder;

    private ExchangeFolder files;
    private LocalExchange exchange;

    @BeforeEach
    void startOneNode() throws IOException {
        files = Founding.onLoopback(folder, 7, GROUPS);
        Path keys = Files.createDirectory(files.memberFolder(0).resolve("keys"));
        for (int group = 0; group < GROUPS; group++) {
            FirstStart.permitInPlace(Files.copy(files.keyFile(0, group), GroupFiles.keyFile(keys, group)));
        }
        Files.writeString(files.configFile(0), """
                { "roster": "../roster.json", "exchange": "%s", "member": "customs", "keys": "keys", "data": "data",
                  "httpListen": "off", "maxClients": %d }""".formatted(files.roster().exchange(), MAX_CLIENTS));
        exchange = new LocalExchange(
                files,
                LaunchOptions.standard()
                        .withJvmOptions(List.of("-Xms64m", "-Xmn32m", HEAP, "-XX:TieredStopAtLevel=1")));
        exchange.node(0).start();
        for (int group = 0; group < GROUPS; group++) {
            int number = files.nodeNumber(0, group);
            exchange.await(
                    0, "able to answer", _ -> exchange.status(number, false).isPresent());
        }
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
        List<String> exits = exchange.unexpectedExits();
        exchange.killAll();
        exchange.close();
        assertThat(exits).isEmpty();
    }

    @Test
    void theirUnfinishedFramesHaveOneBudgetForAllGroups() throws IOException {
        var large = new byte[ToNode.MAX_FRAME_BYTES];
        var links = new ArrayList<RawLink>();
        for (int liar : LIARS) {
            var app = new TestApp(files, liar);
            for (int group = 0; group < GROUPS; group++) {
                // Alone, three would fit any one group's budget.
                for (int i = 0; i < 3; i++) {
                    links.add(connect(app, group, stallingBefore(large.length - Limits.KIB, clientAddress(group))));
                }
            }
        }
        assertThat(links).allMatch(RawLink::isOpen);
        links.forEach(link -> link.trySend(out -> out.raw(large)));

        exchange.await(0, "short of room for them", _ -> exchange.node(0).log().contains("too many large frames"));
        assertAnHonestAppIsAnsweredInEveryGroup();
    }

    @Test
    void togetherTheyGetHalfOfTheNodesConnections() {
        long held = LIARS.stream()
                .flatMap(liar -> IntStream.range(0, GROUPS)
                        .boxed()
                        .flatMap(group -> IntStream.range(0, 12)
                                .mapToObj(i ->
                                        connect(new TestApp(files, liar, "app-" + i), group, clientAddress(group)))))
                .filter(RawLink::isOpen)
                .count();

        assertThat(held).isEqualTo(MAX_CLIENTS / 2);
        assertAnHonestAppIsAnsweredInEveryGroup();
    }

    private void assertAnHonestAppIsAnsweredInEveryGroup() {
        var honest = new TestApp(files, 1);
        for (int group = 0; group < GROUPS; group++) {
            RawLink link = connect(honest, group, clientAddress(group));
            link.send(new ToNode.StatusQuery(group, false));
            assertThat(link.await(ToClient.Status.class).id()).isEqualTo(group);
        }
    }

    private Address clientAddress(int group) {
        return files.roster().group(group).node(0).clientAddress();
    }

    private RawLink connect(TestApp app, int group, Address through) {
        return keep(new RawLink(app.identity(), new RemoteIdentity.Node(group, 0), through, 0));
    }

    /** A way to the node for one connection, which passes on only so many of its caller's bytes. */
    private Address stallingBefore(int bytes, Address node) throws IOException {
        ServerSocket door = keep(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        Thread.startVirtualThread(() -> {
            try (Socket caller = keep(door.accept());
                    var callee = keep(new Socket(node.host(), node.port()))) {
                Thread.startVirtualThread(() -> pass(caller, callee, bytes));
                pass(callee, caller, Integer.MAX_VALUE);
            } catch (IOException closed) {
                // The test is over.
            }
        });
        return new Address("127.0.0.1", door.getLocalPort());
    }

    /** What comes after the limit is swallowed. */
    private static void pass(Socket from, Socket to, int limit) {
        try {
            InputStream in = from.getInputStream();
            var buffer = new byte[64 * Limits.KIB];
            for (int read, left = limit; (read = in.read(buffer)) >= 0; left -= Math.min(read, left)) {
                to.getOutputStream().write(buffer, 0, Math.min(read, left));
            }
        } catch (IOException closed) {
            // One end has hung up, which the other learns when its socket closes.
        }
    }

    private <T extends AutoCloseable> T keep(T part) {
        opened.add(part);
        return part;
    }
}
