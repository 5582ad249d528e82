package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;

/**
 * A node's signed word on how long its own member's apps wait for their acknowledgements. It is no vote, and needs no sync.
 *
 * @param timeMillis by the signer's wall clock
 */
public record WaitReport(int signer, long timeMillis, int waitMillis, Signature signature) implements Encodable {
    /** A report this much older than the present says nothing about it. */
    public static final long LIFETIME_MILLIS = 10_000;

    public static WaitReport sign(
            Roster roster, int group, int signer, SigningKey key, long timeMillis, int waitMillis) {
        return new WaitReport(
                signer,
                timeMillis,
                waitMillis,
                key.sign(message(
                        roster.exchange(), roster.keyEpoch(group, signer), group, signer, timeMillis, waitMillis)));
    }

    byte[] message(Digest exchange, int keyEpoch, int group) {
        return message(exchange, keyEpoch, group, signer, timeMillis, waitMillis);
    }

    private static byte[] message(
            Digest exchange, int keyEpoch, int group, int signer, long timeMillis, int waitMillis) {
        return SignaturePurpose.WAIT.message(
                exchange,
                out -> out.u32(keyEpoch).u16(group).u8(signer).i64(timeMillis).u32(waitMillis));
    }

    public static WaitReport read(ByteReader in) {
        return new WaitReport(in.u8(), in.u64(), in.u32(), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(signer).i64(timeMillis).u32(waitMillis).put(signature);
    }
}
