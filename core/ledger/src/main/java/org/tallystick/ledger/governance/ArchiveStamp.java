package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * A record of the governance log that changes nothing, at any level. It shows that some files existed in its epoch, before later changes of
 * the roster retired their keys. Any app may log one, out of its share.
 *
 * @param root that of a tree over the files' hashes
 */
public record ArchiveStamp(Digest root) implements Encodable {
    static final int TYPE = 70;

    static ArchiveStamp read(ByteReader in) {
        in.skip(1);
        return new ArchiveStamp(Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(root);
    }
}
