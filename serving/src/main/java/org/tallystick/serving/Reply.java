package org.tallystick.serving;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** A message for clients, encoded at most once however many of them get it. Thread-safe. */
public final class Reply {
    private static final int PROOF_BYTES = 2048;
    /** The type, and the count of batches. */
    private static final int DELIVERY_PREFIX_BYTES = 5;

    private final @Nullable ToClient message;
    private volatile byte @Nullable [] bytes;

    public Reply(ToClient message) {
        this.message = message;
    }

    /** A message that ends in a stored range, which the node need not decode. */
    Reply(EncodedRange range) {
        message = null;
        bytes = range.bytes();
    }

    /** It may have to be decoded, so send {@link #bytes} where that will do. */
    public ToClient message() {
        return message != null ? message : ByteReader.decode(bytes(), ToClient::read);
    }

    /** The frame's body. It is shared, so do not change it. */
    public byte[] bytes() {
        byte[] encoded = bytes;
        if (encoded == null) {
            ToClient known = Objects.requireNonNull(message);
            ByteWriter out = new ByteWriter(expectedBytes(known)).put(known);
            encoded = out.size() == out.array().length ? out.array() : out.toArray();
            bytes = encoded;
        }
        return encoded;
    }

    /** Exact for a delivery, which saves a copy of it. */
    private static int expectedBytes(ToClient message) {
        return switch (message) {
            case ToClient.Deliver(CertifiedRange range) ->
                DELIVERY_PREFIX_BYTES + range.sizeBytes() + range.certificate().sizeBytes();
            case ToClient.Logged _ -> PROOF_BYTES;
            default -> 128;
        };
    }
}
