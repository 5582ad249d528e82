package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;

/** Makes well-formed things that are not true. */
final class Forger {
    static final long YEAR_MILLIS = 365L * 24 * 3600 * 1000;

    private final SimulatedMembers founders;
    private final Keyring keyring;
    private final MessageRecord messageRecord;
    private final Dice dice;

    Forger(SimulatedMembers founders, Keyring keyring, MessageRecord messageRecord, Dice dice) {
        this.keyring = keyring;
        this.founders = founders;
        this.messageRecord = messageRecord;
        this.dice = dice;
    }

    Envelope envelope(int liar, List<Statement> statements) {
        return Envelope.sign(
                keyring.latest(),
                founders.group(),
                liar,
                keyring.nodeKeys(keyring.latest(), founders.group(), liar).signing(),
                statements);
    }

    WaitReport waitReport(int liar, long timeMillis, int waitMillis) {
        SigningKey key =
                keyring.nodeKeys(keyring.latest(), founders.group(), liar).signing();
        return WaitReport.sign(keyring.latest(), founders.group(), liar, key, timeMillis, waitMillis);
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

    /** Other records under the publisher's name, number and signature. */
    Slice altered(Slice slice) {
        List<byte[]> changed = new ArrayList<>(slice.records().toList());
        byte[] first = Arrays.copyOf(changed.getFirst(), Math.max(1, changed.getFirst().length));
        first[first.length - 1] ^= (byte) (1 + dice.nextInt(255));
        changed.set(0, first);
        Records records = Records.of(changed);
        SliceHeader real = slice.header();
        var header = new SliceHeader(
                real.publisher(), real.partition(), real.session(), real.firstSequence(), real.count(), records.root());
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

    /** A fresh proposal's entry, with the real admissions. A slice that has none borrows {@code spare}. */
    Proposal.Entry entry(long view, Batch batch, @Nullable Authenticator spare) {
        var authenticators = new ArrayList<Authenticator>();
        for (Slice slice : batch.slices()) {
            Authenticator authenticator = messageRecord.admissionOf(slice).orElse(spare);
            if (authenticator == null) {
                return new Proposal.Entry(view, batch, List.of());
            }
            authenticators.add(authenticator);
        }
        return new Proposal.Entry(view, batch, authenticators);
    }

    /** The liars' own votes, repeated or relabelled to look like a quorum's, or else left as too few. */
    QuorumProof proof(Phase phase, Leaf leaf, List<Integer> liars) {
        var bundle = new Bundle(List.of(leaf));
        var real = new ArrayList<StatementProof>();
        for (int liar : liars) {
            real.add(envelope(liar, List.of(new Statement.Vote(phase, bundle.id(), LeafSet.ALL)))
                    .endorsementOf(0));
        }
        int count = dice.chance(0.2) ? real.size() : founders.quorum();
        boolean relabels = dice.nextBoolean();
        var votes = new ArrayList<SignedVote>();
        for (int i = 0; i < count; i++) {
            StatementProof own = real.get(i % real.size());
            votes.add(new SignedVote(LeafSet.ALL, relabels ? new StatementProof(i, own.path(), own.signature()) : own));
        }
        return new QuorumProof(phase, leaf, bundle.pathOf(0), votes);
    }

    /** The range with its last batch altered, under the real certificate or one that the liars made. */
    CertifiedRange altered(CertifiedRange range, boolean recertify, List<Integer> liars) {
        var batches = new ArrayList<>(range.batches());
        int index = recertify ? batches.size() - 1 : dice.nextInt(batches.size());
        batches.set(index, altered(batches.get(index)));
        Leaf leaf = Leaf.of(range.certificate().leaf().view(), batches.getLast());
        return new CertifiedRange(batches, recertify ? proof(Phase.ATTEST, leaf, liars) : range.certificate());
    }
}
