package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Seat;

/** Makes well-formed things that are not true. All of them decode, so that only verification can tell. It keeps no state. */
final class Forger {
    static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

    /** What is done to a range. */
    enum Edit {
        ALTER_RECORD,
        INSERT_SLICE,
        REORDER_SLICES,
        OMIT_SLICE,
        /** This and those below leave the other batches and the certificate as they are. */
        ALTER_BATCH,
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
        BORROWED_NAMES,
        /** The liars' real signatures, relabelled as those of a quorum. */
        RELABELLED
    }

    private static final List<Edit> EDITS = List.of(Edit.values());
    private static final List<Edit> REWRITES = EDITS.subList(0, Edit.ALTER_BATCH.ordinal());
    private static final List<Cover> COVERS = List.of(Cover.values());
    private static final List<Cover> TRUE_COVERS = COVERS.subList(0, Cover.LIARS_ONLY.ordinal());
    private static final List<Cover> LIARS_COVERS = COVERS.subList(Cover.LIARS_ONLY.ordinal(), COVERS.size());

    private final LiarHost host;
    private final Dice dice;

    Forger(LiarHost host) {
        this.host = host;
        dice = host.dice();
    }

    Envelope envelope(int accomplice, List<Statement> statements) {
        return envelope(accomplice, accomplice, statements);
    }

    /** An envelope in {@code signer}'s name, under {@code keyHolder}'s key. It is well signed if they are the same. */
    private Envelope envelope(int signer, int keyHolder, List<Statement> statements) {
        Seat seat = host.seat();
        return Envelope.sign(seat.roster(), seat.groupId(), signer, host.keyOf(keyHolder), statements);
    }

    ChainHead genesis(int partition) {
        return ChainHead.genesis(host.seat().roster().exchange(), partition);
    }

    Leaf noLock(int partition) {
        return new Leaf(partition, 0, 0, genesis(partition).hash());
    }

    static ChainHead parentOf(Batch batch) {
        BatchHeader header = batch.header();
        return new ChainHead(header.partition(), header.height() - 1, header.firstOffset(), 0, 0, header.parent());
    }

    static Batch rebuild(Batch model, ChainHead parent, long timeMillis, List<Slice> slices) {
        Checkpoint checkpoint = model.checkpoint();
        long governanceHeight = model.header().governanceHeight();
        return checkpoint == null
                ? Batch.after(
                        parent, model.header().group(), model.header().epoch(), timeMillis, governanceHeight, slices)
                : Batch.checkpointAfter(
                        parent,
                        model.header().group(),
                        model.header().epoch(),
                        timeMillis,
                        governanceHeight,
                        checkpoint);
    }

    static Batch checkpoint(Batch model, long timeMillis, Checkpoint content) {
        return Batch.checkpointAfter(
                parentOf(model),
                model.header().group(),
                model.header().epoch(),
                timeMillis,
                model.header().governanceHeight(),
                content);
    }

    static Batch withSlices(Batch model, List<Slice> slices) {
        return rebuild(model, parentOf(model), model.header().timeMillis(), slices);
    }

    static Proposal.Entry extended(Proposal.Entry entry, Submission last) {
        var slices = new ArrayList<>(entry.batch().slices());
        slices.add(last.slice());
        var authenticators = new ArrayList<>(entry.authenticators());
        authenticators.add(last.authenticator());
        return new Proposal.Entry(entry.view(), withSlices(entry.batch(), slices), authenticators);
    }

    /** A batch that is just as valid as the model, but has another hash. */
    static Batch rival(Batch model, ChainHead parent) {
        return rebuild(model, parent, model.header().timeMillis() + 1, model.slices());
    }

    /** One with the same slices, for replicas that no longer take a batch of the model's governance height. */
    Batch rivalOfToday(Batch model) {
        if (model.isCheckpoint() || model.partition() == Catalog.GOVERNANCE_PARTITION) {
            return rival(model, parentOf(model));
        }
        long governanceHeight =
                host.knowledge().log(Catalog.GOVERNANCE_PARTITION).size();
        int epoch = host.seat().roster().seatHistory().epochAt(governanceHeight);
        return Batch.after(
                parentOf(model), model.header().group(), epoch, host.dateMillis(), governanceHeight, model.slices());
    }

    /** Other records under the publisher's name, number and signature. */
    Slice altered(Slice slice) {
        List<byte[]> changed = new ArrayList<>(slice.records().toList());
        byte[] first = Arrays.copyOf(changed.getFirst(), Math.max(1, changed.getFirst().length));
        first[first.length - 1] ^= (byte) (1 + dice.nextInt(255));
        changed.set(0, first);
        return withRecords(slice, changed);
    }

    /** A slice with other records and the hashes to match. Its publisher's signature no longer fits. */
    static Slice withRecords(Slice slice, List<byte[]> changed) {
        Records records = Records.of(changed);
        SliceHeader real = slice.header();
        var header = new SliceHeader(
                real.publisher(),
                real.partition(),
                real.session(),
                real.previousSession(),
                real.firstSequence(),
                records.count(),
                records.root());
        return new Slice(header, slice.authorship(), records);
    }

    Batch altered(Batch batch) {
        if (batch.slices().isEmpty()) {
            return rival(batch, parentOf(batch));
        }
        var slices = new ArrayList<>(batch.slices());
        slices.set(0, altered(slices.getFirst()));
        return withSlices(batch, slices);
    }

    /** A fresh proposal's entry, with the real authenticators. A slice that has none borrows {@code spare}. */
    Proposal.Entry entry(long view, Batch batch, @Nullable Authenticator spare) {
        var authenticators = new ArrayList<Authenticator>();
        for (Slice slice : batch.slices()) {
            Authenticator authenticator =
                    host.knowledge().authenticatorOf(slice).orElse(spare);
            if (authenticator == null) {
                return new Proposal.Entry(view, batch, List.of());
            }
            authenticators.add(authenticator);
        }
        return new Proposal.Entry(view, batch, authenticators);
    }

