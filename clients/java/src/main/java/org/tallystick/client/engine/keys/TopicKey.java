package org.tallystick.client.engine.keys;

import com.google.crypto.tink.prf.Prf;
import com.google.crypto.tink.subtle.PrfHmacJce;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.spec.SecretKeySpec;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.KeyWrapping;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.governance.TopicKeyId;

/** One key of an encrypted topic, from which the keys of its messages follow. */
final class TopicKey implements RecordSealer {
    final TopicKeyId id;
    final byte[] secret;
    private final Prf salts;
    private final Prf messageKeys;

    TopicKey(TopicKeyId id, byte[] secret) {
        this.id = id;
        this.secret = secret;
        salts = hmac(KeyWrapping.derive(secret, "salts", id));
        messageKeys = hmac(KeyWrapping.derive(secret, "message-keys", id));
    }

    static TopicKey fromSeed(byte[] seed, TopicKeyId id) {
        return new TopicKey(id, KeyWrapping.derive(seed, "topic-key", id));
    }

    Digest commitment() {
        return Sha256.hash(Sha256.Domain.TOPIC_KEY, out -> out.put(id).raw(secret));
    }

    @Override
    public byte[] seal(RecordOrigin origin, byte[] plain) {
        byte[] salt = compute(salts, joined(origin, plain), SealedRecord.SALT_BYTES);
        return SealedRecord.seal(id, salt, messageKey(origin, salt), origin, plain);
    }

    /** The origin counts, or a record with a copied salt could get a reader to disclose the key of the original. */
    byte[] messageKey(RecordOrigin origin, byte[] salt) {
        return compute(messageKeys, joined(origin, salt), SealedRecord.KEY_BYTES);
    }

    private static byte[] joined(RecordOrigin origin, byte[] rest) {
        byte[] start = origin.encode();
        byte[] whole = Arrays.copyOf(start, start.length + rest.length);
        System.arraycopy(rest, 0, whole, start.length, rest.length);
        return whole;
    }

    static Prf hmac(byte[] key) {
        try {
            return new PrfHmacJce("HMACSHA256", new SecretKeySpec(key, "HMAC"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Every Java runtime has HMAC-SHA256", e);
        }
    }

    static byte[] compute(Prf function, byte[] input, int length) {
        try {
            return function.compute(input, length);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HMAC-SHA256 gives " + length + " bytes", e);
        }
    }
}
