package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Names;

/**
 * Voids credentials for good. That is their member's own affair.
 *
 * @param key the signing key of one credential, or null for every credential that has or will have the app's name
 */
public record Revoke(String member, String app, @Nullable VerifyingKey key) implements Change {
    static final int TYPE = 22;

    public Revoke {
        Names.require(member);
        Names.require(app);
        MalformedException.require(
                key != null || !app.equals(Courier.NAME),
                "the name 'authority' carries its member's votes, and cannot be revoked");
    }

    @Override
    public String subject() {
        return (key == null ? "every credential" : "the credential with key " + key) + " of app " + member + "/" + app;
    }

    @Override
    public ChangeEffect effectOn(Catalog catalog) {
        boolean isValid = catalog.revocations().heightOf(member, app, key) == Revocations.NEVER;
        return catalog.withMembers(
                Stream.of(member),
                () -> ChangeEffect.of(
                        member,
                        List.of(new Difference(subject(), isValid ? "valid" : "revoked", "revoked")),
                        () -> catalog.revoke(this)));
    }

    static Revoke read(ByteReader in) {
        in.skip(1);
        return new Revoke(in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH), in.optional(VerifyingKey::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(member).string(app).optional(key);
    }
}
