package org.tallystick.client;

import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.TransportException;

/**
 * Decodes one connection's frames for the engine, in order. Decoding a range is most of the work of checking it, as it
 * hashes every record. So large frames are decoded on helper threads, many at once, which also check the certificate to fill
 * the signature cache. The engine still verifies everything: the helpers only make that quick.
 *
 * <p>The connection may be on the engine's thread, or on another.
 */
final class FrameReader implements ConnectionHandler {
    private static final int LARGE_FRAME_BYTES = 64 * Limits.KIB;

    /** Beyond this the connection is not read, and TCP holds the node back. */
    private static final int MAX_WAITING_BYTES = 16 * Limits.MIB;

    private static final int FRAME_OVERHEAD_BYTES = 256;

    /** With this much waiting, a small cache would forget signatures before the engine came to them. */
    private static final int DEEP_QUEUE_BYTES = Limits.MIB;

    private static final int DEEP_QUEUE_SIGNATURES = 4096;

    private static final class Slot {
        final int costBytes;
        volatile @Nullable Consumer<Network.Receiver> input;

        Slot(int costBytes) {
            this.costBytes = costBytes;
        }
    }

    private final EngineDriver driver;
    private final Network.Receiver receiver;
    private final Executor helpers;
    private final SignatureCache signatures;
    private final Supplier<Roster> roster;
    private final ProofCache proofs;
    private final boolean isOnEngineThread;

    /** Guarded by this object's lock, unless the connection is on the engine's thread. */
    private final Deque<Slot> waiting = new ArrayDeque<>(1);

    private int waitingBytes;

    FrameReader(
            EngineDriver driver,
            Network.Receiver receiver,
            Executor helpers,
            Supplier<Roster> roster,
            ProofCache proofs) {
        this.driver = driver;
        this.isOnEngineThread = driver.ownsSockets();
        this.receiver = receiver;
        this.helpers = helpers;
        this.signatures = proofs.signatures();
        this.roster = roster;
        this.proofs = proofs;
    }

    @Override
    public void onFrame(Connection connection, ByteBuffer payload) {
        if (payload.remaining() >= LARGE_FRAME_BYTES) {
            onOwnedFrame(
                    connection,
                    ByteBuffer.allocate(payload.remaining()).put(payload).flip());
        } else if (isOnEngineThread && waiting.isEmpty()) {
            driver.setTime();
            decode(connection, payload, false).accept(receiver);
        } else {
            Consumer<Network.Receiver> input = decode(connection, payload, false);
            join(connection, payload.remaining()).input = input;
        }
    }

    @Override
    public void onOwnedFrame(Connection connection, ByteBuffer payload) {
        if (payload.remaining() < LARGE_FRAME_BYTES) {
            onFrame(connection, payload);
            return;
        }
        Slot slot = join(connection, payload.remaining());
        helpers.execute(() -> {
            Consumer<Network.Receiver> input = engine -> engine.onClosed("this client failed to decode a frame");
            try {
                input = decode(connection, payload, true);
            } finally {
                slot.input = input;
                driver.execute(() -> handOver(connection));
            }
        });
    }

    private synchronized Slot join(Connection connection, int bytes) {
        var slot = new Slot(bytes + FRAME_OVERHEAD_BYTES);
        waiting.add(slot);
        waitingBytes += slot.costBytes;
        connection.setReading(waitingBytes < MAX_WAITING_BYTES);
        if (waitingBytes >= DEEP_QUEUE_BYTES) {
            signatures.growTo(DEEP_QUEUE_SIGNATURES);
        }
        return slot;
    }

    private Consumer<Network.Receiver> decode(Connection connection, ByteBuffer payload, boolean checksAhead) {
        try {
            List<ToClient> messages = ByteReader.decode(payload, ProofFrame::messagesOf);
            CertifiedRange range = checksAhead ? rangeIn(messages.get(0)) : null;
            if (range != null) {
                BatchHeader last = range.last().header();
                new Verifier(roster.get(), proofs).verifyQuorum(last.group(), range.certificate(), last.epoch());
            }
            return engine -> messages.forEach(engine::onMessage);
        } catch (MalformedException | InvalidProofException e) {
            if (e instanceof MalformedException problem && connection.excuses(problem)) {
                return engine -> engine.onOtherRelease(
                        "it runs a later release, and this app may need the later library: " + e.getMessage());
            }
            return engine -> engine.onMalformed(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable CertifiedRange rangeIn(ToClient message) {
        if (message instanceof ToClient.Deliver deliver) {
            return deliver.range();
        }
        return message instanceof ToClient.Fetched fetched ? fetched.range() : null;
    }

    @Override
    public void onPartOfFrame(Connection connection) {
        join(connection, 0).input = Network.Receiver::onPartOfMessage;
    }

    @Override
    public void onFramesRead(Connection connection) {
        if (!isOnEngineThread) {
            driver.execute(() -> handOver(connection));
        } else if (waiting.isEmpty()) {
            driver.run();
        } else {
            handOver(connection);
        }
    }

    /** A connection on a thread of its own shares that with no other client's. */
    @Override
    public long takeUsefulBytes() {
        return isOnEngineThread ? receiver.takeAcceptedBytes() : 0;
    }

    /** The application gets each large range while it is still in the cache. Frames that come meanwhile ask again. */
    private void handOver(Connection connection) {
        driver.setTime();
        Slot next;
        for (int left = waitingCount(); left > 0 && (next = takeDecoded(connection)) != null; left--) {
            Objects.requireNonNull(next.input).accept(receiver);
            if (next.costBytes >= LARGE_FRAME_BYTES) {
                driver.run();
            }
        }
        driver.run();
    }

    private synchronized int waitingCount() {
        return waiting.size();
    }

    private synchronized @Nullable Slot takeDecoded(Connection connection) {
        Slot first = waiting.peek();
        if (first == null || first.input == null) {
            return null;
        }
        waitingBytes -= waiting.remove().costBytes;
        connection.setReading(waitingBytes < MAX_WAITING_BYTES);
        return first;
    }

    @Override
    public void onClose(Connection connection, TransportException cause) {
        // The text may quote the node, and ends up on a terminal.
        String reason = String.valueOf(cause.getMessage()).replaceAll("\\p{C}", "?");
        join(connection, 0).input = cause.getCause() instanceof ConnectException
                ? engine -> engine.onRefused(reason)
                : cause.reason() == TransportException.Reason.WRONG_VERSION
                        ? engine -> engine.onOtherRelease(reason)
                        : engine -> engine.onClosed(reason);
        onFramesRead(connection);
    }
}
