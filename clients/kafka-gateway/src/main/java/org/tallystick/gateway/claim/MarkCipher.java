package org.tallystick.gateway.claim;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import java.security.GeneralSecurityException;
import org.tallystick.client.positions.StoredValue.Version;

/** Encrypts what the {@link Marks} write. They hold hashes of plain records, with which a rival could test guesses at encrypted ones. */
final class MarkCipher {
    private static final byte[] NO_CONTEXT = {};

    private final Aead cipher;

    MarkCipher(byte[] key) {
        try {
            cipher = new AesGcmJce(key);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES-GCM", e);
        }
    }

    byte[] encrypt(byte[] value) {
        try {
            return cipher.encrypt(value, NO_CONTEXT);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES-GCM", e);
        }
    }

    /** Only the app's own keys can write the register. So what does not decrypt is of level 1, which wrote it in the clear. */
    byte[] decrypt(byte[] value) {
        try {
            return cipher.decrypt(value, NO_CONTEXT);
        } catch (GeneralSecurityException e) {
            return value;
        }
    }

    Version decrypt(Version stored) {
        byte[] value = stored.value();
        return value == null
                ? stored
                : new Version(stored.writes(), stored.offset(), stored.timeMillis(), stored.recovery(), decrypt(value));
    }
}
