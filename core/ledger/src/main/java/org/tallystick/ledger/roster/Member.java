package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.VerifyingKey;

/** An organization. Its authority key signs the roster, its votes and its apps' credentials. */
public record Member(String name, VerifyingKey authority) implements Encodable {
    public Member {
        Names.require(name);
    }

    static Member read(ByteReader in) {
        return new Member(in.string(Names.MAX_LENGTH), VerifyingKey.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.string(name).put(authority);
    }
}
