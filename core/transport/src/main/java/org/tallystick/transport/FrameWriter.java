package org.tallystick.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * Gathers one connection's frames into chunks, and gives TLS one chunk at a time. Runs on the connection's loop.
 *
 * <p>While the socket is full, frames wait as they are. So what waits for several slow peers is held only once.
 */
final class FrameWriter {
    static final int CHUNK_BYTES = 128 * Limits.KIB;

    /** The place of this connection's latest frame in its loop's {@link SendQueue}. */
    int lastQueued = SendQueue.NONE;

    private final Connection connection;
    private @Nullable ByteBuf chunk;
    private @Nullable ArrayDeque<WireFrame> backlog;
    private boolean isBlocked;
    private boolean isBroken;

    /** How much has been taken of the frame whose turn it is; -1 if not even its length has. */
    private int payloadTaken = -1;

    FrameWriter(Connection connection) {
        this.connection = connection;
    }

    /** Call {@link #flush} after the last frame of this turn. */
    void write(WireFrame frame) {
        if (backlog != null) {
            backlog.add(frame.toKeep());
        } else if (!take(frame)) {
            backlog = new ArrayDeque<>();
            backlog.add(frame.toKeep());
        }
    }

    void flush() {
        ByteBuf full = chunk;
        if (full == null) {
            return;
        }
        chunk = null;
        int bytes = full.readableBytes();
        ChannelFuture written = connection.channel.writeAndFlush(full);
        if (written.isSuccess()) {
            connection.onWritten(bytes);
            return;
        }
        isBlocked = true;
        connection.loop().stayAwake();
        written.addListener(done -> connection.loop().execute(() -> {
            isBlocked = false;
            if (done.isSuccess()) {
                connection.onWritten(bytes);
                writeBacklog();
            } else {
                breakOn(done.cause());
            }
        }));
    }

    /** Drops what waits, and all that comes later. */
    void abandon() {
        isBroken = true;
        backlog = null;
    }

    /** Whether the socket has not yet taken the last chunk. */
    boolean isBlocked() {
        return isBlocked;
    }

    /** Returns false if the socket filled up before all of the frame was taken. */
    private boolean take(WireFrame frame) {
        while (!isBroken) {
            if (isBlocked) {
                return false;
            }
            if (chunk == null) {
                allocateChunk();
            } else if (copy(frame, chunk)) {
                return true;
            } else {
                flush();
            }
        }
        return true;
    }

    private void allocateChunk() {
        try {
            chunk = connection.channel.alloc().directBuffer((int) Math.min(CHUNK_BYTES, connection.queuedBytes()));
        } catch (OutOfMemoryError e) {
            // The loop's other connections must still be written to.
            breakOn(e);
        }
    }

    /** Returns whether the rest of the frame fitted. */
    private boolean copy(WireFrame frame, ByteBuf target) {
        if (payloadTaken < 0) {
            if (target.writableBytes() < WireFrame.LENGTH_BYTES) {
                return false;
            }
            target.writeInt(frame.length);
            payloadTaken = 0;
        }
        int count = Math.min(target.writableBytes(), frame.length - payloadTaken);
        target.writeBytes(frame.array, frame.from + payloadTaken, count);
        payloadTaken += count;
        if (payloadTaken < frame.length) {
            return false;
        }
        payloadTaken = -1;
        return true;
    }

    private void writeBacklog() {
        ArrayDeque<WireFrame> waiting = backlog;
        if (waiting != null) {
            while (!waiting.isEmpty() && take(waiting.element())) {
                waiting.remove();
            }
            if (waiting.isEmpty()) {
                backlog = null;
            }
            flush();
        }
    }

    private void breakOn(Throwable cause) {
        abandon();
        // Later, so that a refusal that has just been read is the cause that counts.
        TransportException broke = TransportException.brokenBy(cause);
        connection.loop().execute(() -> connection.fail(broke));
    }
}
