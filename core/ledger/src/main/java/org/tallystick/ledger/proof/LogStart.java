package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Snapshot;

/** All that a replica needs to take up a partition at its trim point: the state there, and the proof of both. */
public record LogStart(CertifiedCheckpoint trim, Accumulator history, List<SequenceEntry> sequences)
        implements Encodable {
    public Snapshot snapshot() {
        return trim.checkpoint().start();
    }

    /**
     * The batch after a trim point is a checkpoint, and a replica learns from it which rows were removed before (P4). Another batch can
     * stand there only if a recovery has lost that checkpoint.
     */
    public boolean isFollowedBy(Batch next) {
        return snapshot().head().isFollowedBy(next.header()) && next.checkpoint() != null;
    }

    public int sizeBytes() {
        return encode().length;
    }

    public static LogStart read(ByteReader in) {
        return new LogStart(CertifiedCheckpoint.read(in), Accumulator.read(in), SequenceTable.readEntries(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(trim).put(history).list(sequences);
    }
}
