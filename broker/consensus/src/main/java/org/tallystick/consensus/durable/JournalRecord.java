package org.tallystick.consensus.durable;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.QuorumProof;

/** One change to what a replica must remember. Applied in order, the records add up to a {@link RecoveredState}. */
public sealed interface JournalRecord {
    /** The same changes, with each {@link Backed} and {@link Attested} spelt out leaf by leaf. */
    static List<JournalRecord> singly(List<JournalRecord> records) {
        var single = new ArrayList<JournalRecord>(records.size());
        for (JournalRecord record : records) {
            if (record instanceof Backed(Bundle bundle, List<Batch> batches, BitSet held, BitSet prepared)) {
                held.stream().forEach(index -> single.add(new Held(batches.get(index))));
                prepared.stream().forEach(index -> single.add(new Prepared(bundle.leaf(index))));
            } else if (record instanceof Attested(Bundle bundle, BitSet indexes)) {
                indexes.stream().forEach(index -> single.add(new Committed(bundle.leaf(index))));
            } else {
                single.add(record);
            }
        }
        return single;
    }

    /**
     * {@link Held} for the bundle's batches at {@code held}, and then {@link Prepared} for its leaves at {@code prepared}.
     *
     * @param batches by the index of their leaves. Only those at {@code held} are read
     */
    record Backed(Bundle bundle, List<Batch> batches, BitSet held, BitSet prepared) implements JournalRecord {}

    /** {@link Committed} for each of the bundle's leaves at {@code indexes}. */
    record Attested(Bundle bundle, BitSet indexes) implements JournalRecord {}

    /**
     * A batch that is not certified yet. Rivals may all be held. Whenever the certified head moves, those that do not
     * descend from it go.
     */
    record Held(Batch batch) implements JournalRecord {}

    /** A held batch that the replica has let go of. It was not part of its lock or its commit, and may be held again. */
    record Released(int partition, Digest batchHash) implements JournalRecord {}

    /** The replica prepared this leaf. It replaces the partition's last one. */
    record Prepared(Leaf leaf) implements JournalRecord {}

    /** The replica committed this leaf's batch and its ancestors, all held. It replaces the partition's last one. */
    record Committed(Leaf leaf) implements JournalRecord {}

    /**
     * A quorum voted for the bundle's leaves at {@code indexes}. Each becomes its partition's lock if it outranks the
     * present one. If the phase is ATTEST and a leaf is above the certified height, it also certifies that held batch
     * and its held ancestors.
     */
    record Proven(Quorum quorum, BitSet indexes) implements JournalRecord {}

    /** The same as {@link Proven}, for one leaf whose proof came from a peer. */
    record Adopted(QuorumProof proof) implements JournalRecord {}

    /**
     * The partition jumps to a trim point above its certified height. All that it had up to there is dropped. A range that
     * follows the trim point is held and certified in the same flush. One below that height only moves the log's start up.
     */
    record Skipped(LogStart start) implements JournalRecord {}

    /**
     * The partition is taken up above its certified height, and the batches in between lie in cold history. The checkpoint that follows
     * is held and certified in the same flush.
     */
    record Resumed(ResumePoint point) implements JournalRecord {}

    /** The view that the replica is in, and the highest that it ever asked for. It replaces the partition's last one. */
    record View(int partition, long view, long askedView) implements JournalRecord {}

    /** The counter of the replica's latest envelope. */
    record Counter(long value) implements JournalRecord {}

    /**
     * The latest starts in which the replica has signed from this disk. It replaces the last one. Starts with lower numbers are
     * settled: they are this disk's own, or came before an amnesia that it knows of, a recovery or its key.
     *
     * @param last the number of the latest
     * @param boots their nonces, that of the latest last
     */
    record Starts(long last, List<Long> boots) implements JournalRecord, Encodable {
        public static final Starts NONE = settledUpTo(0);

        /** The oldest is settled without anybody's word, so this is more starts than could ever go unheard in a row. */
        private static final int MAX_KEPT = 4096;

        public Starts {
            boots = List.copyOf(boots);
        }

