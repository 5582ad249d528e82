package org.tallystick.ledger.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Signature;

/** What a publisher's slices have in common. A table of these goes with {@link SlimBatches}. */
public record SliceAuthor(PublisherId id, Signature issuerSignature, long session, long previousSession)
        implements Encodable, Comparable<SliceAuthor> {

    public static SliceAuthor read(ByteReader in) {
        return new SliceAuthor(PublisherId.read(in), Signature.read(in), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(id).put(issuerSignature).i64(session).i64(previousSession);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SliceAuthor that
                && id.equals(that.id)
                && session == that.session
                && previousSession == that.previousSession
                && issuerSignature.equals(that.issuerSignature);
    }

    /** It is worked out for every slice, and the signature would add only its cost. */
    @Override
    public int hashCode() {
        return 31 * id.hashCode() + Long.hashCode(session);
    }

    /** An app chooses its sessions, and so its hash codes. An order keeps a hash map quick even so. */
    @Override
    public int compareTo(SliceAuthor other) {
        return Arrays.compare(encode(), other.encode());
    }
}
