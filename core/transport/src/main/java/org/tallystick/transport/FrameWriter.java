package org.tallystick.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts one connection's frames into TLS records, and writes them to its socket. Runs on the connection's loop.
 *
 * <p>While the socket is full, frames wait as they are. So what waits for several slow peers is held only once.
 */
final class FrameWriter {
    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    /** What a waiting frame takes on the heap besides its bytes, which matters for tiny ones. */
    private static final int FRAME_OVERHEAD_BYTES = 64;

    /** The place of this connection's latest frame in its loop's {@link SendQueue}. */
    int lastQueued = SendQueue.NONE;

    private final Connection connection;
    private final SSLEngine engine;

    /** Null until the socket has been full. */
    private @Nullable SendWindow window;

    /** Where there is one, it is written to directly. Only what it does not take goes through Netty's queue. */
    private final @Nullable Socket socket;

    private int unfinishedWrites;

    /** The direct memory of those writes. */
    private long unfinishedBytes;

    /** The budget that this connection's backlog is charged to. Null until it has had one. */
    private BacklogBudgets.@Nullable Budget budget;

    private boolean isCharged;
    private boolean hasMoved;
    private boolean isBroken;
    private @Nullable ArrayDeque<WireFrame> backlog;

    /** How much has been taken of the frame whose turn it is; -1 if not even its length has. */
    private int payloadTaken = -1;

    /** Bytes of frames that are on the workbench. */
    private int takenBytes;

    FrameWriter(Connection connection, SSLEngine engine) {
        this.connection = connection;
        this.engine = engine;
        socket = connection.channel instanceof UnixChannel unix && unix.fd() instanceof Socket direct ? direct : null;
    }

    /** Call {@link #finish} before another connection uses the workbench. */
    void write(WireFrame frame, SharedBuffers bench) {
        if (backlog != null) {
            backlog.add(frame.toKeep());
        } else if (!take(frame, bench)) {
            backlog = new ArrayDeque<>();
            backlog.add(frame.toKeep());
        }
    }

    void finish(SharedBuffers bench) {
        encrypt(bench);
        transmit(bench);
        charge();
    }

    /** Costs nothing while the socket takes all that it is given. */
    private void charge() {
        boolean holds = unfinishedWrites > 0 && !isBroken;
        if (holds && budget == null && connection.backlogBudgets != null && connection.isOpen()) {
            budget = connection.backlogBudgets.of(connection.peer());
        }
        if (budget != null && (holds || isCharged)) {
            long bytes = unfinishedBytes
                    + Math.min(connection.queuedBytes(), connection.writableBytes)
                    + (backlog == null ? 0 : (long) FRAME_OVERHEAD_BYTES * backlog.size());
            budget.set(connection, holds ? bytes : 0, hasMoved);
            isCharged = holds;
            hasMoved = false;
        }
    }

    /** Sends what TLS itself has to say: a step of the handshake, an alert, or the notice of closing. */
    void writeControl(SharedBuffers bench) throws SSLException {
        try {
            SSLEngineResult result;
            do {
                result = engine.wrap(NOTHING, bench.encryptedOut);
            } while (result.bytesProduced() > 0
                    && result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP);
        } finally {
            transmit(bench);
        }
    }

    /** Sends the notice of closing, or the alert that a failed handshake has left. */
    void sayGoodbye(SharedBuffers bench) {
        if (!isBroken) {
            try {
                engine.closeOutbound();
                writeControl(bench);
            } catch (SSLException | RuntimeException alreadyFailed) {
                // The connection is ending anyway.
            }
        }
    }

    /** Drops what waits, and all that comes later. */
    void abandon() {
        isBroken = true;
        backlog = null;
        charge();
        if (window != null) {
            window.release();
        }
    }

    /** Returns false if the socket filled up before all of the frame was taken. */
    private boolean take(WireFrame frame, SharedBuffers bench) {
        ByteBuffer record = bench.recordOut;
        while (!isBroken) {
            if (unfinishedWrites > 0) {
                return false;
            }
            if (payloadTaken < 0 && record.remaining() >= WireFrame.LENGTH_BYTES) {
                record.putInt(frame.length);
                payloadTaken = 0;
            }
            if (payloadTaken >= 0) {
                int count = Math.min(record.remaining(), frame.length - payloadTaken);
                record.put(frame.array, frame.from + payloadTaken, count);
                payloadTaken += count;
                if (payloadTaken == frame.length) {
                    payloadTaken = -1;
                    return true;
                }
            }
            encrypt(bench);
            if (bench.encryptedOut.remaining() < SharedBuffers.RECORD_BYTES) {
                transmit(bench);
            }
        }
        return true;
    }

