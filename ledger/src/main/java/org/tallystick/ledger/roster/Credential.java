package org.tallystick.ledger.roster;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Purpose;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;

/** A member's signed word that an app is its own and may use the exchange. */
public record Credential(AppId app, Signature issuerSignature) implements Encodable {
    public static Credential issue(Digest exchange, SigningKey authority, AppId app) {
        return new Credential(app, authority.sign(Purpose.CREDENTIAL.message(exchange, app)));
    }

    public boolean isValidIn(Roster roster) {
        return app.member() < roster.members().size()
                && roster.members()
                        .get(app.member())
                        .authority()
                        .verifies(Purpose.CREDENTIAL.message(roster.exchange(), app), issuerSignature);
    }

    public static Credential read(ByteReader in) {
        return new Credential(AppId.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(app).put(issuerSignature);
    }
}
