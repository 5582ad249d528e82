package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** The largest survey is more than may wait for a peer. If the heartbeats behind it were dropped, that peer would ask for another. */
@Timeout(300)
class VotesBehindASurveyTest {
    private final BlockingQueue<Long> heard = new LinkedBlockingQueue<>();
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();

    @Test
    void theLargestSurveyArrivesAndSoDoesWhatIsBehindIt(@TempDir Path folder) throws IOException, InterruptedException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        NodeConfig sender = NodeConfig.read(files.configFile(0));
        Address address = files.roster().group(0).node(1).peerAddress();
        try (var loops = new PeerLoops(0, 1);
                var transport = new Transport("peer", 1);
                Listener _ = transport.listen(
                        new InetSocketAddress(address.host(), address.port()),
                        identityOf(NodeConfig.read(files.configFile(1))),
                        new LinkLimits(Limits.MAX_FRAME_BYTES, 0, 0, Duration.ofMinutes(1)),
                        100,
                        new Receiver())) {
            var peers = new OutboundPeers(sender.seat(), identityOf(sender), loops, () -> 0, meters);
            peers.start(new StageTimes(meters, () -> 0));
            do {
                peers.send(1, heartbeat(1, null, 0));
            } while (heard.poll(100, TimeUnit.MILLISECONDS) == null);

            // Both are queued before the loop writes anything.
            var isSent = new CompletableFuture<Boolean>();
            loops.forSending(Lane.VOTES).nextLoop().execute(isSent::join);
            peers.send(1, heartbeat(2, largestSurvey(), RecoveryBases.MAX_BASES));
            peers.send(1, heartbeat(3, null, 0));
            isSent.complete(true);

            long number;
            do {
                number = heard.take();
            } while (number == 1);
            assertThat(number).isEqualTo(2);
            peers.send(1, heartbeat(4, null, 0));
            assertThat(heard.take()).isEqualTo(3);
        }
    }

    private static LocalIdentity identityOf(NodeConfig node) {
        return LocalIdentity.ofNode(
                node.seat().roster(), 0, node.seat().member(), node.keys().signing());
    }

    private static Heartbeat.Survey largestSurvey() {
        List<RecoveryBases.Base> bases = IntStream.range(0, RecoveryBases.MAX_BASES)
                .mapToObj(partition -> new RecoveryBases.Base(partition, 0, 1, new Digest(0, 0, 0, partition)))
                .toList();
        return new Heartbeat.Survey(0, null, new RecoveryBases(2, bases, List.of(new RecoveryBases(1, bases))), null);
    }

    private static Heartbeat heartbeat(long number, Heartbeat.@Nullable Survey survey, int partitions) {
        List<Height> heights = IntStream.range(0, partitions)
                .mapToObj(partition -> new Height(partition, 1))
                .toList();
        return new Heartbeat(0, number, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), heights);
    }

    private final class Receiver implements Acceptor, ConnectionHandler {
        @Override
        public void check(RemoteIdentity peer, int lane) {}

        @Override
        public ConnectionHandler accept(Connection connection) {
            return this;
        }

        @Override
        public void onRefused(String remoteAddress, TransportException cause) {}

        @Override
        public long frameBudgetBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void onFrame(Connection from, ByteBuffer payload) {
            heard.add(((Heartbeat) ByteReader.decode(payload, PeerMessage::read)).number());
        }

        @Override
        public void onClose(Connection closed, TransportException cause) {}
    }
}
