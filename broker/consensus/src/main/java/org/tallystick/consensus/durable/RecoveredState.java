package org.tallystick.consensus.durable;

import java.util.List;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;

/**
 * What a replica starts from.
 *
 * @param hasAmnesia true if the journal says so, or if recovery found that it lost something that was synced
 * @param governance every certified batch of the governance log, in order
 * @param partitions those that the journal mentions
 */
public record RecoveredState(
        long counter,
        boolean hasAmnesia,
        List<Signed<Statement.Progress>> witnessed,
        List<Batch> governance,
        List<RecoveredPartition> partitions,
        JournalRecord.RecoveryStatus recovery,
        JournalRecord.Starts starts) {
    public static final RecoveredState EMPTY = new RecoveredState(
            0, false, List.of(), List.of(), List.of(), JournalRecord.RecoveryStatus.NONE, JournalRecord.Starts.NONE);

    /**
     * The same disk, once it is known to be an old one. A later copy of it may have enacted the recovery for which it has reported,
     * and voted since. So that report gets another counter, and no plan that was signed with it excuses this disk (P7).
     */
    public RecoveredState afterRollback() {
        var status =
                recovery.withReport(recovery.reportedFor(), recovery.reportCounter() + (recovery.isHalted() ? 1 : 0));
        return new RecoveredState(counter, true, witnessed, governance, partitions, status, starts);
    }
}
