package org.tallystick.consensus.env;

import java.util.List;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;

/**
 * How much room the node's disk has left. It only ever holds back topics' records. Governance and checkpoints go on, because they
 * are what makes room again (P9), and they cannot use the reserve up: the one has its shares, and the other is due only after records.
 */
public enum DiskSpace {
    ENOUGH,
    /** It takes, proposes and prepares no new records, so a lying leader cannot fill the reserve. It stores what others certify. */
    LOW,
    /** It stores no more records at all, and catches up when there is room again. */
    EXHAUSTED;

    public boolean takesSlicesFor(int partition) {
        return this == ENOUGH || partition == Catalog.GOVERNANCE_PARTITION;
    }

    public boolean mayPrepare(Batch batch) {
        return takesSlicesFor(batch.partition()) || batch.checkpoint() != null;
    }

    /** For batches that a quorum stands behind. */
    public boolean mayStore(List<Batch> batches) {
        return this != EXHAUSTED || batches.stream().allMatch(this::mayPrepare);
    }
}
