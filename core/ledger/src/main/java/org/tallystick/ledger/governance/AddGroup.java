package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Charter;

/** A record of the governance log that adds the next group. Any app may submit it: the members' consent is in the charter. */
public record AddGroup(Charter charter) implements Encodable {
    static final int TYPE = 2;

    static boolean isTypeOf(byte[] record) {
        return record.length > 0 && record[0] == TYPE;
    }

    public static AddGroup read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        return new AddGroup(Charter.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(charter);
    }
}
