package org.tallystick.serving;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.wire.ToClient;

/** A message for clients, encoded at most once however many of them get it. Thread-safe. */
public final class Reply {
    private static final int PROOF_BYTES = 1536;

    private final ToClient message;
    private volatile byte @Nullable [] bytes;

    public Reply(ToClient message) {
        this.message = message;
    }

    public ToClient message() {
        return message;
    }

    /** The frame's body. It is shared, so do not change it. */
    public byte[] bytes() {
        byte[] encoded = bytes;
        if (encoded == null) {
            var out = new ByteWriter(expectedBytes());
            message.write(out);
            encoded = out.toArray();
            bytes = encoded;
        }
        return encoded;
    }

    private int expectedBytes() {
        return switch (message) {
            case ToClient.Deliver deliver -> deliver.range().sizeBytes() + PROOF_BYTES;
            case ToClient.Logged _ -> PROOF_BYTES;
            default -> 128;
        };
    }
}
