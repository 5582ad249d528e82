package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.roster.Seat;

/** Makes false checkpoints, and on them false claims that data is gone or that a message is logged. It keeps no state. */
final class TrimForger {
    private final LiarHost host;
    private final Dice dice;
    private final Forger forger;

    TrimForger(LiarHost host, Forger forger) {
        this.host = host;
        this.forger = forger;
        dice = host.dice();
    }

    /** It trims all that there is, and one offset more. */
    static Checkpoint movedOn(Checkpoint truth) {
        Snapshot here = truth.here();
        ChainHead head = here.head();
        var beyond = new ChainHead(
                head.partition(),
                head.height(),
                head.nextOffset() + 1,
                head.timeMillis(),
                head.governanceHeight(),
                head.hash());
        return new Checkpoint(
                here,
                new Snapshot(beyond, here.totalBytes(), here.historyRoot(), here.publishers(), here.sequencesRoot()),
                Retention.DEFAULT);
    }

    /** Claims that everything up to the end of a true range is trimmed. */
    CertifiedCheckpoint trimThrough(CertifiedRange truth) {
        ChainHead head = truth.last().head();
        Snapshot state = snapshot(head, List.of());
        if (dice.nextInt(4) == 0) {
            // A true header with its true certificate, which holds no such checkpoint.
            return new CertifiedCheckpoint(
                    new Checkpoint(state, state, Retention.DEFAULT), CertifiedHeader.of(truth, 0));
        }
        return certify(new Checkpoint(state, state, Retention.DEFAULT), truth.certificate());
    }

    /** A true checkpoint with its trim point moved on. */
    CertifiedCheckpoint forge(CertifiedCheckpoint truth) {
        Checkpoint moved = movedOn(truth.checkpoint());
        return dice.nextBoolean()
                ? new CertifiedCheckpoint(moved, truth.batch())
                : certify(moved, truth.batch().certificate());
    }

    /** Claims that a slice was logged long ago, and has been trimmed since. */
    SequenceProof inventExpiry(SliceHeader slice) {
        var entry = new SequenceEntry(slice.publisher(), slice.session(), slice.nextSequence());
        var head = new ChainHead(slice.partition(), 1, slice.count(), 0, 0, slice.recordsRoot());
        Snapshot state = snapshot(head, List.of(entry));
        return new SequenceProof(
                entry,
                new SequenceTable(List.of(entry)).prove(entry.key()),
                certify(new Checkpoint(state, state, Retention.DEFAULT), null));
    }

    SequenceProof forge(SequenceProof truth) {
        return new SequenceProof(shifted(truth.entry(), dice.nextBoolean() ? 1 : 100), truth.rows(), truth.trim());
    }

    /** Asks a peer to jump to just before a true batch, and to forget every publisher, so that they can be replayed. */
    LogStart inventStartBefore(Batch next) {
        ChainHead head = Forger.parentOf(next);
        Snapshot state = snapshot(head, List.of());
        return new LogStart(certify(new Checkpoint(state, state, Retention.DEFAULT), null), history(head), List.of());
    }

    /** A true trim point with a publisher forgotten or set back, so that its messages could be replayed, or with a false proof. */
    LogStart forge(LogStart truth) {
        var sequences = new ArrayList<>(truth.sequences());
        int choice = sequences.isEmpty() ? 0 : dice.oneOf(List.of(0, 1, 1, 2));
        if (choice == 1) {
            sequences.removeFirst();
        } else if (choice == 2) {
            sequences.set(0, shifted(sequences.getFirst(), -1));
        }
        return new LogStart(choice == 0 ? forge(truth.trim()) : truth.trim(), truth.history(), sequences);
    }

    private static SequenceEntry shifted(SequenceEntry entry, int by) {
        return new SequenceEntry(entry.key(), entry.session(), entry.nextSequence() + by);
    }

    private CertifiedCheckpoint certify(Checkpoint checkpoint, @Nullable QuorumProof model) {
        Seat seat = host.seat();
        BatchHeader header = Batch.checkpointAfter(
                        checkpoint.here().head(),
                        seat.groupId(),
                        seat.roster().epoch(),
                        host.dateMillis(),
                        0,
                        checkpoint)
                .header();
        return new CertifiedCheckpoint(
                checkpoint, new CertifiedHeader(List.of(header), forger.certificate(header, model)));
    }

    private static Snapshot snapshot(ChainHead head, List<SequenceEntry> entries) {
        var sequences = new SequenceTable(entries);
        return new Snapshot(head, 0, history(head).root(), sequences.size(), sequences.root());
    }

    /** A tree of the right size, with made-up peaks. */
    private static Accumulator history(ChainHead head) {
        var bytes = new ByteWriter().i64(head.height());
        Collections.nCopies(Long.bitCount(head.height()), head.hash()).forEach(bytes::put);
        return ByteReader.decode(bytes.toArray(), Accumulator::read);
    }
}