    private void encrypt(SharedBuffers bench) {
        ByteBuffer record = bench.recordOut.flip();
        takenBytes += record.remaining();
        try {
            while (record.hasRemaining() && !isBroken) {
                SSLEngineResult result = engine.wrap(record, bench.encryptedOut);
                if (result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW && bench.encryptedOut.position() > 0) {
                    transmit(bench);
                } else if (result.bytesProduced() == 0) {
                    throw new IOException("the other end has ended TLS");
                }
            }
        } catch (IOException | RuntimeException e) {
            breakOn(e);
        } finally {
            record.clear();
        }
    }

    private void transmit(SharedBuffers bench) {
        ByteBuffer encrypted = bench.encryptedOut.flip();
        int frameBytes = takenBytes;
        takenBytes = 0;
        try {
            if (isBroken || !encrypted.hasRemaining()) {
                return;
            }
            // Only this thread closes the socket, so its number cannot pass to another between the check and the call.
            if (socket != null && unfinishedWrites == 0 && socket.isOpen()) {
                encrypted.position(socket.send(encrypted, 0, encrypted.limit()));
            }
            if (encrypted.hasRemaining()) {
                transmitLater(encrypted, frameBytes);
            } else {
                onWritten(frameBytes);
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // Whatever it was, such as a lack of direct memory, the loop's other connections must still be written to.
            breakOn(e);
        } finally {
            encrypted.clear();
        }
    }

    private void transmitLater(ByteBuffer encrypted, int frameBytes) {
        Channel channel = connection.channel;
        int bytes = encrypted.remaining();
        var written = channel.writeAndFlush(channel.alloc().directBuffer(bytes).writeBytes(encrypted));
        if (written.isSuccess()) {
            onWritten(frameBytes);
            return;
        }
        unfinishedWrites++;
        unfinishedBytes += bytes;
        connection.loop().stayAwake();
        written.addListener(done -> connection.loop().execute(() -> {
            unfinishedWrites--;
            unfinishedBytes -= bytes;
            if (done.isSuccess()) {
                onWritten(frameBytes);
                hasMoved = true;
                widenIfFast();
                writeBacklog();
                charge();
            } else {
                breakOn(done.cause());
            }
        }));
    }

    private void onWritten(int frameBytes) {
        connection.onWritten(frameBytes);
        if (window != null && window.onWritten(frameBytes)) {
            connection.setOption(ChannelOption.SO_LINGER, -1);
        }
    }

    private void widenIfFast() {
        if (budget != null && !isBroken) {
            window = window == null ? new SendWindow() : window;
            if (window.widens(budget.wideWindows, System.nanoTime() / 1000)) {
                // Closing gives the place back, so it must drop what the kernel holds.
                connection.setOption(ChannelOption.SO_LINGER, 0);
                connection.setWide(true);
                narrowOnceSlow(window);
            }
        }
    }

    private void narrowOnceSlow(SendWindow wide) {
        Runnable look = () -> {
            if (wide.staysWide()) {
                narrowOnceSlow(wide);
            } else {
                connection.setWide(false);
            }
        };
        connection.loop().schedule(look, SendWindow.PERIOD_MICROS);
    }

    private void writeBacklog() {
        ArrayDeque<WireFrame> waiting = backlog;
        if (waiting != null) {
            SharedBuffers bench = SharedBuffers.current();
            while (!waiting.isEmpty() && take(waiting.element(), bench)) {
                waiting.remove();
            }
            if (waiting.isEmpty()) {
                backlog = null;
            }
            finish(bench);
        }
    }

    private void breakOn(Throwable cause) {
        abandon();
        // Later, so that a refusal that has just been read is the cause that counts.
        TransportException broke = TransportException.brokenBy(cause);
        connection.loop().execute(() -> connection.fail(broke));
    }

    boolean isBlocked() {
        return unfinishedWrites > 0;
    }
}
