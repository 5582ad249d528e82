package org.tallystick.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.catchup.ParentCheck;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.transport.Acceptor;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.Listener;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;

/** A parent that has been paused finds a backlog. A stamp that waited for an answer to each would be too old to allow a trim. */
@Timeout(300)
class BacklogOfQuestionsTest {
    private static final int BACKLOG = 1000;
    private static final LinkLimits LIMITS =
            new LinkLimits(Limits.MAX_FRAME_BYTES, Limits.MIB, Limits.MIB, Duration.ofMinutes(1));

    private final BlockingQueue<ParentQuestion> answered = new LinkedBlockingQueue<>();
    private final BlockingQueue<Connection> opened = new LinkedBlockingQueue<>();

    @Test
    void aStampDoesNotWaitForAnAnswerToEachEarlierQuestion(@TempDir Path folder)
            throws IOException, InterruptedException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), 4);
        Address address = files.roster().group(0).node(1).peerAddress();
        try (var links = new ChildLinks(0, this::note, new SimpleMeterRegistry());
                var transport = new Transport("peer", 2);
                Listener _ = transport.listen(
                        new InetSocketAddress(address.host(), address.port()),
                        identityOf(files, 1),
                        LIMITS,
                        100,
                        new ParentPort(links))) {
            transport.connect(
                    transport.nextLoop(),
                    identityOf(files, 0),
                    new RemoteIdentity.Node(0, 1),
                    address,
                    Lane.HISTORY.ordinal(),
                    LIMITS,
                    new Asker());
            Connection child = opened.take();
            for (int i = 0; i < BACKLOG; i++) {
                child.send(new ParentQuestion(0, 0, ParentCheck.NO_STAMP));
            }

            int answers = 0;
            for (long stamp = ParentCheck.NO_STAMP; stamp == ParentCheck.NO_STAMP && answers < BACKLOG / 5; ) {
                child.send(new ParentQuestion(0, 0, 1));
                ParentQuestion next = answered.poll(1, TimeUnit.SECONDS);
                answers += next == null ? 0 : 1;
                stamp = next == null ? stamp : next.stamp();
            }
            assertThat(answers).isLessThan(BACKLOG / 5);
        }
    }

    @Test
    void theLastQuestionIsAnsweredWithTheLastStamp() {
        var questions = new WaitingQuestions();
        questions.add(new ParentQuestion(3, 0, 7));
        questions.add(new ParentQuestion(3, 0, 8));
        questions.add(new ParentQuestion(5, 1, ParentCheck.NO_STAMP));

        assertThat(questions.take()).isEqualTo(new ParentQuestion(5, 1, 8));
        assertThat(questions.take()).isNull();
    }

    private Optional<HistoryReply> note(ParentQuestion question) {
        answered.add(question);
        return Optional.empty();
    }

    private static LocalIdentity identityOf(ExchangeFolder files, int member) throws IOException {
        NodeConfig node = NodeConfig.read(files.configFile(member));
        return LocalIdentity.ofNode(node.seat().roster(), 0, member, node.keys().signing());
    }

    private final class Asker implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            opened.add(connection);
        }

        @Override
        public void onFrame(Connection from, ByteBuffer payload) {}

        @Override
        public void onClose(Connection closed, TransportException cause) {}
    }

    private record ParentPort(ChildLinks links) implements Acceptor {
        @Override
        public void check(RemoteIdentity peer, int lane) {}

        @Override
        public ConnectionHandler accept(Connection connection) {
            return links.accept(connection);
        }

        @Override
        public void onRefused(String remoteAddress, TransportException cause) {}

        @Override
        public long frameBudgetBytes() {
            return Long.MAX_VALUE;
        }
    }
}
