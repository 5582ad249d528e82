package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.transport.TransportException.Reason;

/** Takes one connection through its life: handshake, greeting, frames, close. Runs on the connection's loop. */
final class ChannelDriver extends ChannelDuplexHandler implements FrameDecoder.Sink {
    private static final Logger LOG = LoggerFactory.getLogger(ChannelDriver.class);

    /** A read of this much shows a sender that may be waiting for room. */
    private static final int BULK_BYTES = SharedBuffers.CHUNK_BYTES / 2;

    private final Connection connection;
    private final SSLEngine engine;
    private final FrameWriter writer;
    private final TlsRecordReader records;
    private final ConnectionSetup setup;
    private final ReadTurn turn = new ReadTurn();

    /** What had arrived when the connection was held back. Null unless it is. */
    private @Nullable ArrayDeque<ByteBuffer> unread;

    /** Replaced once the other end is known, which is before any frame arrives. */
    private FrameDecoder decoder = new FrameDecoder(new AtomicLong());

    private boolean hasBegunHandshake;
    private boolean awaitsTurn;
    private @Nullable Future<?> deadline;
    private @Nullable Future<?> recordWatch;

    /** How often reading has gone on after being held back. Meanwhile no record could be finished. */
    private long resumptions;

    ChannelDriver(Connection connection, SSLEngine engine, ConnectionSetup setup) {
        this.connection = connection;
        this.engine = engine;
        this.setup = setup;
        writer = new FrameWriter(connection, engine);
        records = new TlsRecordReader(engine, writer);
    }

