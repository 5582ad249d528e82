package org.tallystick.consensus.durable;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;

/**
 * What a partition's log added up to just before a checkpoint. A node keeps one beside its cold history. If it loses its disk, it takes
 * the partition up there, and fetches only what follows.
 *
 * <p>The checkpoint proves the chain, its tree and the sequence numbers, so no promise about the log's contents rests on the copy. The
 * marks, the shares and {@code lastHeights} are the node's own memory, as they are in a state file.
 *
 * @param lastHeights for each of the sequences, the height of that publisher's latest slice
 */
public record ResumePoint(ChainHead head, LogSummary summary, List<SequenceEntry> sequences, List<Long> lastHeights)
        implements Encodable {
    public int partition() {
        return head.partition();
    }

    /** True if the batch is the checkpoint that states this very state. The governance log is always replayed whole. */
    public boolean isProvenBy(Batch next) {
        Checkpoint checkpoint = next.checkpoint();
        if (checkpoint == null || !next.follows(head) || partition() == Catalog.GOVERNANCE_PARTITION) {
            return false;
        }
        return checkpoint.here().equals(summary.snapshotAt(head, new SequenceTable(sequences)))
                && checkpoint.start().height() >= summary.start().height();
    }

    public static ResumePoint read(ByteReader in) {
        ChainHead head = ChainHead.read(in);
        LogSummary summary = LogSummary.read(in);
        List<SequenceEntry> sequences = SequenceTable.readEntries(in);
        return new ResumePoint(head, summary, sequences, in.repeat(sequences.size(), ByteReader::u64));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(head).put(summary).list(sequences);
        lastHeights.forEach(out::i64);
    }
}
