package org.tallystick.transport;

import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens the TLS records that one connection receives, and carries its handshake along. Runs on the connection's loop. */
final class TlsRecordReader {
    /** Far more than any flight of a handshake takes. */
    private static final int MAX_STEPS = 16;

    /** Twice the longest certificate that is accepted. */
    private static final int MAX_PUT_OFF_BYTES = 8192;

    private final SSLEngine engine;
    private final FrameWriter writer;
    private byte @Nullable [] unopened;
    private boolean isShakingHands = true;
    private boolean hasEnded;
    private long recordsOpened;

    TlsRecordReader(SSLEngine engine, FrameWriter writer) {
        this.engine = engine;
        this.writer = writer;
    }

    boolean isShakingHands() {
        return isShakingHands;
    }

    /** Whether a part of a record waits for the rest. */
    boolean isWithinRecord() {
        return unopened != null && !isShakingHands;
    }

    long recordsOpened() {
        return recordsOpened;
    }

    /** Whether the other end has said that nothing more will come. */
    boolean hasEnded() {
        return hasEnded;
    }

    /**
     * @param count how many bytes were read onto the workbench
     * @return what the whole records among them hold, also on the workbench
     */
    ByteBuffer open(SharedBuffers bench, int count) throws SSLException {
        ByteBuffer encrypted =
                bench.encryptedIn.limit(SharedBuffers.RECORD_BYTES + count).position(SharedBuffers.RECORD_BYTES);
        if (unopened != null) {
            encrypted.position(SharedBuffers.RECORD_BYTES - unopened.length);
            encrypted.put(encrypted.position(), unopened);
            unopened = null;
        }
        ByteBuffer plain = bench.plainIn.clear();
        while (encrypted.hasRemaining() && !hasEnded) {
            SSLEngineResult result = engine.unwrap(encrypted, bench.recordIn.clear());
            plain.put(bench.recordIn.flip());
            isShakingHands &= result.getHandshakeStatus() != HandshakeStatus.FINISHED;
            hasEnded = result.getStatus() == SSLEngineResult.Status.CLOSED;
            recordsOpened += result.bytesConsumed() > 0 ? 1 : 0;
            if (!isShakingHands && !hasEnded && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                // BoringSSL reports a damaged record only thus: its engine asks for nothing, and the wrap throws.
                answer(bench);
            }
            boolean hasSpoken = (isShakingHands || result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING)
                    && !hasEnded
                    && continueHandshake(bench);
            if (result.bytesConsumed() == 0 && !hasSpoken) {
                keep(encrypted);
            }
        }
        return plain.flip();
    }

    /** Sets aside what was read onto the workbench, for the next {@link #open}. Only during the handshake. */
    void putOff(SharedBuffers bench, int count) throws SSLException {
        byte[] earlier = unopened == null ? new byte[0] : unopened;
        if (earlier.length + count > MAX_PUT_OFF_BYTES) {
            throw new SSLException("the handshake is too long");
        }
        unopened = Arrays.copyOf(earlier, earlier.length + count);
        bench.encryptedIn.clear().get(SharedBuffers.RECORD_BYTES, unopened, earlier.length, count);
    }

    private void keep(ByteBuffer rest) throws SSLException {
        if (rest.remaining() > SharedBuffers.RECORD_BYTES) {
            throw new SSLException("a record is too long");
        }
        unopened = new byte[rest.remaining()];
        rest.get(unopened);
    }

    private void answer(SharedBuffers bench) throws SSLException {
        if (writer.isBlocked() && !isShakingHands) {
            // Otherwise answers to requests for new keys could pile up without bound.
            throw new SSLException("the other end asks for answers, but does not read them");
        }
        writer.writeControl(bench);
    }

    /** Does all that needs no more input, and returns whether there was any such thing. */
    boolean continueHandshake(SharedBuffers bench) throws SSLException {
        for (int steps = 0; ; steps++) {
            HandshakeStatus status = engine.getHandshakeStatus();
            if (status == HandshakeStatus.NEED_TASK) {
                engine.getDelegatedTask().run();
            } else if (status == HandshakeStatus.NEED_WRAP) {
                if (steps > MAX_STEPS) {
                    throw new SSLException("the handshake does not end");
                }
                answer(bench);
            } else {
                isShakingHands &= status == HandshakeStatus.NEED_UNWRAP;
                return steps > 0;
            }
        }
    }
}
