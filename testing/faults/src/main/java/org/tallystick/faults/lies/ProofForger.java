package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.Fault;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Seat;

/** Makes false history and false proofs. All of it decodes, so that only verification can tell. Thread-safe. */
public final class ProofForger {
    /** What is done to a range. */
    enum Edit {
        ALTER_RECORD,
        INSERT_SLICE,
        REORDER_SLICES,
        OMIT_SLICE,
        OMIT_BATCH,
        REORDER_BATCHES,
        INSERT_BATCH
    }

    /** How a certificate is found for a batch that has none. */
    enum Cover {
        /** That of the true batch, untouched. */
        TRUE_CERTIFICATE,
        /** The true votes, around a leaf that names the false batch. */
        TRUE_VOTES,
        /** The liars' real signatures, which are too few. */
        LIARS_ONLY,
        /** The liars' real signatures, repeated until they look like a quorum. */
        LIARS_REPEATED,
        /** The liars' real signatures, and more that they made in honest members' names. */
        BORROWED_NAMES
    }

    private final LyingMember lyingMember;

    public ProofForger(LyingMember lyingMember) {
        this.lyingMember = lyingMember;
    }

    /** A range that differs from the true one, in a way chosen at random. */
    public CertifiedRange forge(CertifiedRange truth) {
        return forge(truth, any(Edit.values()), any(Cover.values()));
    }

    CertifiedRange forge(CertifiedRange truth, Edit edit, Cover cover) {
        var batches = new ArrayList<>(truth.batches());
        if (edit == Edit.OMIT_BATCH && batches.size() > 1) {
            // Leaving out the last would only be a shorter truth with the wrong certificate.
            batches.remove(ThreadLocalRandom.current().nextInt(batches.size() - 1));
        } else if (edit == Edit.REORDER_BATCHES && batches.size() > 1) {
            Collections.swap(batches, 0, 1);
        } else if (edit == Edit.INSERT_BATCH && batches.size() < Limits.MAX_RANGE_BATCHES) {
            batches.addFirst(batches.getFirst());
        } else {
            List<Batch> rewritten = rewrite(batches, edit);
            return new CertifiedRange(rewritten, certificate(rewritten.getLast().header(), truth.certificate(), cover));
        }
        return new CertifiedRange(batches, truth.certificate());
    }

    /** Edits one batch, and recomputes every hash from there on. */
    private static List<Batch> rewrite(List<Batch> batches, Edit edit) {
        int victim = ThreadLocalRandom.current().nextInt(batches.size());
        var rewritten = new ArrayList<>(batches.subList(0, victim));
        ChainHead head = ChainEdits.before(batches.get(victim));
        for (int i = victim; i < batches.size(); i++) {
            Batch batch = batches.get(i);
            Checkpoint truth = batch.checkpoint();
            rewritten.add(
                    i == victim && truth != null
                            ? ChainEdits.falsified(batch, truth)
                            : ChainEdits.like(batch, head, 0, i == victim ? edited(batch, edit) : batch.slices()));
            head = rewritten.getLast().head();
        }
        return rewritten;
    }

    /** Falls back on altering a record where the batch is too small, or too full, for the edit. */
    private static List<Slice> edited(Batch batch, Edit edit) {
        var slices = new ArrayList<>(batch.slices());
        boolean hasRoom = slices.size() < Limits.MAX_BATCH_SLICES
                && batch.sizeBytes() + slices.getFirst().sizeBytes() <= Limits.MAX_BATCH_BYTES;
        if (edit == Edit.INSERT_SLICE && hasRoom) {
            slices.add(slices.getFirst());
        } else if (edit == Edit.REORDER_SLICES && slices.size() > 1) {
            Collections.reverse(slices);
        } else if (edit == Edit.OMIT_SLICE && slices.size() > 1) {
            slices.removeFirst();
        } else {
            slices.set(0, ChainEdits.altered(slices.getFirst()));
        }
        return slices;
    }

    /** A certified batch that follows {@code head}, and holds a slice that nobody has logged. */
    CertifiedRange invent(ChainHead head, Slice slice) {
        Seat seat = lyingMember.seat();
        Batch batch =
                Batch.after(head, seat.groupId(), seat.roster().epoch(), System.currentTimeMillis(), 0, List.of(slice));
        return new CertifiedRange(List.of(batch), certificate(batch.header(), null));
    }

    /** An acknowledgement for a slice that is not in the log. */
    public SliceProof inventProof(Slice slice) {
        ChainHead genesis = ChainHead.genesis(
                lyingMember.seat().roster().exchange(), slice.header().partition());
        return SliceProof.of(invent(genesis, slice), 0, 0);
    }

    /** An acknowledgement that puts a logged slice at another offset. */
    public SliceProof misplace(SliceProof truth) {
        if (ThreadLocalRandom.current().nextInt(4) == 0) {
            return new SliceProof(
                    truth.header(), truth.authorship(), truth.recordsBefore() + 1, truth.path(), truth.batch());
        }
        return new SliceProof(
                truth.header(), truth.authorship(), truth.recordsBefore(), truth.path(), misplace(truth.batch()));
    }

    /** The same header, one offset further on. */
    public CertifiedHeader misplace(CertifiedHeader truth) {
        BatchHeader real = truth.header();
        var moved = new BatchHeader(
                real.group(),
                real.epoch(),
                real.partition(),
                real.height(),
                real.firstOffset() + 1,
                real.recordCount(),
                real.sliceCount(),
                real.timeMillis(),
                real.governanceHeight(),
                real.slicesRoot(),
                real.parent());
        return new CertifiedHeader(List.of(moved), certificate(moved, truth.certificate()));
    }

    /** A false certificate of any kind. {@code truth} is a real one to borrow from. */
    QuorumProof certificate(BatchHeader header, @Nullable QuorumProof truth) {
        return certificate(header, truth, any(Cover.values()));
    }

    private QuorumProof certificate(BatchHeader header, @Nullable QuorumProof truth, Cover cover) {
        var leaf =
                new Leaf(header.partition(), truth == null ? 0 : truth.leaf().view(), header.height(), header.hash());
        if (truth != null && cover == Cover.TRUE_CERTIFICATE) {
            return truth;
        }
        if (truth != null && cover == Cover.TRUE_VOTES) {
            return new QuorumProof(truth.phase(), leaf, truth.path(), truth.votes());
        }
        var bundle = new Bundle(List.of(leaf));
        List<Statement> attestation = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<Integer> liars = lyingMember.accomplices(Fault.TAMPER);
        var votes = new ArrayList<SignedVote>();
        liars.forEach(member -> votes.add(vote(member, member, attestation)));
        for (int member = 0;
                cover != Cover.LIARS_ONLY && votes.size() < lyingMember.seat().quorum();
                member++) {
            if (cover == Cover.LIARS_REPEATED) {
                votes.add(votes.get(member));
            } else if (!liars.contains(member)) {
                votes.add(vote(member, lyingMember.member(), attestation));
            }
        }
        return new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes);
    }

    private SignedVote vote(int signer, int keyHolder, List<Statement> attestation) {
        return new SignedVote(
                LeafSet.ALL,
                lyingMember.envelope(signer, keyHolder, attestation).endorsementOf(0));
    }

    static <T> T any(T[] choices) {
        return choices[ThreadLocalRandom.current().nextInt(choices.length)];
    }
}
