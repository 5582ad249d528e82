package org.tallystick.ledger.roster;

import java.util.List;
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
    /** From one of the seat's keys. If a change of level 3 brought that in, it signs the member's name too. */
    public static Credential issue(Roster roster, SigningKey authority, AppId app) {
        return new Credential(
                app,
                authority.sign(messagesOf(authority.verifyingKey(), app, roster).get(0)));
    }

    /** Without the member's name, which the founding roster fixes for a founding key. */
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
        return roster.seatHistory().issuersIn(Math.min(epoch, roster.epoch()), app.member()).stream()
                .anyMatch(key -> messagesOf(key, app, roster).stream()
                        .anyMatch(message -> signatures.verifies(key, message, issuerSignature)));
    }

    /** The authority key that signed it, which may be one whose credentials are void. Null if its seat never had that key. */
    public @Nullable VerifyingKey issuerIn(Roster roster) {
        if (app.member() >= roster.members().size()) {
            return null;
        }
        return roster.seatHistory().authoritiesOf(app.member()).stream()
                .filter(key -> messagesOf(key, app, roster).stream()
                        .anyMatch(message -> key.verifies(message, issuerSignature)))
                .findFirst()
                .orElse(null);
    }

    /**
     * What that key may have signed, the better form first. A recovery can lose the change that brought a key in, and its proof stays
     * valid. If the key comes in again under another name, only the signed name keeps a receipt from bearing either (P10).
     */
    private static List<byte[]> messagesOf(VerifyingKey issuer, AppId app, Roster roster) {
        byte[] bare = SignaturePurpose.CREDENTIAL.message(roster.exchange(), app);
        return roster.seatHistory()
                .admissionOf(app.member(), issuer)
                .filter(Amendment::bindsName)
                .map(admission -> admission.change().holder().name())
                .map(name -> List.of(
                        SignaturePurpose.CREDENTIAL.message(
                                roster.exchange(), out -> out.put(app).string(name)),
                        bare))
                .orElse(List.of(bare));
    }

    public static Credential read(ByteReader in) {
        return new Credential(AppId.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(app).put(issuerSignature);
    }
}
