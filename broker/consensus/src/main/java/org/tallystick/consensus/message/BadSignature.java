package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/** "A peer gave me this slice, and its signature is bad." It has all that the receiver needs to see for itself. */
public record BadSignature(SliceHeader header, Authorship authorship, Authenticator authenticator)
        implements PeerMessage {
    static final int TYPE = 12;

    public static BadSignature of(Slice slice, Authenticator authenticator) {
        return new BadSignature(slice.header(), slice.authorship(), authenticator);
    }

    /** The member whose app the slice names. */
    public int issuer() {
        return header.publisher().app().member();
    }

    static BadSignature readBody(ByteReader in) {
        return new BadSignature(SliceHeader.read(in), Authorship.read(in), Authenticator.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(header).put(authorship).put(authenticator);
    }
}
