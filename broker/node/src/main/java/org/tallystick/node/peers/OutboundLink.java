package org.tallystick.node.peers;

import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.serving.NodeDurations;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.Loop;
import org.tallystick.transport.TransportException;
import org.tallystick.transport.TransportException.Reason;
import org.tallystick.transport.WireFrame;

/** Keeps up the connection that carries one lane to one peer. Its state belongs to the lane's sending loop. */
final class OutboundLink implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);

    /** A connection that ends sooner than this does not reset the wait, or a liar could make us redial without pause. */
    private static final long SETTLED_NANOS = TimeUnit.MICROSECONDS.toNanos(NodeDurations.PROBE_MICROS);

    private final Lane lane;
    private final int maxQueuedBytes;
    private final Supplier<String> peerName;
    private final Loop loop;
    private final Consumer<ConnectionHandler> dial;
    private @Nullable Connection connection;
    private @Nullable Future<?> retry;
    private long retryMicros = NodeDurations.STEP_MICROS;
    private long openedNanos;

    /** A survey can be larger than the whole queue. It must not push out the heartbeats behind it, whose loss calls for another. */
    private int lastSurveyBytes;

    OutboundLink(
            Lane lane, int maxQueuedBytes, Supplier<String> peerName, Loop loop, Consumer<ConnectionHandler> dial) {
        this.lane = lane;
        this.maxQueuedBytes = maxQueuedBytes;
        this.peerName = peerName;
        this.loop = loop;
        this.dial = dial;
    }

    void start() {
        loop.execute(this::connect);
    }

    /** The peer has shown that it is up, so there is no reason to wait. Any thread may call this. */
    void hurry() {
        loop.execute(() -> {
            if (retry != null && retry.cancel(false)) {
                connect();
            }
        });
    }

    /** Any thread may call this. */
    void hangUp() {
        loop.execute(() -> {
            if (connection != null) {
                connection.close();
            }
        });
    }

    /** False if the frame was dropped. See {@link Connection#afterWritten}. */
    boolean send(WireFrame frame, boolean isSurvey, @Nullable Runnable whenWritten) {
        if (connection == null
                || connection.queuedBytes() > maxQueuedBytes + lastSurveyBytes
                || !connection.send(frame)) {
            return false;
        }
        if (isSurvey) {
            lastSurveyBytes = frame.sizeBytes();
        }
        if (whenWritten != null) {
            connection.afterWritten(whenWritten);
        }
        return true;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        openedNanos = System.nanoTime();
        if (lane == Lane.VOTES) {
            LOG.info("Connected to {}, at format level {}.", peerName.get(), opened.level());
        }
    }

    @Override
    public void onFrame(Connection from, ByteBuffer payload) {
        throw new MalformedException("this connection carries messages the other way");
    }

    @Override
    public void onClose(Connection closed, TransportException cause) {
        if (connection != null) {
            connection = null;
            if (System.nanoTime() - openedNanos > SETTLED_NANOS) {
                retryMicros = NodeDurations.STEP_MICROS;
                if (lane == Lane.VOTES) {
                    LOG.info("Lost the connection to {}: {}.", peerName.get(), cause.getMessage());
                }
            }
        } else if (cause.reason() != Reason.UNREACHABLE) {
            LOG.warn(
                    LogLimiter.onceAPeriod(peerName.get()),
                    "Cannot connect to {}: {}",
                    peerName.get(),
                    cause.getMessage());
        }
        retry = loop.schedule(this::connect, retryMicros);
        retryMicros = Math.min(2 * retryMicros, NodeDurations.UPKEEP_MICROS);
    }

    private void connect() {
        retry = null;
        dial.accept(this);
    }
}
