package org.tallystick.client;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.Network;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.transport.Connection;
import org.tallystick.transport.ConnectionHandler;
import org.tallystick.transport.TransportException;

/**
 * Decodes one connection's frames for the engine, in order. Decoding a range is most of the work of checking it, as it
 * hashes every record. So large frames are decoded on helper threads, many at once, which also check the certificate to fill
 * the signature cache. The engine still verifies everything: the helpers only make that quick.
 */
final class FrameReader implements ConnectionHandler {
    private static final int LARGE_FRAME_BYTES = 64 * Limits.KIB;

    /** Beyond this the connection is not read, and TCP holds the node back. */
    private static final int MAX_WAITING_BYTES = 16 * Limits.MIB;

    private static final int FRAME_OVERHEAD_BYTES = 256;

    /** With this many frames waiting, a small cache would forget their signatures before the engine came to them. */
    private static final int DEEP_QUEUE_FRAMES = 16;

    private static final int DEEP_QUEUE_SIGNATURES = 4096;

    private static final class Slot {
        final int costBytes;
        volatile @Nullable Consumer<Network.Receiver> input;

        Slot(int costBytes) {
            this.costBytes = costBytes;
        }
    }

    private final Driver driver;
    private final Network.Receiver receiver;
    private final Executor helpers;
    private final SignatureCache signatures;
    private final Verifier verifier;
    private final Deque<Slot> waiting = new ArrayDeque<>(1);
    private int waitingBytes;

    FrameReader(Driver driver, Network.Receiver receiver, Executor helpers, Roster roster, ProofCache proofs) {
        this.driver = driver;
        this.receiver = receiver;
        this.helpers = helpers;
        this.signatures = proofs.signatures();
        this.verifier = new Verifier(roster, proofs);
    }

    @Override
    public void onFrame(Connection connection, ByteBuffer payload) {
        if (payload.remaining() >= LARGE_FRAME_BYTES) {
            onOwnedFrame(
                    connection,
                    ByteBuffer.allocate(payload.remaining()).put(payload).flip());
        } else if (waiting.isEmpty()) {
            driver.setTime();
            decode(payload, false).accept(receiver);
        } else {
            join(connection, payload).input = decode(payload, false);
        }
    }

    @Override
    public void onOwnedFrame(Connection connection, ByteBuffer payload) {
        if (payload.remaining() < LARGE_FRAME_BYTES) {
            onFrame(connection, payload);
            return;
        }
        Slot slot = join(connection, payload);
        helpers.execute(() -> {
            Consumer<Network.Receiver> input = engine -> engine.onClosed("this client failed to decode a frame");
            try {
                input = decode(payload, true);
            } finally {
                slot.input = input;
                connection.loop().execute(() -> onFramesRead(connection));
            }
        });
    }

    private Slot join(Connection connection, ByteBuffer payload) {
        var slot = new Slot(payload.remaining() + FRAME_OVERHEAD_BYTES);
        waiting.add(slot);
        waitingBytes += slot.costBytes;
        connection.setReading(waitingBytes < MAX_WAITING_BYTES);
        if (waiting.size() == DEEP_QUEUE_FRAMES) {
            signatures.growTo(DEEP_QUEUE_SIGNATURES);
        }
        return slot;
    }

    private Consumer<Network.Receiver> decode(ByteBuffer payload, boolean checksAhead) {
        try {
            ToClient message = ByteReader.decode(payload, ToClient::read);
            CertifiedRange range = checksAhead ? rangeIn(message) : null;
            if (range != null) {
                verifier.verifyQuorum(range.last().header().group(), range.certificate());
            }
            return engine -> engine.onMessage(message);
        } catch (MalformedException | InvalidProofException e) {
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
    public void onFramesRead(Connection connection) {
        if (!waiting.isEmpty()) {
            driver.setTime();
            for (Slot first; (first = waiting.peek()) != null && first.input != null; ) {
                waitingBytes -= waiting.remove().costBytes;
                first.input.accept(receiver);
            }
            connection.setReading(waitingBytes < MAX_WAITING_BYTES);
        }
        driver.run();
    }

    @Override
    public void onClose(Connection connection, TransportException cause) {
        // The text may quote the node, and ends up on a terminal.
        String reason = String.valueOf(cause.getMessage()).replaceAll("\\p{C}", "?");
        var last = new Slot(0);
        last.input = engine -> engine.onClosed(reason);
        waiting.add(last);
        onFramesRead(connection);
    }
}
