package org.tallystick.ledger.crypto;

import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Why something is signed. The signed bytes name the purpose, algorithm and exchange, so none can be reused. */
public enum SignaturePurpose {
    /** A node's statements: its votes and the like. */
    ENVELOPE("envelope"),
    /** A publisher's slices. */
    REQUEST("request"),
    /** A member's consent to a new group. */
    CHARTER("charter"),
    /** A member's approval or rejection of a motion. */
    VOTE("vote"),
    /** A node's word on what it holds, for a recovery. */
    REPORT("report"),
    /** A node's word that a file holds all that it has supplied for a recovery. */
    SUPPLY("supply"),
    /** A member's consent to a recovery. */
    RECOVERY("recovery"),
    /** A member's word that an app is its own. */
    CREDENTIAL("credential"),
    /** A member's word that it agrees to a roster. */
    ROSTER("roster"),
    /** A member's word that an encryption key is its own. */
    ENCRYPTION_KEY("encryption-key"),
    /** An owner's word on who reads its encrypted topic. */
    KEY_GRANT("key-grant"),
    /** A member's word that an app may be handed the keys of encrypted topics. */
    KEY_PASS("key-pass"),
    /** A node's word on its own state, in answer to clients' nonces. */
    STANDING("standing"),
    /** A node's word on how far a topic had come. */
    ENDS("ends"),
    /** Never sent. An app signs to draw a nonce that nobody else can foresee. */
    NONCE("nonce"),
    /** A node's or app's word that a TLS key is its own. */
    TLS_KEY("tls-key");

    /** Room for the longest usual body, which is an envelope's. */
    private static final int USUAL_BODY_BYTES = 48;

    private final String label;

    SignaturePurpose(String name) {
        label = "tallystick/1/ed25519/" + name;
    }

    /** The bytes to sign. */
    public byte[] message(Digest exchange, Encodable body) {
        var out = new ByteWriter(Short.BYTES + label.length() + Digest.BYTES + USUAL_BODY_BYTES).string(label);
        exchange.write(out);
        return out.put(body).toArray();
    }
}
