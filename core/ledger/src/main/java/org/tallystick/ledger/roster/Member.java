package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.VerifyingKey;

/** An organization. Its authority key signs the roster, its votes and its apps' credentials. */
public record Member(String name, VerifyingKey authority) implements Encodable {
    /** No signature is valid under it, since it is not of prime order. */
    static final VerifyingKey NO_KEY = new VerifyingKey(new byte[VerifyingKey.BYTES]);

    private static final String NOBODY = "(seat ";

    public Member {
        if (!name.startsWith(NOBODY) || !authority.equals(NO_KEY)) {
            Names.require(name);
        }
    }

    /** Stands for the holder of a seat that has none. No member can have such a name, so it has no rights, and it signs nothing. */
    static Member nobodyIn(int seat) {
        return new Member(NOBODY + seat + ")", NO_KEY);
    }

    boolean isNobody() {
        return name.startsWith(NOBODY);
    }

    static Member read(ByteReader in) {
        String name = in.string(Names.MAX_LENGTH);
        Names.require(name);
        return new Member(name, VerifyingKey.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.string(name).put(authority);
    }
}
