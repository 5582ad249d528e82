package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.Publisher;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** P9 on real processes: what one member or app uses up is its own, and time or a vote gives it back. */
@Tag("slow")
class RoomForEveryoneTest {
    private static final int BANK = 2;
    private static final int MAX_CLIENTS = 64;
    private static final PublisherOptions IMPATIENT =
            PublisherOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(5));

    @TempDir
    Path folder;

    /** @param areFilledByOthers if so, another program takes half of the room that the nodes had kept, and more */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withAllSevenDisksFullTheMembersVoteToMakeRoomAndPublishingResumes(boolean areFilledByOthers)
            throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder, 7);
        long reserve = SmallDisks.STORE.reserveBytes();
        try (var _ = new SmallDisks(files);
                var exchange = new LocalExchange(files, SmallDisks.launch())) {
            exchange.startAll();
            try (TallyClient app = connect(files, BANK, "app")) {
                Wait.on(app.createTopic("bulk", 7, Access.OPEN));
                Wait.on(app.createTopic("releases", 1, Access.OPEN));
                Publisher flood = app.newPublisher(IMPATIENT);
                for (int i = 0;
                        succeeds(flood.send(
                                OutgoingMessage.of("bulk", new byte[50_000]).withPartition(i % 7)));
                        i++) {
                    assertThat(i).as("messages before the disks are full").isLessThan(2_000);
                }
                flood.abort();
                for (int member = 0; member < 7; member++) {
                    // A node that leads none of the last messages' partitions may be a little short of full.
                    long wanted = areFilledByOthers ? reserve * 3 / 4 : reserve * 7 / 4;
                    long excess = Math.max(0, SmallDisks.freeBytes(files.dataFolder(member)) - wanted);
                    Files.write(files.dataFolder(member).resolve("ballast"), new byte[(int) excess]);
                    exchange.await(member, "full", status -> status.counters().getOrDefault("disk.refusing", 0L) == 1);
                }
                Wait.pass(Duration.ofSeconds(1));
                Publisher desk = app.newPublisher(
                        PublisherOptions.DEFAULT.withInstance(1).withDeliveryTimeout(null));
                CompletableFuture<Receipt> waiting = desk.send(OutgoingMessage.ofText("releases", "release"));
                Wait.pass(Duration.ofSeconds(2));
                assertThat(waiting).isNotDone();

                enact(
                        files,
                        areFilledByOthers ? new DeleteTopic("bulk") : new SetRetention("bulk", Retention.SHORTEST));

                Wait.on(waiting);
                Wait.until(
                        "every disk has room again",
                        () -> IntStream.range(0, 7)
                                .allMatch(member -> SmallDisks.freeBytes(files.dataFolder(member)) > 3 * reserve));
            }
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    @Test
    void aMemberThatHasUsedItsSharesIsToldHowTheyComeBackAndARestartForgivesNothing() throws IOException {
        try (var exchange = LocalExchange.start(folder, 4);
                TallyClient flooder = connect(exchange.folder(), BANK, "flooder");
                TallyClient other = connect(exchange.folder(), 0, "other")) {
            ExchangeFolder files = exchange.folder();
            String bank = files.roster().memberName(BANK);
            Wait.on(other.createTopic("releases", 1, Access.OPEN));
            enact(
                    files,
                    new SetLimit(Limit.RETAINED_BYTES, bank, Limits.MIB),
                    new SetLimit(Limit.GOVERNANCE_BYTES, bank, 4 * Limits.KIB));
            Publisher flood = flooder.newPublisher(IMPATIENT);
            Wait.on(flood.send(OutgoingMessage.of("releases", new byte[Limits.MIB])));
            for (int topics = 0; succeeds(flooder.createTopic("topic-" + topics, 1, Access.OPEN)); topics++) {
                assertThat(topics)
                        .as("commands of over 200 bytes in a quarter of 4 KiB")
                        .isLessThan(5);
            }
            exchange.nodes().forEach(node -> node.stop());
            exchange.startAll();

            ClientException overLog = Wait.onFailure(flooder.createTopic("one-more", 1, Access.OPEN));
            assertThat(overLog.failure()).isEqualTo(Failure.OVER_QUOTA);
            assertThat(overLog).hasMessageContainingAll("has room for this by 20", "governance-bytes");
            assertThat(Wait.onFailure(flood.send(OutgoingMessage.ofText("releases", "more"))))
                    .hasMessageContainingAll("retained-bytes", "expire");
            flood.abort();
            Wait.on(other.newPublisher(PublisherOptions.DEFAULT).send(OutgoingMessage.ofText("releases", "unharmed")));
            assertThat(metrics(files))
                    .containsPattern("tallystick_shares_disk_used_bytes\\{.*peer=\"" + bank + "\"} 10(49|50)[0-9]{3}")
                    .containsPattern("tallystick_shares_governance_apps_limit_bytes\\{.*peer=\"" + bank + "\"} 4096");

            enact(
                    files,
                    new SetLimit(Limit.RETAINED_BYTES, bank, 2L * Limits.MIB),
                    new SetLimit(Limit.GOVERNANCE_BYTES, bank, Limits.MIB));
            Wait.on(flooder.createTopic("one-more", 1, Access.OPEN));
            Wait.on(flooder.newPublisher(PublisherOptions.DEFAULT).send(OutgoingMessage.ofText("releases", "more")));
        }
    }

    @Test
    void stolenAppsCannotLockOutTheirAuthorityAndRevokingThemFreesTheirConnections() throws IOException {
        try (var exchange = withFewConnections();
                var thief = new Transport("thief", 1)) {
            exchange.startAll();
            ExchangeFolder files = exchange.folder();
            var held = new AtomicInteger();
            ClientProfile first = files.issue(BANK, "stolen");
            hoard(thief, first, held);
            assertThat(held)
                    .as("a quarter at its own node, and 8 at the others")
                    .hasValue(MAX_CLIENTS / 4 + 3 * 8);
            try (TallyClient honest = connect(files, BANK, "payments")) {
                Wait.on(honest.createTopic("payments", 1, Access.OPEN));
            }
            IntStream.range(0, 4).forEach(_ -> hoard(thief, files.issue(BANK, "stolen"), held));
            assertThat(held).as("all of the member's").hasValue(MAX_CLIENTS + 3 * MAX_CLIENTS / 2);

            enact(files, new Revoke(files.roster().memberName(BANK), "stolen", null));

            for (int node = 0; node < 4; node++) {
                exchange.await(
                        node,
                        "rid of them",
                        status -> status.counters().getOrDefault("shares.connections.used." + BANK, -1L) == 0);
            }
            Wait.until("the nodes have closed the revoked apps' connections", () -> held.get() == 0);
            try (TallyClient revoked = TallyClient.connect(first, ClientOptions.DEFAULT)) {
                assertThat(Wait.onFailure(revoked.createTopic("loot", 1, Access.OPEN))
                                .failure())
                        .isEqualTo(Failure.REVOKED);
            }
            hoard(thief, first, held);
            try (TallyClient honest = connect(files, BANK, "payments")) {
                Wait.on(honest.createTopic("more-payments", 1, Access.OPEN));
            }
            Wait.until("the nodes have closed the new ones too", () -> held.get() == 0);
        }
    }

    @Test
    void socketsThatNeverAuthenticateCloseNeitherPortOfANode() throws IOException {
        var silent = new ArrayList<Socket>();
        try (var exchange = withFewConnections()) {
            exchange.node(BANK).start();
            exchange.await(BANK, "reachable", _ -> true);
            NodeEntry target = exchange.roster().group(0).node(BANK);
            Runnable flood = () -> {
                for (Address port : List.of(target.peerAddress(), target.clientAddress())) {
                    IntStream.range(0, 600).forEach(_ -> silent.add(open(port)));
                    // The silent ones time out in the end, so what follows would succeed even if newcomers were turned
                    // away.
                    assertThat(staysOpen(silent.getLast()))
                            .as("the newest caller at " + port)
                            .isTrue();
                }
            };
            flood.run();

            exchange.startAll();
            flood.run();

            try (TallyClient app = TallyClient.connect(
                    exchange.folder().issue(BANK, "app"), ClientOptions.DEFAULT.withOnlyMember(BANK))) {
                Wait.on(app.createTopic("releases", 1, Access.OPEN));
            }
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    private static boolean staysOpen(Socket socket) {
        try {
            socket.setSoTimeout(1_000);
            return socket.getInputStream().read() >= 0;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    private static Socket open(Address port) {
        try {
            return new Socket(port.host(), port.port());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private LocalExchange withFewConnections() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder, 4);
        for (int member = 0; member < files.size(); member++) {
            Path config = files.configFile(member);
            Files.writeString(
                    config, Files.readString(config).replaceFirst("\\{", "{\"maxClients\": " + MAX_CLIENTS + ","));
        }
        return new LocalExchange(files, LaunchOptions.standard());
    }

    /** Opens connections to each node until it refuses, and counts them for as long as they are open. */
    private static void hoard(Transport thief, ClientProfile app, AtomicInteger held) {
        for (int node = 0; node < 4; node++) {
            for (boolean isOpen = true; isOpen; ) {
                var opened = new CompletableFuture<Boolean>();
                thief.connect(
                        thief.nextLoop(),
                        LocalIdentity.of(app),
                        new RemoteIdentity.Node(0, node),
                        LinkLimits.CLIENT,
                        new ConnectionHandler() {
                            @Override
                            public void onFrame(Connection from, ByteBuffer payload) {
                                if (!opened.isDone()) {
                                    held.incrementAndGet();
                                    opened.complete(true);
                                }
                            }

                            @Override
                            public void onClose(Connection closed, TransportException cause) {
                                if (!opened.complete(false)) {
                                    held.decrementAndGet();
                                }
                            }
                        });
                isOpen = Wait.on(opened);
            }
        }
    }

    private static String metrics(ExchangeFolder files) throws IOException {
        var url = URI.create("http://" + NodeConfig.read(files.configFile(0)).httpListen() + "/metrics")
                .toURL();
        try (var in = url.openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static boolean succeeds(CompletableFuture<?> future) {
        return Wait.on(future.handle((_, error) -> error == null));
    }

    private static TallyClient connect(ExchangeFolder files, int member, String app) {
        return TallyClient.connect(files.issue(member, app), ClientOptions.DEFAULT);
    }

    /** The bank proposes, and the others approve in turn, each through a courier of its own. */
    private static void enact(ExchangeFolder files, Change... changes) {
        Decision decision;
        try (TallyClient courier = connect(files, BANK, Courier.NAME)) {
            decision = Wait.on(courier.governance().propose(files.authority(BANK), "", changes));
        }
        for (int turn = 1; decision.state() == Decision.State.OPEN; turn++) {
            int member = (BANK + turn) % files.size();
            try (TallyClient courier = connect(files, member, Courier.NAME)) {
                decision = Wait.on(courier.governance()
                        .vote(files.authority(member), decision.motion().digest(), true));
            }
        }
        assertThat(decision.state()).isEqualTo(Decision.State.ENACTED);
    }
}
