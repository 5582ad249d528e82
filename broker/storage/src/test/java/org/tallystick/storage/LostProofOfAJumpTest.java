package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** A node jumps to a trim point that is kept, on the word of a checkpoint that a recovery has lost. The new log stays shorter. */
class LostProofOfAJumpTest {
    private static final int PARTITION = 1;

    private final BatchSource source = new BatchSource();
    private final List<JournalRecord> topics = source.createTopics();

    @Test
    void theNewLogsCheckpointsTakeItsPlaceAndTrim() {
        var kept = new ModelLog(PARTITION);
        kept.batches.add(source.batch(PARTITION, 0, new byte[1]));
        Batch mark = kept.checkpointAt(0);
        kept.batches.add(mark);
        Batch record = recordAfter(mark.head(), 1);
        kept.batches.add(record);

        ModelLog lost = kept.plus(List.of());
        for (int publisher = 2; publisher < 6; publisher++) {
            lost.batches.add(recordAfter(lost.head(), publisher));
        }
        long expiry = 2 * kept.retention.millis() + 60_000;
        lost.batches.add(lost.checkpointAt(expiry));
        Batch lostTrim = lost.checkpointAt(2 * expiry);
        var trim = CertifiedCheckpoint.of(new CertifiedRange(List.of(lostTrim), certificateOf(lostTrim)), 0);
        assertThat(trim.checkpoint().start().height()).isOne();

        var journal = new ArrayList<JournalRecord>();
        journal.add(
                new JournalRecord.Skipped(new LogStart(trim, kept.summaryAt(1).history(), kept.entriesAt(1))));
        kept.batches.add(kept.checkpointAt(expiry));
        kept.batches.add(kept.checkpointAt(2 * expiry));
        Batch latest = kept.checkpointAt(3 * expiry);
        kept.batches.add(latest);
        for (Batch batch : kept.batches.subList(1, kept.batches.size())) {
            journal.add(new JournalRecord.Held(batch));
            journal.add(new JournalRecord.Adopted(certificateOf(batch)));
        }
        Snapshot start = kept.summaryAt(kept.height()).start();
        assertThat(start.height()).as("the new log's trim point").isGreaterThan(record.height());

        var store = new TestStore(1);
        store.run(List.of(topics, journal)).close();
        try (Store restarted = store.start()) {
            assertThat(restarted.checkpoint(PARTITION).orElseThrow().batch().header())
                    .isEqualTo(latest.header());
            assertThat(restarted.startHeight(PARTITION)).isEqualTo(start.height());
        }
    }

    private static Batch recordAfter(ChainHead head, int publisher) {
        Slice slice = SampleRecords.slice(PARTITION, publisher, SequenceState.NEW, List.of(new byte[1]), new Random(1));
        return Batch.after(head, 0, 0, 0, 0, List.of(slice));
    }

    private static QuorumProof certificateOf(Batch batch) {
        return SampleRecords.quorum(Phase.ATTEST, List.of(Leaf.of(0, batch)), new Random(1))
                .proofOf(0);
    }
}
