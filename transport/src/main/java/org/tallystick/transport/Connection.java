package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.transport.TransportException.Reason;

/** One end of a connection. Thread-safe. Frames arrive whole and in order, until it closes. */
public final class Connection {
    private static final int WRITE_CHUNK_BYTES = 256 * Limits.KIB;

    final Channel channel;
    final LinkLimits limits;
    private volatile Loop loop;
    private final Queue<Frame> outbox = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private volatile @Nullable Peer peer;
    private volatile int lane;
    private volatile boolean isOpen;
    private volatile boolean isReading = true;
    private Runnable onReadingAgain = () -> {};
    private volatile @Nullable TransportException closeCause;
    private @Nullable ConnectionHandler handler;

    Connection(Channel channel, Loop loop, LinkLimits limits) {
        this.channel = channel;
        this.loop = loop;
        this.limits = limits;
    }

    /** Known once the connection has opened. */
    public Peer peer() {
        return Objects.requireNonNull(peer, "the connection has not opened");
    }

    /** The number that the connecting end chose, to tell its connections apart. */
    public int lane() {
        return lane;
    }

    public Loop loop() {
        return loop;
    }

    public String remoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** False while much is waiting to be sent. {@link ConnectionHandler#onWritable} follows. */
    public boolean isWritable() {
        return isOpen && queuedBytes.get() <= limits.writableBytes();
    }

    /** What has been sent but not yet taken by the operating system. */
    public long queuedBytes() {
        return queuedBytes.get();
    }

    public boolean send(Encodable message) {
        return send(Frame.of(message));
    }

    /**
     * Queues the frame. All that is queued before the loop's next turn leaves in one write.
     *
     * @return false if it was dropped, because the connection is not open or too much is waiting
     */
    public boolean send(Frame frame) {
        if (!isOpen || queuedBytes.get() > limits.maxQueuedBytes()) {
            return false;
        }
        queuedBytes.addAndGet(frame.sizeBytes());
        outbox.add(frame);
        if (isWriteScheduled.compareAndSet(false, true)) {
            loop.execute(this::writeOutbox);
        }
        return true;
    }

    /** While reading is off no frame is delivered, and TCP soon holds the other end back. */
    public void setReading(boolean shouldRead) {
        boolean wasReading = isReading;
        isReading = shouldRead;
        if (shouldRead && !wasReading) {
            loop.execute(onReadingAgain);
        }
    }

    boolean isReading() {
        return isReading;
    }

    void whenReadingAgain(Runnable task) {
        onReadingAgain = task;
    }

    /** Only for a connection that has not opened. It runs {@code next} on the new loop, unless it closes first. */
    void moveTo(Loop target, Runnable next) {
        if (target.eventLoop.inEventLoop()) {
            next.run();
            return;
        }
        channel.deregister().addListener(left -> {
            loop = target;
            target.eventLoop.register(channel).addListener(arrived -> {
                if (closeCause == null && channel.isActive()) {
                    next.run();
                } else {
                    channel.close();
                }
            });
        });
    }

    /** Closes at once. Frames still waiting may be lost. */
    public void close() {
        isOpen = false;
        loop.execute(() -> {
            writeOutbox();
            fail(new TransportException(Reason.CLOSED, "closed by this end"));
        });
    }

    void open(Peer verified, int chosenLane, Function<Connection, ConnectionHandler> handlers) {
        peer = verified;
        lane = chosenLane;
        isOpen = true;
        handler = handlers.apply(this);
        handler.onOpen(this);
    }

    @Nullable
    ConnectionHandler handler() {
        return handler;
    }

    /** Keeps the first cause. */
    void fail(TransportException cause) {
        isOpen = false;
        if (closeCause == null) {
            closeCause = cause;
        }
        if (channel.isRegistered()) {
            channel.close();
        }
    }

    @Nullable
    TransportException closeCause() {
        return closeCause;
    }

    private void writeOutbox() {
        isWriteScheduled.set(false);
        var chunk = new ArrayList<Frame>();
        // Stops at what was there at the start, so that a busy sender cannot hold the loop.
        long left = queuedBytes.get();
        while (left > 0 && !outbox.isEmpty()) {
            int bytes = 0;
            for (Frame frame; bytes < WRITE_CHUNK_BYTES && (frame = outbox.poll()) != null; ) {
                chunk.add(frame);
                bytes += frame.sizeBytes();
            }
            write(chunk, bytes);
            chunk.clear();
            left -= bytes;
        }
    }

    private void write(List<Frame> frames, int bytes) {
        if (!channel.isActive()) {
            return;
        }
        ByteBuf buffer = channel.alloc().directBuffer(bytes);
        for (Frame frame : frames) {
            buffer.writeInt(frame.payload.length).writeBytes(frame.payload);
        }
        channel.writeAndFlush(buffer).addListener(done -> onWritten(bytes));
    }

    private void onWritten(int bytes) {
        long after = queuedBytes.addAndGet(-bytes);
        if (isOpen && handler != null && after <= limits.writableBytes() && after + bytes > limits.writableBytes()) {
            handler.onWritable(this);
        }
    }
}
