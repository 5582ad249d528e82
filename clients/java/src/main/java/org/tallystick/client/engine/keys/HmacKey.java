package org.tallystick.client.engine.keys;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A key for HMAC-SHA256. */
final class HmacKey {
    private static final String ALGORITHM = "HmacSHA256";

    /** One for each thread, keyed anew for each use. Tink keeps one for each key, which is cold when a message comes, and slower. */
    private static final ThreadLocal<Mac> ENGINE = ThreadLocal.withInitial(HmacKey::newEngine);

    private final byte[] secret;

    HmacKey(byte[] secret) {
        this.secret = secret;
    }

    private static Mac newEngine() {
        try {
            return Mac.getInstance(ALGORITHM);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has HMAC-SHA256", e);
        }
    }

    /** The 32 bytes for these parts, end to end. */
    byte[] hash(byte[]... parts) {
        Mac engine = ENGINE.get();
        try {
            engine.init(new SecretKeySpec(secret, ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HMAC takes any key", e);
        }
        for (byte[] part : parts) {
            engine.update(part);
        }
        return engine.doFinal();
    }
}
