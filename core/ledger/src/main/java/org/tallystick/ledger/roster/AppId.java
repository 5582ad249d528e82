package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.PublicKeys;
import org.tallystick.ledger.crypto.VerifyingKey;

/**
 * An application of one member. Both of its keys are part of its identity, so not even its own member can speak for it:
 * a credential with another key names another app.
 */
public record AppId(int member, String name, PublicKeys keys) implements Encodable {
    public AppId {
        Names.require(name);
    }

    public int sizeBytes() {
        return 3 + name.length() + VerifyingKey.BYTES + AgreementKey.BYTES;
    }

    public static AppId read(ByteReader in) {
        return new AppId(in.u8(), in.string(Names.MAX_LENGTH), PublicKeys.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member).string(name).put(keys);
    }
}
