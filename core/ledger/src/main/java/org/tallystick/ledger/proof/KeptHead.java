package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * The last batch of one partition that a recovery kept. It is a member's word and proves nothing, so a client believes it only
 * from f + 1 members.
 *
 * @param recovery the recovery's number
 * @param height 0 if it kept none
 */
public record KeptHead(int recovery, long height, Digest batchHash) implements Encodable {
    /** True for a leaf from before the recovery that is surely neither this batch nor an ancestor of it. */
    public boolean givesUp(Leaf leaf) {
        return LeaderSchedule.recoveryOf(leaf.view()) < recovery
                && (leaf.height() > height
                        || (leaf.height() == height && !leaf.batchHash().equals(batchHash)));
    }

    public static KeptHead read(ByteReader in) {
        return new KeptHead(in.u32(), in.u64(), Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(recovery).i64(height).put(batchHash);
    }
}
