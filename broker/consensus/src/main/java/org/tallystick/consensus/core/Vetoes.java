package org.tallystick.consensus.core;

import java.util.List;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;

/**
 * The ways in which the heuristics may hold the core back. Every answer is safe, because it can only withhold a vote. For progress
 * each veto needs a release that needs no vote (P8), and docs/reference/tuning.md lists them.
 */
public interface Vetoes {
    /** Whether there is room for a new batch of this leader's. The core asks again when the partition next changes. */
    boolean hasRoomFor(Partition partition, int leader, Batch batch);

    /** Whether the batch's publishers are within their rates. The core asks once. */
    boolean isWithinRates(int leader, Batch batch);

    /** Whether a checkpoint lets the records before it age. The core asks once. */
    boolean statesEnoughTime(Partition partition, Batch checkpoint);

    /** Whether to store a batch that a quorum has committed without this replica. */
    boolean mayStore(Batch batch);

    /** While it may not, the replica only takes what others certify. {@link Core#retryAll} must follow. */
    boolean mayVote();

    /** Asks for a view that came before this time no longer count. */
    long oldestLiveAsk(Partition partition);

    /** Whether a leader may start its view from its certified head. If not, it gathers locks and sends a new view message. */
    boolean mayStartFromHead(Partition partition);

    /** Whether a leader that could start its view from these should wait for more. */
    boolean delaysStart(Partition partition, List<Signed<Statement.ViewChange>> viewChanges);
}
