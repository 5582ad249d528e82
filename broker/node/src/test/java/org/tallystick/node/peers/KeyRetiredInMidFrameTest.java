package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.node.Interceptors;
import org.tallystick.node.Node;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.ProvenChanges;
import org.tallystick.node.assembly.PeerSender;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.transport.LocalIdentity;

/** A thief has a heartbeat past the connection's check, and only then lets the node learn that its key is retired (P7). */
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class KeyRetiredInMidFrameTest {
    private static final int THIEF = 1;
    private static final int INFORMED = 2;
    private static final PrivateKeys NEXT_KEYS = PrivateKeys.generate(new Random(1));
    private static final Bundle BUNDLE = new Bundle(List.of(new Leaf(0, 0, 1, new Digest(1, 2, 3, 4))));
    private static final Heartbeat HEARTBEAT =
            new Heartbeat(4711, 1, true, false, null, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of());

    private final CompletableFuture<Boolean> thiefHeard = new CompletableFuture<>();
    private final CompletableFuture<Boolean> changeLearned = new CompletableFuture<>();
    private final CompletableFuture<Boolean> thiefInspected = new CompletableFuture<>();
    private final BlockingQueue<Heartbeat> toThatSeat = new LinkedBlockingQueue<>();

    @TempDir
    Path folder;

    @Test
    void itsWordsAreNotTakenForThoseOfTheNextKey() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        try (Node _ = Node.start(NodeConfig.read(files.configFile(0)), new Holding(), (_, _) -> {});
                var loops = new PeerLoops(0, 1)) {
            OutboundPeers thief = connect(files, THIEF, files.roster(), loops);
            sendUntil(thiefHeard, thief, HEARTBEAT);
            // On another lane, since the thief's is held up.
            sendUntil(changeLearned, connect(files, INFORMED, retireThiefsKey(files), loops), new Rejoin(1, List.of()));
            thiefInspected.get();

            toThatSeat.clear();
            for (int i = 0; i < 5; i++) {
                assertThat(toThatSeat.take().opinion().heard())
                        .as("the heartbeat that the node says it has had from that seat")
                        .isZero();
            }
        }
    }

    /** No signature is checked in such an envelope, and by the time of its turn the lane has the next key's connection. */
    @Test
    void norAreItsCommitsThatWereSetAside() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        var stall = new StalledReplica();
        try (Node _ = Node.start(NodeConfig.read(files.configFile(0)), stall, (_, _) -> {});
                var loops = new PeerLoops(0, 1);
                stall) {
            stall.isDue = true;
            stall.begun.get();
            // The thief's comes last, after a quorum.
            for (int member : List.of(INFORMED, 3, THIEF)) {
                OutboundPeers peer = connect(files, member, files.roster(), loops);
                stall.handOver(peer, commitOf(files, member, 1));
                if (member == THIEF) {
                    stall.handOver(peer, commitOf(files, member, 2));
                }
            }
            Roster changed = retireThiefsKey(files);
            stall.handOver(connect(files, INFORMED, changed, loops), new Rejoin(1, List.of()));
            OutboundPeers successor = connect(files, THIEF, changed, NEXT_KEYS, loops);
            stall.handOver(successor, HEARTBEAT);
            stall.handOver(
                    successor,
                    Envelope.sign(
                            changed,
                            0,
                            THIEF,
                            NEXT_KEYS.signing(),
                            List.of(new Statement.Vote(Phase.PREPARE, BUNDLE.id(), LeafSet.ALL))));

            stall.ended.complete(true);

            for (int surveys = 0, number = 2; surveys < 5; number++) {
                successor.send(
                        0, new Heartbeat(HEARTBEAT.boot(), number, true, true, null, HEARTBEAT.opinion(), List.of()));
                Heartbeat.Survey survey = toThatSeat.take().survey();
                if (survey != null) {
                    // The first envelope was inspected before the change, so the replica may have heard it.
                    var seen = survey.lastSeen();
                    assertThat(seen == null ? 0 : seen.statement().counter())
                            .as("the retired key's last counter that was heard")
                            .isLessThan(2);
                    surveys++;
                }
            }
        }
    }

    private static Envelope commitOf(ExchangeFolder files, int member, long counter) {
        return Envelope.sign(
                files.roster(),
                0,
                member,
                NodeConfig.read(files.configFile(member)).keys().signing(),
                List.of(
                        new Statement.Progress(counter, 1, 1),
                        new Statement.Vote(Phase.COMMIT, BUNDLE.id(), LeafSet.ALL)));
    }

    private static void sendUntil(CompletableFuture<Boolean> done, OutboundPeers from, PeerMessage message)
            throws InterruptedException {
        while (!done.isDone()) {
            from.send(0, message);
            Thread.sleep(50);
        }
    }

    private static OutboundPeers connect(ExchangeFolder files, int member, Roster known, PeerLoops loops) {
        return connect(
                files, member, known, NodeConfig.read(files.configFile(member)).keys(), loops);
    }

    private static OutboundPeers connect(
            ExchangeFolder files, int member, Roster known, PrivateKeys keys, PeerLoops loops) {
        NodeConfig config = NodeConfig.read(files.configFile(member));
        var meters = new SimpleMeterRegistry();
        var self = LocalIdentity.ofNode(known, 0, member, keys.signing());
        var peers = new OutboundPeers(config.seat(), self, loops, () -> 0, meters);
        peers.start(new StageTimes(meters, () -> 0));
        return peers;
    }

    private static Roster retireThiefsKey(ExchangeFolder files) throws InvalidProofException {
        Roster roster = files.roster();
        NodeEntry old = roster.group(0).node(THIEF);
        var entry = new NodeEntry(NEXT_KEYS.publicKeys(), old.peerAddress(), old.clientAddress());
        var change =
                new SeatChange(1, THIEF, roster.members().get(THIEF), true, List.of(new SeatChange.Node(0, entry)));
        return ProvenChanges.first(files, change);
    }

    /** Holds the replica's thread in the middle of sending a heartbeat. */
    private final class StalledReplica extends Overhearing implements AutoCloseable {
        final CompletableFuture<Boolean> begun = new CompletableFuture<>();
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        volatile boolean isDue;
        private final Map<ByteBuffer, CompletableFuture<Boolean>> arrivals = new ConcurrentHashMap<>();

        void handOver(OutboundPeers from, PeerMessage message) throws InterruptedException {
            sendUntil(arrivalOf(message), from, message);
        }

        private CompletableFuture<Boolean> arrivalOf(PeerMessage message) {
            return arrivals.computeIfAbsent(ByteBuffer.wrap(message.encode()), _ -> new CompletableFuture<>());
        }

        @Override
        public PeerReceiver fromPeers(PeerReceiver node) {
            return (sender, message) -> {
                node.receive(sender, message);
                arrivalOf(message).complete(true);
            };
        }

        @Override
        public void send(int member, PeerMessage message) {
            if (isDue && message instanceof Heartbeat) {
                begun.complete(true);
                ended.join();
            }
            super.send(member, message);
        }

        @Override
        public void close() {
            ended.complete(true);
        }
    }

    private final class Holding extends Overhearing {
        @Override
        public PeerReceiver fromPeers(PeerReceiver node) {
            return (sender, message) -> {
                if (sender == INFORMED) {
                    changeLearned.complete(true);
                } else {
                    thiefHeard.complete(true);
                    changeLearned.join();
                    node.receive(sender, message);
                    thiefInspected.complete(true);
                }
            };
        }
    }

    private class Overhearing implements Interceptors, PeerSender {
        @Override
        public PeerSender toPeers(PeerSender network) {
            return this;
        }

        @Override
        public void send(int member, PeerMessage message) {
            if (member == THIEF && message instanceof Heartbeat heartbeat) {
                toThatSeat.add(heartbeat);
            }
        }

        @Override
        public void broadcast(PeerMessage message) {}
    }
}
