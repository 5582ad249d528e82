package org.tallystick.config;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.AgreementSecret;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.KeyAnnouncement;
import org.tallystick.ledger.governance.MemberKey;

/** What opens a member's encrypted topics. It follows from an authority key, which cannot be worked out from it. */
public final class MemberSecret {
    private final byte[] secret;
    private final AgreementSecret wrapping;
    private final SigningKey granting;

    private MemberSecret(byte[] secret) {
        this.secret = secret;
        wrapping = new AgreementSecret(KeyWrapping.derive(secret, "wrapping", out -> {}));
        granting = new SigningKey(KeyWrapping.derive(secret, "granting", out -> {}));
    }

    /** @param authorities the member's present authority key, and then all its earlier ones */
    public static KeyAnnouncement announcement(Digest exchange, String member, List<SigningKey> authorities) {
        SigningKey present = authorities.get(0);
        MemberSecret secret = of(exchange, present);
        var key = new MemberKey(
                member, present.verifyingKey(), secret.wrapping.publicKey(), secret.granting.verifyingKey());
        return KeyAnnouncement.sign(exchange, key, authorities);
    }

    public static MemberSecret of(Digest exchange, SigningKey authority) {
        return new MemberSecret(KeyWrapping.derive(authority.seed(), "member-secret", exchange));
    }

    static byte[] join(List<MemberSecret> secrets) {
        var joined = new ByteWriter();
        secrets.forEach(one -> joined.raw(one.secret));
        return joined.toArray();
    }

    static List<MemberSecret> split(byte[] joined) {
        return new ByteReader(joined)
                .repeat(joined.length / KeyWrapping.KEY_BYTES, in -> new MemberSecret(in.raw(KeyWrapping.KEY_BYTES)));
    }

    public boolean isOf(MemberKey key) {
        return granting.verifyingKey().equals(key.granting());
    }

    public AgreementSecret wrapping() {
        return wrapping;
    }

    public SigningKey granting() {
        return granting;
    }

    public byte[] derive(String purpose, Encodable context) {
        return KeyWrapping.derive(secret, purpose, context);
    }
}
