package org.tallystick.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Supplier;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** A file's secrets under a passphrase: Argon2id with the second setting of RFC 9106, then AES-256-GCM. */
final class KeyEncryption {
    private static final String SCHEME = "argon2id-64MiB-3-4/aes-256-gcm";
    private static final int MEMORY_KIB = 64 * 1024;
    private static final int PASSES = 3;
    private static final int LANES = 4;
    private static final int SALT_BYTES = 16;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private KeyEncryption() {}

    /** @param kind of secret. It is authenticated, so one kind cannot be passed off as another */
    static ObjectNode encrypt(byte[] secret, String kind, char[] passphrase) {
        byte[] salt = new byte[SALT_BYTES];
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(salt);
        RANDOM.nextBytes(nonce);
        try {
            byte[] encrypted =
                    cipher(Cipher.ENCRYPT_MODE, kind, passphrase, salt, nonce).doFinal(secret);
            HexFormat hex = HexFormat.of();
            return JsonFile.newObject()
                    .put("encryption", SCHEME)
                    .put("salt", hex.formatHex(salt))
                    .put("nonce", hex.formatHex(nonce))
                    .put(kind, hex.formatHex(encrypted));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES-GCM", e);
        }
    }

    static boolean isUsedIn(JsonSection in) {
        return in.has("encryption");
    }

    static byte[] open(JsonSection in, String kind, int secretBytes, Supplier<char[]> passphrase) {
        if (!in.text("encryption").equals(SCHEME)) {
            throw in.wrong("encryption", "must be \"" + SCHEME + "\". Use the release that wrote it");
        }
        byte[] encrypted = in.hex(kind, secretBytes + TAG_BYTES);
        byte[] salt = in.hex("salt", SALT_BYTES);
        byte[] nonce = in.hex("nonce", NONCE_BYTES);
        try {
            return cipher(Cipher.DECRYPT_MODE, kind, passphrase.get(), salt, nonce)
                    .doFinal(encrypted);
        } catch (AEADBadTagException e) {
            throw in.wrong(kind, "does not open with this passphrase. The passphrase is wrong, or the file is damaged");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES-GCM", e);
        }
    }

    private static Cipher cipher(int mode, String kind, char[] passphrase, byte[] salt, byte[] nonce)
            throws GeneralSecurityException {
        var argon = new Argon2BytesGenerator();
        argon.init(new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withVersion(Argon2Parameters.ARGON2_VERSION_13)
                .withMemoryAsKB(MEMORY_KIB)
                .withIterations(PASSES)
                .withParallelism(LANES)
                .withSalt(salt)
                .build());
        byte[] key = new byte[32];
        argon.generateBytes(passphrase, key);
        var cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(8 * TAG_BYTES, nonce));
        cipher.updateAAD(kind.getBytes(StandardCharsets.US_ASCII));
        return cipher;
    }
}
