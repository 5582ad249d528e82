package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * What the recoveries kept of one partition. It is a member's word and proves nothing, so a client believes it only from f + 1
 * members.
 *
 * @param recovery the last recovery's number
 * @param line that recovery's base, then the base of the recovery in whose views this one lies, and so on. What an earlier
 *     recovery gave up can lie below the last base
 */
public record KeptHead(int recovery, List<Leaf> line) implements Encodable {

    /** True for a batch, certified in the views of recovery {@code since}, that is surely no part of the kept log. */
    public boolean givesUp(long since, long height, Digest hash) {
        long number = recovery;
        for (int i = 0; i < line.size() && number > since; i++) {
            Leaf base = line.get(i);
            number = LeaderSchedule.recoveryOf(base.view());
            if (number < since
                    || height > base.height()
                    || (height == base.height() && !hash.equals(base.batchHash()))) {
                return true;
            }
        }
        return false;
    }

    public boolean givesUp(Leaf leaf) {
        return givesUp(LeaderSchedule.recoveryOf(leaf.view()), leaf.height(), leaf.batchHash());
    }

    public static KeptHead read(ByteReader in) {
        return new KeptHead(in.u32(), in.list(LeaderSchedule.MAX_RECOVERY, Leaf::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(recovery).list(line);
    }
}
