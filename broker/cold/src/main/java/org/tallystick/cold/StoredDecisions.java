package org.tallystick.cold;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.trust.EpochProof;

/**
 * What a data folder and a roster that are older than their object store must know to use it.
 *
 * @param enacted the last recovery that the node knew, which tells the segments of a branch that was given up from the others
 * @param changes from the founding roster to the node's latest
 */
record StoredDecisions(RecoveryBases enacted, List<EpochProof> changes) implements Encodable {
    /** A node that is being rebuilt knows less than its store does. A later recovery may have gone back to an earlier roster. */
    boolean reaches(StoredDecisions other) {
        return enacted.number() == other.enacted.number()
                ? changes.size() >= other.changes.size()
                : enacted.number() > other.enacted.number();
    }

    static StoredDecisions read(ByteReader in) {
        return new StoredDecisions(RecoveryBases.read(in), in.list(Integer.MAX_VALUE, EpochProof::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(enacted).list(changes);
    }
}