    /** A range that differs from the true one, in a way chosen at random. */
    CertifiedRange forge(CertifiedRange truth) {
        return forge(truth, dice.nextBoolean());
    }

    /** The same, under a certificate that the liars made, or else under the true votes. */
    CertifiedRange forge(CertifiedRange truth, boolean isCertifiedByLiars) {
        return isCertifiedByLiars
                ? forge(truth, dice.oneOf(REWRITES), dice.oneOf(LIARS_COVERS))
                : forge(truth, dice.nextBoolean() ? Edit.ALTER_BATCH : dice.oneOf(EDITS), dice.oneOf(TRUE_COVERS));
    }

    CertifiedRange forge(CertifiedRange truth, Edit edit, Cover cover) {
        var batches = new ArrayList<>(truth.batches());
        if (edit == Edit.ALTER_BATCH) {
            int index = dice.nextInt(batches.size());
            batches.set(index, altered(batches.get(index)));
        } else if (edit == Edit.OMIT_BATCH && batches.size() > 1) {
            // Leaving out the last would only be a shorter truth with the wrong certificate.
            batches.remove(dice.nextInt(batches.size() - 1));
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
    private List<Batch> rewrite(List<Batch> batches, Edit edit) {
        int victim = dice.nextInt(batches.size());
        var rewritten = new ArrayList<>(batches.subList(0, victim));
        ChainHead head = parentOf(batches.get(victim));
        for (int i = victim; i < batches.size(); i++) {
            Batch batch = batches.get(i);
            Checkpoint truth = batch.checkpoint();
            rewritten.add(
                    i == victim && truth != null
                            ? checkpoint(batch, batch.header().timeMillis(), TrimForger.movedOn(truth))
                            : rebuild(
                                    batch,
                                    head,
                                    batch.header().timeMillis(),
                                    i == victim ? edited(batch, edit) : batch.slices()));
            head = rewritten.getLast().head();
        }
        return rewritten;
    }

    /** Falls back on altering a record where the batch is too small, or too full, for the edit. */
    private List<Slice> edited(Batch batch, Edit edit) {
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
            slices.set(0, altered(slices.getFirst()));
        }
        return slices;
    }

    /** An acknowledgement that puts a logged slice at another offset. */
    SliceProof misplace(SliceProof truth) {
        if (dice.nextInt(4) == 0) {
            return new SliceProof(
                    truth.header(), truth.authorship(), truth.recordsBefore() + 1, truth.path(), truth.batch());
        }
        return new SliceProof(
                truth.header(), truth.authorship(), truth.recordsBefore(), truth.path(), misplace(truth.batch()));
    }

    /** The same header, one offset further on. */
    CertifiedHeader misplace(CertifiedHeader truth) {
        BatchHeader real = truth.header();
        var moved = new BatchHeader(
                real.group(),
                real.level(),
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

    /** A partition's first batch, which holds a slice that nobody has logged, under a certificate that the liars made. */
    CertifiedRange invent(Slice slice) {
        Seat seat = host.seat();
        Batch batch = Batch.after(
                genesis(slice.header().partition()),
                seat.groupId(),
                seat.roster().epoch(),
                host.dateMillis(),
                0,
                List.of(slice));
        return new CertifiedRange(List.of(batch), certificate(batch.header(), null));
    }

    /** A false certificate of any kind. {@code truth} is a real one to borrow from. */
    QuorumProof certificate(BatchHeader header, @Nullable QuorumProof truth) {
        return certificate(header, truth, dice.oneOf(truth == null ? LIARS_COVERS : COVERS));
    }

    private QuorumProof certificate(BatchHeader header, @Nullable QuorumProof truth, Cover cover) {
        var leaf =
                new Leaf(header.partition(), truth == null ? 0 : truth.leaf().view(), header.height(), header.hash());
        if (truth == null) {
            return proof(Phase.ATTEST, leaf, cover);
        }
        return switch (cover) {
            case TRUE_CERTIFICATE -> truth;
            case TRUE_VOTES -> new QuorumProof(truth.phase(), leaf, truth.path(), truth.votes());
            default -> proof(truth.phase(), leaf, cover);
        };
    }

    /** The liars' own votes, made to look like a quorum's, or else left as too few. */
    QuorumProof proof(Phase phase, Leaf leaf) {
        return proof(phase, leaf, dice.oneOf(LIARS_COVERS));
    }

    private QuorumProof proof(Phase phase, Leaf leaf, Cover cover) {
        var bundle = new Bundle(List.of(leaf));
        List<Statement> vote = List.of(new Statement.Vote(phase, bundle.id(), LeafSet.ALL));
        List<Integer> liars = host.accomplices();
        var proofs = new ArrayList<StatementProof>();
        liars.forEach(member -> proofs.add(envelope(member, vote).proofOf(0)));
        for (int member = 0;
                cover != Cover.LIARS_ONLY && proofs.size() < host.seat().quorum();
                member++) {
            if (cover == Cover.LIARS_REPEATED) {
                proofs.add(proofs.get(member));
            } else if (!liars.contains(member)) {
                StatementProof own = proofs.getFirst();
                proofs.add(
                        cover == Cover.RELABELLED
                                ? new StatementProof(member, own.path(), own.signature())
                                : envelope(member, host.seat().member(), vote).proofOf(0));
            }
        }
        return new QuorumProof(
                phase,
                leaf,
                bundle.pathOf(0),
                proofs.stream().map(proof -> new SignedVote(LeafSet.ALL, proof)).toList());
    }
}
