package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Names;

/**
 * Voids credentials for good. That is their member's own affair.
 *
 * @param key the signing key of one credential, or null for every credential that has or will have the app's name
 * @param isReplaced the member's word that the key has not leaked, so that the positions which it has saved still count. Its last word holds
 */
public record Revoke(String member, String app, @Nullable VerifyingKey key, boolean isReplaced) implements Change {
    static final int TYPE = 22;
    static final int TYPE_IF_REPLACED = 23;

    public Revoke {
        Names.require(member);
        Names.require(app);
        MalformedException.require(
                key != null || !app.equals(Courier.NAME),
                "the name 'authority' carries its member's votes, and cannot be revoked");
        MalformedException.require(key != null || !isReplaced, "only one key can be replaced, and not an app's name");
    }

    /** Of credentials that may have leaked. */
    public Revoke(String member, String app, @Nullable VerifyingKey key) {
        this(member, app, key, false);
    }

    @Override
    public int level() {
        return isReplaced ? FormatLevel.THIRD : FormatLevel.FIRST;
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
                        List.of(new Difference(
                                subject(),
                                isValid ? "valid" : "revoked",
                                isReplaced ? "revoked as replaced" : "revoked")),
                        () -> catalog.revoke(this)));
    }

    static Revoke read(ByteReader in) {
        boolean isReplaced = in.u8() == TYPE_IF_REPLACED;
        return new Revoke(
                in.string(Names.MAX_LENGTH), in.string(Names.MAX_LENGTH), in.optional(VerifyingKey::read), isReplaced);
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(isReplaced ? TYPE_IF_REPLACED : TYPE).string(member).string(app).optional(key);
    }
}
