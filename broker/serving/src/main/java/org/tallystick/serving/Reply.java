package org.tallystick.serving;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.ToClient;

/** One frame for any number of clients. A large one is encoded at most once. Thread-safe. */
public final class Reply implements Encodable {
    /** A smaller one is quicker to encode for each client, into memory that is used again, than to keep. */
    private static final int MIN_SHARED_BYTES = 16 * Limits.KIB;

    /** The type, and the count of batches. */
    private static final int DELIVERY_PREFIX_BYTES = 5;

    /** Null for a stored range. */
    private final @Nullable ProofFrame frame;

    /** Known for a lone range, and otherwise 0. */
    private final int knownBytes;

    private volatile byte @Nullable [] bytes;

    public Reply(ToClient message) {
        frame = new ProofFrame(List.of(message));
        knownBytes = message instanceof ToClient.Deliver(CertifiedRange range)
                ? DELIVERY_PREFIX_BYTES
                        + range.sizeBytes()
                        + range.certificate().sizeBytes()
                : 0;
    }

    Reply(ProofFrame frame) {
        this.frame = frame;
        knownBytes = 0;
    }

    /** A message that ends in a stored range, which the node need not decode. */
    Reply(byte[] encoded) {
        frame = null;
        bytes = encoded;
        knownBytes = encoded.length;
    }

    /** If so, send its {@link #bytes}, and otherwise {@link #write} it. */
    public boolean isWorthSharing() {
        return frame == null || knownBytes >= MIN_SHARED_BYTES;
    }

    /** They may have to be decoded. */
    public List<ToClient> messages() {
        return frame != null ? frame.parts() : ByteReader.decode(bytes(), ProofFrame::messagesOf);
    }

    int sizeBytes() {
        return knownBytes > 0 ? knownBytes : bytes().length;
    }

    @Override
    public void write(ByteWriter out) {
        if (frame != null) {
            frame.write(out);
        } else {
            out.raw(bytes());
        }
    }

    /** The frame's body. It is shared, so do not change it. */
    public byte[] bytes() {
        byte[] encoded = bytes;
        if (encoded == null) {
            ByteWriter out = new ByteWriter(knownBytes).put(Objects.requireNonNull(frame));
            encoded = out.size() == out.array().length ? out.array() : out.toArray();
            bytes = encoded;
        }
        return encoded;
    }
}
