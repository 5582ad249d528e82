package org.tallystick.client.model;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidAlgorithmParameterException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.TopicKeyId;

/**
 * A record of an encrypted topic. Each has a key of its own, so showing that key opens no other.
 *
 * @param salt with the topic's key, it gives the message's key
 * @param commitment the hash of the message's key. AES-GCM alone would let one ciphertext open under two keys, as two texts
 * @param ciphertext a view of the record that it was decoded from
 */
public record SealedRecord(TopicKeyId keyId, byte[] salt, Digest commitment, ByteBuffer ciphertext) {
    public static final int SALT_BYTES = 24;
    public static final int KEY_BYTES = 32;
    private static final int HEADER_BYTES = 1 + TopicKeyId.BYTES + SALT_BYTES + Digest.BYTES;
    private static final int TAG_BYTES = 16;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

    /** In the place where a plain record names its {@link Compression}. */
    private static final int MARK = 0x80;

    /** A key encrypts one text only, because the salt is a keyed hash of that text and its origin. So the nonce can be fixed. */
    private static final GCMParameterSpec NONCE = new GCMParameterSpec(8 * TAG_BYTES, new byte[12]);

    /** The JDK's, which is what Tink calls. Tink's own interface draws the nonce, and a resend must have the same bytes (P4). */
    private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(SealedRecord::newCipher);

    private static Cipher newCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has AES-GCM", e);
        }
    }

    private static Cipher cipherFor(int mode, byte[] messageKey, RecordOrigin origin) throws GeneralSecurityException {
        var key = new SecretKeySpec(messageKey, "AES");
        Cipher cipher = CIPHER.get();
        try {
            cipher.init(mode, key, NONCE);
        } catch (InvalidAlgorithmParameterException repeated) {
            // A cipher refuses to encrypt twice running under one key and nonce, as it must for a resend.
            cipher = newCipher();
            cipher.init(mode, key, NONCE);
        }
        cipher.updateAAD(origin.encode());
        return cipher;
    }

    /** @param messageKey one that is never used for another text or origin */
    public static byte[] seal(TopicKeyId keyId, byte[] salt, byte[] messageKey, RecordOrigin origin, byte[] plain) {
        byte[] record = new ByteWriter(plain.length + OVERHEAD_BYTES)
                .u8(MARK)
                .put(keyId)
                .raw(salt)
                .put(commitmentTo(messageKey))
                .array();
        try {
            cipherFor(Cipher.ENCRYPT_MODE, messageKey, origin).doFinal(plain, 0, plain.length, record, HEADER_BYTES);
            return record;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("AES-GCM takes any text", e);
        }
    }

    public static boolean isSealed(byte[] record) {
        return record.length >= OVERHEAD_BYTES && record[0] == (byte) MARK;
    }

    /** @throws MalformedException if the publisher logged something else, which no broker checks */
    public static SealedRecord decode(ByteBuffer record) {
        var in = new ByteReader(record);
        MalformedException.require(
                in.remaining() >= OVERHEAD_BYTES && in.u8() == MARK, "its publisher did not encrypt it");
        return new SealedRecord(
                TopicKeyId.read(in),
                in.raw(SALT_BYTES),
                Digest.read(in),
                record.slice(record.position() + HEADER_BYTES, record.remaining() - HEADER_BYTES));
    }

    /** @throws MalformedException unless it was sealed with this key, for this origin */
    public byte[] open(byte[] messageKey, RecordOrigin origin) {
        MalformedException.require(
                commitmentTo(messageKey).equals(commitment), "its publisher sealed it with another key");
        try {
            var plain = ByteBuffer.allocate(ciphertext.remaining() - TAG_BYTES);
            cipherFor(Cipher.DECRYPT_MODE, messageKey, origin).doFinal(ciphertext.duplicate(), plain);
            return plain.array();
        } catch (GeneralSecurityException e) {
            throw new MalformedException("its publisher sealed it wrongly, or copied another message");
        }
    }

    private static Digest commitmentTo(byte[] messageKey) {
        return Sha256.hash(Sha256.Domain.MESSAGE_KEY, messageKey, 0, messageKey.length);
    }
}