    /** Called on the loop, before the channel is active. */
    void start() {
        // One deadline covers connecting, the handshake and the greeting.
        long timeoutMillis = connection.limits.handshakeTimeout().toMillis();
        failAfter(timeoutMillis * 1000, "no answer within " + timeoutMillis + " ms");
        connection.writeThrough(writer, setup.news);
        connection.channel.config().setRecvByteBufAllocator(turn);
        connection.channel.pipeline().addLast(this);
        connection.whenReadingAgain(this::resume);
        // As a task, so that the handler is never called from within one of its own calls.
        connection
                .channel
                .closeFuture()
                .addListener(closed -> connection.loop().executeOrElse(this::giveBack, this::onClosed));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws SSLException {
        if (engine.getUseClientMode()) {
            engine.beginHandshake();
            records.continueHandshake(SharedBuffers.current());
        }
    }

    /** The message is always the loop's {@link SharedBuffers}. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        if (connection.closeCause() != null) {
            return;
        }
        int count = ((ByteBuf) message).readableBytes();
        if (count >= BULK_BYTES) {
            connection.loop().stayAwake();
        }
        if (!records.isShakingHands() || engine.getUseClientMode()) {
            receive(count);
            return;
        }
        HandshakeScheduler turns = connection.loop().handshakes;
        if (turns.hasTimeNow()) {
            turns.run(() -> stepHandshake(count));
        } else {
            records.putOff(SharedBuffers.current(), count);
            if (!awaitsTurn) {
                awaitsTurn = true;
                turns.await(connection.origin(), hasBegunHandshake, () -> stepHandshake(0));
            }
        }
    }

    private void stepHandshake(int count) {
        awaitsTurn = false;
        hasBegunHandshake = true;
        if (connection.closeCause() == null && connection.channel.isActive()) {
            receive(count);
        }
    }

    private void receive(int count) {
        try {
            boolean wasShakingHands = records.isShakingHands();
            ByteBuffer plain = records.open(SharedBuffers.current(), count);
            if (wasShakingHands && !records.isShakingHands()) {
                decoder = setup.identify(connection, engine);
            }
            if (unread != null || !deliver(plain)) {
                holdBack(plain);
            }
            if (records.hasEnded()) {
                connection.channel.close();
            }
            watchUnfinishedRecord();
        } catch (TransportException e) {
            refuse(e);
        } catch (SSLException | RuntimeException e) {
            failOn(e);
        }
    }

    /**
     * A record's length is not checked until the record is whole. If it has been damaged, the frames that follow vanish into that
     * record, which on a quiet connection may never fill. So one that stays unfinished for four handshakes' time ends the connection.
     */
    private void watchUnfinishedRecord() {
        if (recordWatch != null || !records.isWithinRecord() || connection.closeCause() != null) {
            return;
        }
        long progress = records.recordsOpened() + resumptions;
        Runnable look = () -> {
            recordWatch = null;
            if (unread == null && records.recordsOpened() + resumptions == progress) {
                connection.fail(new TransportException(Reason.TIMED_OUT, "a TLS record was left unfinished"));
            } else {
                watchUnfinishedRecord();
            }
        };
        recordWatch = connection
                .loop()
                .schedule(look, 4 * connection.limits.handshakeTimeout().toMillis() * 1000);
    }

    /** Returns false if some of it must wait. */
    private boolean deliver(ByteBuffer plain) {
        try {
            while (plain.hasRemaining() && connection.closeCause() == null) {
                if (!mayDeliver()) {
                    return false;
                }
                decoder.decode(plain, this);
                // A sender may not sit on the shared budget by never finishing a frame.
                if (deadline == null && decoder.drawsOnBudget()) {
                    watchLargeFrame();
                }
            }
        } catch (MalformedException e) {
            refuse(new TransportException(Reason.MALFORMED, "a frame is malformed: " + e.getMessage(), e));
        } catch (TransportException e) {
            refuse(e);
        } catch (RuntimeException e) {
            failOn(e);
        }
        return true;
    }

    private void watchLargeFrame() {
        Runnable look = () -> {
            if (decoder.hasKeptPace()) {
                watchLargeFrame();
            } else {
                connection.fail(new TransportException(Reason.TIMED_OUT, "a frame was left unfinished"));
            }
        };
        ConnectionHandler handler = connection.handler();
        deadline = connection
                .loop()
                .schedule(look, handler == null ? ConnectionHandler.FRAME_LOOK_MICROS : handler.frameLookMicros());
    }

    private boolean mayDeliver() {
        return turn.hasTime() && connection.isReading();
    }

    private void holdBack(ByteBuffer rest) {
        if (unread == null) {
            unread = new ArrayDeque<>(2);
            connection.channel.config().setAutoRead(false);
            resumeSoon();
        }
        SharedBuffers.current().heldBackBytes += rest.remaining();
        unread.add(ByteBuffer.allocate(rest.remaining()).put(rest).flip());
    }

    private static void release(ByteBuffer heldBack) {
        SharedBuffers.current().heldBackBytes -= heldBack.capacity();
    }

    private void resumeSoon() {
        if (connection.isReading()) {
            // A timer, unlike a plain task, waits until the loop has polled its other connections.
            connection.loop().schedule(this::resume, 1);
            connection.loop().stayAwake();
        }
    }

    private void resume() {
        ArrayDeque<ByteBuffer> waiting = unread;
        if (waiting == null || connection.closeCause() != null) {
            return;
        }
        while (!waiting.isEmpty() && deliver(waiting.element())) {
            release(waiting.remove());
        }
        if (waiting.isEmpty()) {
            unread = null;
            resumptions++;
            connection.channel.config().setAutoRead(true);
            connection.loop().stayAwake();
        } else {
            resumeSoon();
        }
        finishReading();
    }

    @Override
    public int maxFrameBytes() {
        return connection.handler() == null ? setup.maxFrameBytes() : connection.limits.maxInboundFrameBytes();
    }

    @Override
    public int reusedBufferBytes() {
        ConnectionHandler handler = connection.handler();
        return handler == null ? 0 : handler.reusedBufferBytes();
    }

    @Override
    public boolean accept(ByteBuffer payload) throws TransportException {
        return deliver(payload, false);
    }

    @Override
    public boolean acceptOwned(ByteBuffer payload) throws TransportException {
        return deliver(payload, true);
    }

    private boolean deliver(ByteBuffer payload, boolean isOwned) throws TransportException {
        ConnectionHandler handler = connection.handler();
        if (handler == null && setup.takeNews(payload)) {
            return mayDeliver();
        }
        cancelDeadline();
        if (handler != null) {
            if (connection.isOpen() && !setup.news.take(payload) && connection.isPeerStillCurrent()) {
                long start = System.nanoTime();
                if (isOwned) {
                    handler.onOwnedFrame(connection, payload);
                } else {
                    handler.onFrame(connection, payload);
                }
                turn.spend(System.nanoTime() - start);
            }
        } else {
            setup.onFrame(connection, payload);
        }
        return mayDeliver();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        finishReading();
    }

    private void finishReading() {
        ConnectionHandler handler = connection.handler();
        if (handler != null) {
            if (decoder.takeProgress()) {
                handler.onPartOfFrame(connection);
            }
            handler.onFramesRead(connection);
            turn.begin(handler.takeUsefulBytes());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
        failOn(thrown);
    }

    /** Tells the other end, with an alert or a notice, unless that would mean waiting. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise closed) {
        if (context.channel().isActive() && !writer.isBlocked()) {
            writer.sayGoodbye(SharedBuffers.current());
        }
        writer.abandon();
        context.close(closed);
    }

    /** An open connection ends as MALFORMED only for bytes that its peer has authenticated, since the peer is blamed for that. */
    private void failOn(Throwable cause) {
        boolean hasOpened = connection.handler() != null;
        if (cause instanceof SSLException && hasOpened) {
            connection.fail(new TransportException(
                    Reason.UNREACHABLE, "the connection broke: a TLS record failed its check", cause));
        } else if (cause instanceof SSLException) {
            connection.fail(new TransportException(
                    Reason.MALFORMED, "the other end does not speak this protocol's TLS", cause));
        } else if (cause instanceof IOException) {
            connection.fail(TransportException.brokenBy(cause));
        } else {
            LOG.error("Closing the connection with {} after an unexpected error", connection.remoteAddress(), cause);
            connection.fail(new TransportException(
                    hasOpened ? Reason.UNREACHABLE : Reason.MALFORMED,
                    "handling the connection failed: " + cause,
                    cause));
        }
    }

    private void refuse(TransportException cause) {
        if (connection.handler() == null) {
            setup.greeting.onRefusing(connection, cause);
        }
        connection.fail(cause);
    }

    private void failAfter(long micros, String problem) {
        deadline = connection
                .loop()
                .schedule(() -> connection.fail(new TransportException(Reason.TIMED_OUT, problem)), micros);
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }

    /** Also when its share of the loop has been closed, since the other shares go on with the same budgets and memory. */
    private void giveBack() {
        cancelDeadline();
        if (recordWatch != null) {
            recordWatch.cancel(false);
        }
        if (unread != null) {
            unread.forEach(ChannelDriver::release);
            unread = null;
        }
        writer.abandon();
        setup.onClosed();
        ReferenceCountUtil.release(engine);
        connection.fail(new TransportException(
                Reason.UNREACHABLE,
                "the other end closed the connection" + (decoder.isWithinFrame() ? " in the middle of a frame" : "")));
        decoder.reset();
    }

    private void onClosed() {
        giveBack();
        TransportException cause = Objects.requireNonNull(connection.closeCause());
        ConnectionHandler handler = connection.handler();
        if (handler == null) {
            setup.greeting.onFailed(connection, cause);
        } else {
            handler.onClose(connection, cause);
        }
    }
}
