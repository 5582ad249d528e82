package org.tallystick.node.peers;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.catchup.ParentCheck;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.Loop;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;

/**
 * Asks the nodes of the groups above for the governance log. A question is answered on the same
 * connection if that node has more, or if it has a stamp. A connection is kept only while it is needed.
 */
public final class ParentLinks {
    private static final Logger LOG = LoggerFactory.getLogger(ParentLinks.class);

    private static final LinkLimits LIMITS = new LinkLimits(
            Limits.MAX_FRAME_BYTES, 0, 0, Duration.of(NodeDurations.HANDSHAKE_MICROS, ChronoUnit.MICROS));
    /** A node whose answer was invalid is not asked for this long, so a liar wastes few checks. */
    private static final long PENALTY_NANOS = TimeUnit.MICROSECONDS.toNanos(NodeDurations.GIVE_UP_MICROS);

    private static final long UNUSED_NANOS = TimeUnit.MICROSECONDS.toNanos(NodeDurations.GIVE_UP_MICROS);

    /** After so many stamps that have not come back it starts afresh, so that a liar cannot save up answers. */
    private static final int MAX_STAMPS_OUT = 1000;

    /** A node is to get a call so often from all of one member's further descendants together, however many take turns. */
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    private final int ownGroup;
    private final LocalIdentity self;

    private final Transport transport;
    private final Loop loop;

    private final Counter bytes;
    private final Counter rejected;
    /** It belongs to the loop. */
    private final Map<RemoteIdentity.Node, Source> sources = new HashMap<>();

    public ParentLinks(int ownGroup, LocalIdentity self, PeerLoops loops, MeterRegistry meters) {
        this.ownGroup = ownGroup;

        this.self = self;

        transport = loops.forSending(Lane.HISTORY);
        loop = transport.nextLoop();
        bytes = meters.counter("governance.bytes-fetched");
        rejected = meters.counter("governance.messages-rejected");
    }

    /** Any thread may call this. */
    public void ask(int group, int member, ParentQuestion question, Platform.ParentAnswers answers) {
        loop.execute(() -> {
            sources.computeIfAbsent(new RemoteIdentity.Node(group, member), Source::new)
                    .ask(question, answers);
            sources.values().stream()
                    .filter(source -> source.node.group() < group)
                    .forEach(Source::closeIfUnused);
        });
    }

    /** How long to leave an ancestor alone that has made this node give way, or had no time for it. */
    private long pauseNanos(int ancestor) {
        long further = IntStream.range(ancestor + 1, self.roster().groups().size())
                .filter(group -> GroupTree.ancestorsOf(group).indexOf(ancestor) > 0)
                .count();
        return GroupTree.isChild(ownGroup, ancestor) || further <= ChildLinks.MAX_FURTHER_DESCENDANTS
                ? 0
                : (long) (further * TURN_NANOS * ThreadLocalRandom.current().nextDouble(0.5, 1.5));
    }

    /** Its state belongs to the loop. */
    private final class Source implements ConnectionHandler {
        private final RemoteIdentity.Node node;
        private Platform.ParentAnswers answers = (_, _) -> {};
        private @Nullable Connection connection;
        private long redialAtNanos = System.nanoTime();
        private long askedAtNanos;
        private int stampsOut;
        private boolean hasOpened;

        Source(RemoteIdentity.Node node) {
            this.node = node;
        }

        void closeIfUnused() {
            if (connection != null && System.nanoTime() - askedAtNanos > UNUSED_NANOS) {
                connection.close();
            }
        }

        void ask(ParentQuestion question, Platform.ParentAnswers taker) {
            answers = taker;
            askedAtNanos = System.nanoTime();
            if (connection != null && stampsOut >= MAX_STAMPS_OUT) {
                connection.close();
            } else if (connection != null) {
                stampsOut += question.stamp() == ParentCheck.NO_STAMP ? 0 : 1;
                connection.setReading(true);
                connection.send(question);
            } else if (System.nanoTime() - redialAtNanos >= 0) {
                redialAtNanos = System.nanoTime() + TimeUnit.MICROSECONDS.toNanos(NodeDurations.PROBE_MICROS);
                Address address =
                        self.roster().group(node.group()).node(node.member()).peerAddress();
                hasOpened = false;
                connection = transport.connect(loop, self, node, address, Lane.HISTORY.ordinal(), LIMITS, this);
            }
        }

        @Override
        public void onOpen(Connection opened) {
            hasOpened = true;
        }

        @Override
        public void onFrame(Connection from, ByteBuffer payload) {
            // One answer is read for each question, so the replica sets the pace and a liar cannot flood it.
            int size = payload.remaining();
            try {
                PeerMessage answer = ByteReader.decode(payload, PeerMessage::read);
                boolean isBareStamp =
                        answer instanceof HistoryReply reply && reply.ranges().isEmpty() && stampsOut > 0;
                if (isBareStamp) {
                    // These cost nothing. If each waited for another question, a backlog of them would never shrink.
                    stampsOut--;
                } else {
                    from.setReading(false);
                    bytes.increment(size);
                }
                answers.accept(node.member(), answer);
            } catch (MalformedException | InvalidProofException e) {
                if (e instanceof InvalidProofException invalid && invalid.isOutdated()) {
                    return;
                }
                rejected.increment();
                redialAtNanos = System.nanoTime() + PENALTY_NANOS;
                from.close();
                LOG.warn(
                        LogLimiter.onceAPeriod(name()),
                        "Rejected governance from " + name() + ": " + e.getMessage()
                                + ". It had no effect. An honest node never sends this, so tell that member's operator.");
            }
        }

        @Override
        public void onClose(Connection closed, TransportException cause) {
            connection = null;
            stampsOut = 0;
            // A call that nobody has taken has cost no handshake.
            if (cause.reason() != Reason.CLOSED && (hasOpened || cause.reason() != Reason.UNREACHABLE)) {
                long nowNanos = System.nanoTime();
                redialAtNanos = nowNanos + Math.max(redialAtNanos - nowNanos, pauseNanos(node.group()));
            }
            if (cause.reason() != Reason.UNREACHABLE && cause.reason() != Reason.CLOSED) {
                LOG.warn(
                        LogLimiter.onceAPeriod(name()),
                        "Cannot read the governance log from " + name() + ": " + cause.getMessage());
            }
        }

        private String name() {
            return self.roster().memberName(node.member()) + " in group " + node.group();
        }
    }
}
