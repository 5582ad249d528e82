package org.tallystick.ledger.roster;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;

/** A member's signed word that an app is its own and may use the exchange. */
public record Credential(AppId app, Signature issuerSignature) implements Encodable {
    public static Credential issue(Digest exchange, SigningKey authority, AppId app) {
        return new Credential(app, authority.sign(SignaturePurpose.CREDENTIAL.message(exchange, app)));
    }

    public boolean isValidIn(Roster roster) {
        VerifyingKey issuer = issuerIn(roster);
        return issuer != null && roster.seatHistory().issuersOf(app.member()).contains(issuer);
    }

    /** True if it counted for a batch of this epoch, so that the member which then held the seat has issued it. */
    public boolean wasValidIn(int epoch, Roster roster, SignatureCache signatures) {
        if (app.member() >= roster.members().size()) {
            return false;
        }
        byte[] message = SignaturePurpose.CREDENTIAL.message(roster.exchange(), app);
        return roster.seatHistory().issuersIn(Math.min(epoch, roster.epoch()), app.member()).stream()
                .anyMatch(key -> signatures.verifies(key, message, issuerSignature));
    }

    /** The authority key that signed it, which may be one whose credentials are void. Null if its seat never had that key. */
    public @Nullable VerifyingKey issuerIn(Roster roster) {
        if (app.member() >= roster.members().size()) {
            return null;
        }
        byte[] message = SignaturePurpose.CREDENTIAL.message(roster.exchange(), app);
        return roster.seatHistory().authoritiesOf(app.member()).stream()
                .filter(key -> key.verifies(message, issuerSignature))
                .findFirst()
                .orElse(null);
    }

    public static Credential read(ByteReader in) {
        return new Credential(AppId.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(app).put(issuerSignature);
    }
}
