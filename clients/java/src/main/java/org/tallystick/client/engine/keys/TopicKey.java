package org.tallystick.client.engine.keys;

import java.util.Arrays;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.client.model.RecordSealer;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.grants.KeyChain;
import org.tallystick.ledger.governance.TopicKeyId;

/** One key of an encrypted topic, from which the keys of its messages follow. */
final class TopicKey implements RecordSealer {
    final TopicKeyId id;
    private final HmacKey salts;
    private final HmacKey messageKeys;

    TopicKey(KeyChain chain, int step) {
        id = chain.id().at(step);
        byte[] secret = chain.keyAt(step);
        salts = new HmacKey(KeyWrapping.derive(secret, "salts", id));
        messageKeys = new HmacKey(KeyWrapping.derive(secret, "message-keys", id));
    }

    @Override
    public byte[] seal(RecordOrigin origin, byte[] plain) {
        byte[] salt = Arrays.copyOf(salts.hash(origin.encode(), plain), SealedRecord.SALT_BYTES);
        return SealedRecord.seal(id, salt, messageKey(origin, salt), origin, plain);
    }

    /** The origin counts, or a record with a copied salt could get a reader to disclose the key of the original. */
    byte[] messageKey(RecordOrigin origin, byte[] salt) {
        return messageKeys.hash(origin.encode(), salt);
    }
}
