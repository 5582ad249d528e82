package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;

/** A node has jumped to a trim point, and stored the first batch after it. A recovery then loses the checkpoint that proved the jump. */
class LostTrimProofTest {
    private static final int PARTITION = 9;

    private final BatchSource source = new BatchSource();
    private final ModelLog log = new ModelLog(PARTITION);
    private final List<JournalRecord> jump = new ArrayList<>();
    private final Batch mark;
    private final Snapshot start;

    LostTrimProofTest() {
        log.batches.add(source.batch(PARTITION, 0, new byte[1]));
        ChainHead before = log.head();
        LogSummary summary = log.summaryAt(1);
        start = Objects.requireNonNull(log.checkpointAt(1).checkpoint()).here();
        Snapshot genesis = summary.start();
        mark = Batch.checkpointAfter(before, 0, 0, 1, 0, new Checkpoint(start, genesis, Retention.DEFAULT));
        Batch lost = trimAfter(trimAfter(mark, 2), 3);
        var proof = SampleRecords.quorum(Phase.ATTEST, List.of(Leaf.of(0, lost)), new Random(1));
        var trim = CertifiedCheckpoint.of(new CertifiedRange(List.of(lost), proof.proofOf(0)), 0);
        jump.add(new JournalRecord.Skipped(new LogStart(trim, summary.history(), log.entriesAt(1))));
        jump.addAll(source.certified(List.of(mark)));
    }

    /** Readers refuse the lost one, and could not get past the trim point until the new log was as long as the old. */
    @Test
    void theNewLogsCheckpointTakesItsPlaceThoughItIsLower() {
        Batch next = trimAfter(mark, 1000);
        var store = new TestStore(1);
        store.run(List.of(jump, source.certified(List.of(next)))).close();

        try (Store restarted = store.start()) {
            assertThat(restarted.checkpoint(PARTITION).orElseThrow().batch().header())
                    .isEqualTo(next.header());
        }
    }

    /** A restarted node must know that it has marks to learn. */
    @Test
    void theSummaryLacksMarksUntilThen() {
        var store = new TestStore(1);
        store.run(List.of(jump)).close();

        try (Store restarted = store.start()) {
            LogSummary summary = Objects.requireNonNull(
                    restarted.recovered().partitions().getLast().summary());
            assertThat(LogSummary.read(new ByteReader(summary.encode())).lacksMarks())
                    .isTrue();
            summary.add(trimAfter(mark, 1000));
            assertThat(summary.lacksMarks()).isFalse();
        }
    }

    private Batch trimAfter(Batch parent, long timeMillis) {
        var here = new Snapshot(
                parent.head(), start.totalBytes(), start.historyRoot(), start.publishers(), start.sequencesRoot());
        return Batch.checkpointAfter(
                parent.head(), 0, 0, timeMillis, 0, new Checkpoint(here, start, Retention.DEFAULT));
    }
}