        public static Starts settledUpTo(long last) {
            return new Starts(last, List.of());
        }

        /** True if it was signed in a start that is neither this disk's nor settled, and so from another disk. */
        public boolean lacks(Statement.Progress progress) {
            long age = last - progress.start();
            return age < 0 || (age < boots.size() && boots.get(boots.size() - 1 - (int) age) != progress.boot());
        }

        public Starts atLeast(long number) {
            return number > last ? settledUpTo(number) : this;
        }

        public Starts followedBy(long boot) {
            var kept = new ArrayList<>(boots.subList(boots.size() < MAX_KEPT ? 0 : 1, boots.size()));
            kept.add(boot);
            return new Starts(last + 1, kept);
        }

        public static Starts read(ByteReader in) {
            return new Starts(in.u64(), in.list(MAX_KEPT, ByteReader::i64));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(last)
                    .list(boots.stream()
                            .<Encodable>map(boot -> rest -> rest.i64(boot))
                            .toList());
        }
    }

    /** The highest counter seen from a peer. It replaces that signer's last one. */
    record Witnessed(Signed<Statement.Progress> progress) implements JournalRecord {}

    /** A higher one, whose signature may be bad. It is kept beside that peer's {@link Witnessed}, until the next record of either kind. */
    record WitnessedUnchecked(Signed<Statement.Progress> progress) implements JournalRecord {}

    /** Whether the replica has forgotten votes, and has yet to rejoin every partition. */
    record Amnesia(boolean isPresent) implements JournalRecord {}

    /**
     * The node's part in its group's recoveries. It replaces the last one.
     *
     * @param reportedFor the number of the last recovery for which it signed a report, or 0
     * @param reportCounter the counter in that report
     * @param governanceLostIn in a following group, the recovery of group 0 that is known to have lost part of this node's governance log, or 0
     * @param approved the signatures of {@code enacted}. Null if there is none, or if it was stored at format level 1, which kept none
     */
    record RecoveryStatus(
            int reportedFor,
            long reportCounter,
            RecoveryBases enacted,
            long governanceLostIn,
            @Nullable ApprovedRecovery approved)
            implements JournalRecord, Encodable {
        public static final RecoveryStatus NONE = new RecoveryStatus(0, 0, RecoveryBases.NONE);

        // The first two bytes. At format level 1 they were the upper half of a recovery's number, and so 0.
        private static final int UNSIGNED = 0;
        private static final int SIGNED = 0x8002;

        public RecoveryStatus(int reportedFor, long reportCounter, RecoveryBases enacted) {
            this(reportedFor, reportCounter, enacted, 0, null);
        }

        /** True from a report until that recovery, or a later one, is enacted. */
        public boolean isHalted() {
            return reportedFor > enacted.number();
        }

        public @Nullable SignedRecovery signed() {
            return approved == null ? null : new SignedRecovery(approved, enacted);
        }

        public RecoveryStatus withEnacted(SignedRecovery later) {
            return new RecoveryStatus(reportedFor, reportCounter, later.bases(), governanceLostIn, later.approved());
        }

        public RecoveryStatus withReport(int number, long counter) {
            return new RecoveryStatus(number, counter, enacted, governanceLostIn, approved);
        }

        public RecoveryStatus withGovernanceLostIn(long number) {
            return new RecoveryStatus(reportedFor, reportCounter, enacted, number, approved);
        }

        public static RecoveryStatus read(ByteReader in) {
            int layout = in.u16();
            MalformedException.require(layout == UNSIGNED || layout == SIGNED, "unknown layout of a recovery's status");
            return new RecoveryStatus(
                    in.u16(),
                    in.u64(),
                    RecoveryBases.read(in),
                    in.u64(),
                    layout == SIGNED ? ApprovedRecovery.read(in) : null);
        }

        @Override
        public void write(ByteWriter out) {
            out.u16(approved == null ? UNSIGNED : SIGNED).u16(reportedFor);
            out.i64(reportCounter).put(enacted).i64(governanceLostIn);
            if (approved != null) {
                out.put(approved);
            }
        }
    }
}
