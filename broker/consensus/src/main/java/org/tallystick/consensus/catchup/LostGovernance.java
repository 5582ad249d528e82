package org.tallystick.consensus.catchup;

import java.util.BitSet;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Finds out, for the operator alone, that a following group's node holds decisions which a recovery of group 0 has lost. */
public final class LostGovernance {
    /** The members whose nodes in the parent group have contradicted the batch at {@link #height}. */
    private final BitSet rivals = new BitSet();

    private long height;

    /** A parent may itself be on a lost branch, so only a rival from a recovery that this node's copy does not know counts. */
    public void onParentsReply(int member, HistoryReply reply, Catalog catalog) {
        ChainHead head = catalog.head();
        if (head.height() != height) {
            height = head.height();
            rivals.clear();
        }
        for (CertifiedRange range : reply.ranges()) {
            if (LeaderSchedule.recoveryOf(range.certificate().leaf().view()) > catalog.recovery()
                    && Chain.contradict(range.batches(), head.height(), head.hash())) {
                rivals.set(member);
            }
        }
    }

    public boolean isShownByMoreThan(int maxFaulty) {
        return rivals.cardinality() > maxFaulty;
    }
}
