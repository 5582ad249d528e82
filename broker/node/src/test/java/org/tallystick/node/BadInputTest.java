package org.tallystick.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.KeyFile;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.transport.LaterRelease;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.TransportException.Reason;

/** Three honest nodes, and a test that holds the fourth member's key. After each attack the exchange must still work. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BadInputTest {
    private static final int TARGET = 0;
    private static final int LIAR = 3;

    private LocalExchange exchange;
    private int partition;

    @BeforeAll
    void start(@TempDir Path folder) throws InvalidProofException {
        exchange = LocalExchange.start(folder, 4);
        partition = new TestApp(exchange.folder()).createTopic(TARGET, "releases", 1);
        exchange.node(LIAR).kill();
    }

    @AfterEach
    void theExchangeStillWorks() throws InvalidProofException {
        var app = new TestApp(exchange.folder());
        app.publish(TARGET, app.slice(partition, 0, "still working"));
        assertThat(exchange.unexpectedExits()).isEmpty();
        assertThat(exchange.node(TARGET).log()).doesNotContain("ERROR", "a bug in this node");
    }

    @AfterAll
    void stop() {
        exchange.close();
    }

    @Test
    void randomBytesOnEitherPortEndTheConnection() throws IOException {
        long before = counter("clients.connections-refused") + counter("peers.connections-refused");
        byte[] noise = "\u0001no handshake starts like this".getBytes(StandardCharsets.UTF_8);
        for (Address address : List.of(target().clientAddress(), target().peerAddress())) {
            try (var socket = new Socket(address.host(), address.port())) {
                socket.setSoTimeout(60_000);
                socket.getOutputStream().write(noise);
                socket.getInputStream().readAllBytes();
            }
        }
        exchange.await(
                TARGET,
                "aware of both",
                status -> count(status, "clients.connections-refused") + count(status, "peers.connections-refused")
                        >= before + 2);
    }

    @Test
    void nothingIsLoggedOfAnAppThatCouldVerifyNoAcknowledgement() throws Exception {
        var old = new TestApp(exchange.folder());
        old.speakOnlyLevelFour();
        var app = new TestApp(exchange.folder());
        long before = app.publish(TARGET, app.slice(partition, 0, "before"));

        try (RawLink link = old.connect(TARGET)) {
            link.send(new ToNode.Publish(List.of(old.slice(partition, 0, "from an old library"))));
            link.awaitClose();
        }
        assertThat(app.publish(TARGET, app.slice(partition, 1, "after"))).isEqualTo(before + 1);
    }

    @Test
    void norIsSuchAnAppLetBeginToRead() throws Exception {
        var old = new TestApp(exchange.folder());
        old.speakOnlyLevelFour();

        try (RawLink link = old.connect(TARGET)) {
            link.send(new ToNode.StatusQuery(1, false));
            link.await(ToClient.Status.class);
            link.send(new ToNode.HeadProofQuery(2, partition));
            assertThat(link.awaitClose())
                    .as("the end of the frame that states the level")
                    .hasMessageContaining("ends");
        }
    }

    @Test
    void aMalformedTruncatedOrOversizedRequestDropsItsClient() {
        var app = new TestApp(exchange.folder());
        byte[] request = new ToNode.Publish(List.of(app.slice(partition, 0, "cut short"))).encode();
        long before = counter("clients.connections-dropped");
        for (byte[] frame : List.of(
                new byte[0],
                new byte[] {99},
                Arrays.copyOf(request, request.length - 1),
                new byte[ToNode.MAX_FRAME_BYTES + 1])) {
            try (RawLink link = app.connect(TARGET)) {
                link.send(out -> out.raw(frame));
                link.awaitClose();
            }
        }
        awaitCounter("clients.connections-dropped", before + 4);
    }

    @Test
    void aReplayedPublishGetsItsFirstOffsetAndAnotherAppCannotSendIt() throws InvalidProofException {
        var app = new TestApp(exchange.folder());
        Submission slice = app.slice(partition, 0, "once");
        long offset = app.publish(TARGET, slice);

        assertThat(app.publish(TARGET, slice)).isEqualTo(offset);
        assertThat(app.publish(1, slice)).isEqualTo(offset);
        try (RawLink thief = new TestApp(exchange.folder()).connect(TARGET);
                RawLink liar = asLiar(Lane.REQUESTS)) {
            liar.send(new Relay(List.of(slice)));
            thief.send(new ToNode.Publish(List.of(slice)));
            assertThat(thief.await(ToClient.Refused.class).reason()).isEqualTo(Refusal.NOT_AUTHENTIC);
            long next = app.publish(TARGET, app.slice(partition, 1, "next"));
            assertThat(app.read(TARGET, partition, (int) next + 1)).containsOnlyOnce("once");
        }
    }

    @Test
    void strangersAreToldWhyTheyAreRefused(@TempDir Path elsewhere) {
        LocalIdentity unknownKey = LocalIdentity.ofNode(exchange.roster(), 0, LIAR, SigningKey.generate(new Random(1)));
        LocalIdentity otherExchange =
                LocalIdentity.of(Founding.onLoopback(elsewhere, 4).issue(0, "stranger"));
        LocalIdentity app = new TestApp(exchange.folder()).identity();

        assertThat(refusal(unknownKey, target().peerAddress(), 0)).isEqualTo(Reason.UNKNOWN_KEY);
        assertThat(refusal(otherExchange, target().clientAddress(), 0)).isEqualTo(Reason.WRONG_EXCHANGE);
        assertThat(refusal(app, target().peerAddress(), 0)).isEqualTo(Reason.WRONG_PEER);
        assertThat(refusal(liar(), target().clientAddress(), 0)).isEqualTo(Reason.WRONG_PEER);
        assertThat(refusal(liar(), target().peerAddress(), 200)).isEqualTo(Reason.MALFORMED);
    }

    @Test
    void aPeersMalformedMisplacedAndForgedMessagesAreCounted() {
        long before = counter("peers.messages-rejected." + LIAR);
        try (RawLink liar = asLiar(Lane.VOTES)) {
            liar.send(out -> out.u8(99));
            liar.send(out -> out.raw(Arrays.copyOf(envelope(LIAR, liarsKey()).encode(), 20)));
            liar.send(new ViewQuery(partition));
            liar.send(envelope(1, liarsKey()));
            liar.send(envelope(LIAR, SigningKey.generate(new Random(1))));
            liar.send(out -> out.raw(new byte[Limits.MAX_FRAME_BYTES + 1]));
            awaitCounter("peers.messages-rejected." + LIAR, before + 6);
        }
        assertThat(counter("peers.messages-rejected")).isEqualTo(counter("peers.messages-rejected." + LIAR));
    }

    @Test
    void aBatchOfAnUnknownLevelIsHeldAgainstAPeerOnlyIfItRunsThisRelease() {
        // A proposal of one entry, in view 0, as far as the end of its batch's header.
        Encodable proposal =
                out -> out.u8(1).u32(1).i64(0).u16(0).u8(FormatLevel.LATEST + 1).raw(new byte[BatchHeader.BYTES - 3]);
        long before = counter("peers.messages-rejected." + LIAR);

        LocalIdentity later = LaterRelease.node(exchange.roster(), LIAR, liarsKey());
        try (var link = new RawLink(later, TARGET, target().peerAddress(), Lane.PROPOSALS.ordinal())) {
            link.send(proposal);
            exchange.await(
                    TARGET,
                    "aware of the later release",
                    _ -> exchange.node(TARGET).log().contains("which runs a later release"));
        }
        assertThat(counter("peers.messages-rejected." + LIAR)).isEqualTo(before);

        try (RawLink liar = asLiar(Lane.PROPOSALS)) {
            liar.send(proposal);
            awaitCounter("peers.messages-rejected." + LIAR, before + 1);
        }
    }

    /** It comes last, because the liar is ignored for a while afterwards, and the other attacks must reach the replica. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aFloodOfBadMessagesIsThrottledAndDoesNotFloodTheLog() throws InvalidProofException {
        long before = counter("peers.messages-rejected");
        long linesBefore = exchange.node(TARGET).log().lines().count();
        try (RawLink liar = asLiar(Lane.HISTORY)) {
            for (int i = 0; i < 100_000; i++) {
                liar.send(out -> out.u8(99));
            }
            awaitCounter("peers.messages-rejected", before + 5);
            theExchangeStillWorks();
        }
        assertThat(counter("peers.messages-rejected") - before).isLessThan(1000);
        assertThat(exchange.node(TARGET).log().lines().count() - linesBefore).isLessThan(50);
    }

    @Test
    void aFloodOfValidMessagesStarvesNobody() throws Exception {
        long before = counter("peers.bytes-received");
        var flood = new Rejoin(
                1, IntStream.range(1000, 1000 + Rejoin.MAX_PARTITIONS).boxed().toList());
        var isOver = new AtomicBoolean();
        try (RawLink liar = asLiar(Lane.VIEWS)) {
            Thread flooder = Thread.ofPlatform().start(() -> {
                while (!isOver.get()) {
                    liar.trySend(flood);
                }
            });
            try {
                awaitCounter("peers.bytes-received", before + 64L * Limits.MIB);
                theExchangeStillWorks();
            } finally {
                isOver.set(true);
                flooder.join();
            }
        }
    }

    private Envelope envelope(int signer, SigningKey key) {
        return Envelope.sign(exchange.roster(), 0, signer, key, List.of(new Statement.Progress(1, 1, 0)));
    }

    private Reason refusal(LocalIdentity self, Address address, int lane) {
        return new RawLink(self, TARGET, address, lane).awaitClose().reason();
    }

    private RawLink asLiar(Lane lane) {
        return new RawLink(liar(), TARGET, target().peerAddress(), lane.ordinal());
    }

    private LocalIdentity liar() {
        return LocalIdentity.ofNode(exchange.roster(), 0, LIAR, liarsKey());
    }

    private SigningKey liarsKey() {
        return KeyFile.read(exchange.folder().keyFile(LIAR)).signing();
    }

    private NodeEntry target() {
        return exchange.roster().group(0).node(TARGET);
    }

    private long counter(String name) {
        return count(exchange.await(TARGET, "reachable", _ -> true), name);
    }

    private void awaitCounter(String name, long atLeast) {
        exchange.await(
                TARGET, "a node whose " + name + " reached " + atLeast, status -> count(status, name) >= atLeast);
    }

    private static long count(NodeStatus status, String name) {
        return Objects.requireNonNull(status.counters().get(name), name);
    }
}
