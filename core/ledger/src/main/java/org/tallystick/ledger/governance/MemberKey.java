package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Names;

/**
 * The public keys that a member has for encrypted topics. Their secrets follow from one of its authority keys.
 *
 * @param wrapping what topic keys are wrapped for
 * @param granting what signs the {@link KeyGrant}s of its own topics
 */
public record MemberKey(String member, VerifyingKey authority, AgreementKey wrapping, VerifyingKey granting)
        implements Encodable {
    public MemberKey {
        Names.require(member);
    }

    static MemberKey read(ByteReader in) {
        return new MemberKey(
                in.string(Names.MAX_LENGTH), VerifyingKey.read(in), AgreementKey.read(in), VerifyingKey.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.string(member).put(authority).put(wrapping).put(granting);
    }
}
