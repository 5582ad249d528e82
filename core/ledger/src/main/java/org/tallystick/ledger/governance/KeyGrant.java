package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Names;

/** An owner's list of the readers of its encrypted topic, with a new key wrapped for each. Clients check the signature, and nodes do not. */
public record KeyGrant(Terms terms, Signature signature) implements Encodable {
    static final int TYPE = 49;

    /** A key of 32 bytes under HPKE. */
    public static final int WRAPPED_BYTES = 80;

    public record WrappedKey(String member, byte[] wrapped) implements Encodable {
        private static WrappedKey read(ByteReader in) {
            return new WrappedKey(in.string(Names.MAX_LENGTH), in.raw(WRAPPED_BYTES));
        }

        @Override
        public void write(ByteWriter out) {
            out.string(member).raw(wrapped);
        }
    }

    /**
     * @param topic the ID of the topic's first partition, which no other topic ever has
     * @param number how many grants the topic had before
     * @param commitment the key's hash, so that all readers get the same key
     * @param earlierKeys what else a reader needs, encrypted under the key
     */
    public record Terms(
            int topic,
            int number,
            AppSet readers,
            TopicKeyId keyId,
            Digest commitment,
            List<WrappedKey> wrappedKeys,
            byte[] earlierKeys)
            implements Encodable {
        /** The members that it is wrapped for. */
        public List<String> holders() {
            return wrappedKeys.stream().map(WrappedKey::member).distinct().toList();
        }

        private static Terms read(ByteReader in) {
            return new Terms(
                    in.u32(),
                    in.u32(),
                    AppSet.read(in),
                    TopicKeyId.read(in),
                    Digest.read(in),
                    in.list(Group.MAX_SIZE, WrappedKey::read),
                    in.bytes(Courier.MAX_COMMAND_BYTES));
        }

        @Override
        public void write(ByteWriter out) {
            out.u32(topic)
                    .u32(number)
                    .put(readers)
                    .put(keyId)
                    .put(commitment)
                    .list(wrappedKeys)
                    .bytes(earlierKeys);
        }
    }

    public static KeyGrant sign(Digest exchange, String topic, SigningKey granting, Terms terms) {
        return new KeyGrant(terms, granting.sign(signedBytes(exchange, topic, terms)));
    }

    /** The name is signed too. A quorum could otherwise certify a second log, in which a secret topic has the ID of one that a rival reads. */
    private static byte[] signedBytes(Digest exchange, String topic, Terms terms) {
        return SignaturePurpose.KEY_GRANT.message(
                exchange, out -> out.string(topic).put(terms));
    }

    public boolean isSignedBy(MemberKey owner, Digest exchange, String topic) {
        return KeyRegistry.CHECKED.verifies(owner.granting(), signedBytes(exchange, topic, terms), signature);
    }

    public static KeyGrant read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "it is no grant");
        return new KeyGrant(Terms.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(terms).put(signature);
    }
}
