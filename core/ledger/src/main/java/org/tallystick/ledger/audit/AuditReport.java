package org.tallystick.ledger.audit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.evidence.EvidenceSet;
import org.tallystick.ledger.evidence.ProvenOffence;

/** Fills up as an audit runs, so that another thread can show the progress. Thread-safe. */
public final class AuditReport {
    private static final int MAX_LISTED_PROBLEMS = 1000;

    private final List<String> problems = new ArrayList<>();
    private final EvidenceSet evidenceSet = new EvidenceSet();
    private long problemCount;
    private long work;
    private long workDone;
    private long partitions;
    private long batches;
    private long records;
    private long unsignedRecords;
    private long inconclusiveLogs;
    private boolean isConfirmed = true;

    /** In any unit, such as bytes or heights. */
    public synchronized void expect(long more) {
        work += more;
    }

    public synchronized void advance(long by) {
        workDone += by;
    }

    public synchronized double fractionDone() {
        return work == 0 ? 0 : Math.min(1, (double) workDone / work);
    }

    public synchronized void onPartition() {
        partitions++;
    }

    public synchronized void onVerified(ChainAudit.@Nullable Extent extent) {
        if (extent != null) {
            batches += extent.last().height() - extent.first().height() + 1;
            records += extent.records();
            unsignedRecords += extent.unsignedRecords();
            inconclusiveLogs += extent.isConclusive() ? 0 : 1;
        }
    }

    /** For a log whose missing start is excused by retired keys alone. */
    public synchronized void onInconclusiveStart() {
        inconclusiveLogs++;
    }

    /** @param problem says where, and how */
    public synchronized void onProblem(String problem) {
        if (problemCount++ < MAX_LISTED_PROBLEMS) {
            problems.add(problem);
        }
    }

    /** For the problem that no quorum has said where a log ends, or which of its branches a recovery has kept. */
    public synchronized void onUnconfirmed(String problem) {
        isConfirmed = false;
        onProblem(problem);
    }

    /** False after {@link #onUnconfirmed}. What was read is certified, but may be neither all of the log nor still in it. */
    public synchronized boolean isConfirmed() {
        return isConfirmed;
    }

    public synchronized void onEvidence(ProvenOffence found) {
        evidenceSet.add(found);
    }

    /**
     * @param problems the first thousand
     * @param inconclusiveLogs how many of the logs begin or end with a certificate whose keys are mostly retired
     */
    public record Summary(
            long partitions,
            long batches,
            long records,
            long unsignedRecords,
            long inconclusiveLogs,
            long problemCount,
            List<String> problems,
            List<ProvenOffence> cases) {}

    public synchronized Summary summary() {
        return new Summary(
                partitions,
                batches,
                records,
                unsignedRecords,
                inconclusiveLogs,
                problemCount,
                List.copyOf(problems),
                List.copyOf(evidenceSet.cases()));
    }
}
