package org.tallystick.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.UnknownVersionException;
import org.tallystick.transport.TransportException.Reason;

/** One end of a connection. Thread-safe. Frames arrive whole and in order, until it closes. */
public final class Connection {
    private static final AtomicLongFieldUpdater<Connection> QUEUED_BYTES =
            AtomicLongFieldUpdater.newUpdater(Connection.class, "queuedBytes");

    final Channel channel;
    final LinkLimits limits;
    volatile int writableBytes;

    /** Only an accepted connection has them. */
    @Nullable
    BacklogBudgets backlogBudgets;

    private volatile Loop loop;
    private volatile long queuedBytes;
    private @Nullable FrameWriter writer;
    private @Nullable RosterSync news;
    private volatile @Nullable RemoteIdentity peer;
    private volatile int lane;
    private volatile int level;
    private volatile boolean isPeerNewer;
    private volatile boolean isOpen;
    private volatile boolean isReading = true;
    private @Nullable Runnable whenWritten;
    private long bytesUntilWritten;
    private Runnable onReadingAgain = () -> {};
    private volatile @Nullable TransportException closeCause;
    private @Nullable ConnectionHandler handler;

    Connection(Channel channel, Loop loop, LinkLimits limits) {
        this.channel = channel;
        this.loop = loop;
        this.limits = limits;
        writableBytes = limits.writableBytes();
    }

    /** Known once the connection has opened. */
    public RemoteIdentity peer() {
        return Objects.requireNonNull(peer, "the connection has not opened");
    }

    /** The number that the connecting end chose, to tell its connections apart. */
    public int lane() {
        return lane;
    }

    /** The highest format level that both ends speak. Known once the connection has opened. */
    public int level() {
        return level;
    }

    /** True if the other end may have sent this in good faith, because it runs a later release and the bytes state a later version. */
    public boolean excuses(MalformedException problem) {
        return isPeerNewer && problem instanceof UnknownVersionException;
    }

    void agreeOnLevel(LevelRange peers) throws TransportException {
        level = peers.negotiate();
        isPeerNewer = peers.highest() > level;
    }

    public Loop loop() {
        return loop;
    }

    public String remoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    SourceAddress origin() {
        return SourceAddress.of((InetSocketAddress) channel.remoteAddress());
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Whether it has ever been open. Ask on its loop. */
    boolean hasOpened() {
        return handler != null;
    }

    /** False while much is waiting to be sent. {@link ConnectionHandler#onWritable} follows. */
    public boolean isWritable() {
        return isOpen && queuedBytes <= writableBytes;
    }

    /** What has been sent but not yet taken by the operating system. */
    public long queuedBytes() {
        return queuedBytes;
    }

    /**
     * Runs the task once the operating system has taken all that has been sent, of which there must be some. Only on the loop. It is
     * for taking samples: the task is dropped if another still waits, or if the connection closes.
     */
    public void afterWritten(Runnable task) {
        if (whenWritten == null) {
            whenWritten = task;
            bytesUntilWritten = queuedBytes;
        }
    }

    /** Like {@link #send(Frame)}, and cheaper if called on the loop. */
    public boolean send(Encodable message) {
        return sendAndMeasure(message) > 0;
    }

    /** Returns the frame's size, or 0 if it was dropped. */
    public int sendAndMeasure(Encodable message) {
        if (!hasRoom()) {
            return 0;
        }
        WireFrame frame = loop.isCurrentThread() ? loop.encodeForNow(message) : WireFrame.of(message);
        queue(frame);
        return frame.sizeBytes();
    }

    /**
     * Queues the frame. All that is queued before the loop's next turn leaves in one write.
     *
     * @return false if it was dropped, because the connection is not open or too much is waiting
     */
    public boolean send(WireFrame frame) {
        boolean hasRoom = hasRoom();
        if (hasRoom) {
            queue(frame);
        }
        return hasRoom;
    }

    private boolean hasRoom() {
        return isOpen && queuedBytes <= limits.maxQueuedBytes();
    }

    private void queue(WireFrame frame) {
        QUEUED_BYTES.addAndGet(this, frame.sizeBytes());
        if (loop.isCurrentThread()) {
            addAfterNews(frame);
        } else {
            loop.execute(() -> addAfterNews(frame));
        }
    }

    private void addAfterNews(WireFrame frame) {
        if (!news().isDue() || tellNews()) {
            loop.sendQueue.add(writer(), frame);
        }
    }

    /** Returns false if the news is that the other end's key is retired. The connection then closes. */
    boolean tellNews() {
        try {
            news().tell(this);
            return true;
        } catch (TransportException retired) {
            closeFor(retired);
            return false;
        }
    }

    /** False once the other end's key is known to be retired. That can happen while one of its frames is being handled. */
    public boolean isPeerCurrent() {
        return news().isPeerCurrent();
    }

    /** For an end that receives. It sends nothing unasked, as the other end may not be reading. */
    boolean isPeerStillCurrent() {
        try {
            news().recheckPeer();
            return true;
        } catch (TransportException retired) {
            closeFor(retired);
            return false;
        }
    }

    RosterSync news() {
        return Objects.requireNonNull(news);
    }

    /** Only on the loop. The connection need not have opened. */
    void enqueue(WireFrame frame) {
        QUEUED_BYTES.addAndGet(this, frame.sizeBytes());
        loop.sendQueue.add(writer(), frame);
    }

    void writeThrough(FrameWriter chosen, RosterSync keeper) {
        writer = chosen;
        news = keeper;
    }

    FrameWriter writer() {
        return Objects.requireNonNull(writer);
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
        closeFor(new TransportException(Reason.CLOSED, "closed by this end"));
    }

    void closeFor(TransportException cause) {
        isOpen = false;
        Loop present = loop;
        present.execute(() -> {
            present.sendQueue.flush();
            fail(cause);
        });
    }

    void open(RemoteIdentity verified, int chosenLane, Function<Connection, ConnectionHandler> handlers) {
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

    /** The operating system has taken so many bytes of frames. */
    void onWritten(int bytes) {
        long after = QUEUED_BYTES.addAndGet(this, -bytes);
        bytesUntilWritten -= bytes;
        if (whenWritten != null && bytesUntilWritten <= 0) {
            whenWritten.run();
            whenWritten = null;
        }
        if (after <= writableBytes && after + bytes > writableBytes) {
            tellWritable();
        }
    }

    /** See {@link SendWindow}. */
    void setWide(boolean isWide) {
        boolean wasWritable = isWritable();
        writableBytes = Math.max(limits.writableBytes(), isWide ? SendWindow.WIDE_WRITABLE_BYTES : 0);
        if (channel instanceof EpollSocketChannel) {
            setOption(
                    EpollChannelOption.TCP_NOTSENT_LOWAT,
                    isWide ? SendWindow.WIDE_UNSENT_BYTES : Transport.MAX_UNSENT_BYTES);
        }
        if (!wasWritable && isWritable()) {
            tellWritable();
        }
    }

    <T> void setOption(ChannelOption<T> option, T value) {
        if (channel.isOpen()) {
            channel.config().setOption(option, value);
        }
    }

    private void tellWritable() {
        loop.execute(() -> {
            if (isOpen && handler != null) {
                handler.onWritable(this);
            }
        });
        loop.stayAwake();
    }
}
