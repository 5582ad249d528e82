package org.tallystick.serving;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** A message for any number of clients. A large one is encoded at most once. Thread-safe. */
public final class Reply {
    /** A smaller one is quicker to encode for each client, into memory that is used again, than to keep. */
    private static final int MIN_SHARED_BYTES = 16 * Limits.KIB;

    /** The type, and the count of batches. */
    private static final int DELIVERY_PREFIX_BYTES = 5;

    private final @Nullable ToClient message;

    /** Known for ranges, and otherwise 0. */
    private final int knownBytes;

    private volatile byte @Nullable [] bytes;

    public Reply(ToClient message) {
        this.message = message;
        knownBytes = message instanceof ToClient.Deliver(CertifiedRange range)
                ? DELIVERY_PREFIX_BYTES
                        + range.sizeBytes()
                        + range.certificate().sizeBytes()
                : 0;
    }

    /** A message that ends in a stored range, which the node need not decode. */
    Reply(EncodedRange range) {
        message = null;
        bytes = range.bytes();
        knownBytes = range.bytes().length;
    }

    /** If so, send its {@link #bytes}, and otherwise its {@link #message}. */
    public boolean isWorthSharing() {
        return message == null || knownBytes >= MIN_SHARED_BYTES;
    }

    /** It may have to be decoded. */
    public ToClient message() {
        return message != null ? message : ByteReader.decode(bytes(), ToClient::read);
    }

    int sizeBytes() {
        return knownBytes > 0 ? knownBytes : bytes().length;
    }

    /** The frame's body. It is shared, so do not change it. */
    public byte[] bytes() {
        byte[] encoded = bytes;
        if (encoded == null) {
            ByteWriter out = new ByteWriter(knownBytes).put(Objects.requireNonNull(message));
            encoded = out.size() == out.array().length ? out.array() : out.toArray();
            bytes = encoded;
        }
        return encoded;
    }
}
