package org.tallystick.ledger.proof;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GroupTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SequenceTree;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;

/** Every check that stands between a member's word and the truth. Thread-safe. */
public final class Verifier {
    /** What the caller knows of where topics are hosted. The roster alone does not say. */
    public interface Placement {
        Placement UNKNOWN = (group, partition) -> true;

        boolean mayHost(int group, int partition);
    }

    private final Roster roster;
    private final Placement placement;
    private final ProofCache cache;
    private final @Nullable Charter charter;

    public Verifier(Roster roster, ProofCache cache) {
        this(roster, cache, Placement.UNKNOWN);
    }

    public Verifier(Roster roster, ProofCache cache, Placement placement) {
        this(roster, cache, placement, null);
    }

    private Verifier(Roster roster, ProofCache cache, Placement placement, @Nullable Charter charter) {
        this.placement = placement;
        this.charter = charter;
        this.roster = roster;
        this.cache = cache;
    }

    public Verifier(Roster roster, SignatureCache signatures) {
        this(roster, new ProofCache(signatures));
    }

    /** A verifier that also knows one added group, whether or not it knows those added before. */
    public Verifier with(Charter added) throws InvalidProofException {
        check(added.number() >= roster.foundingGroups(), "the charter is for a founding group");
        check(added.isSignedByAllOf(roster), "not every member has signed the group's charter");
        check(
                added.number() >= roster.groups().size()
                        || roster.group(added.number()).equals(added.group()),
                "the charter is not the one by which the group was added");
        return new Verifier(roster, cache, placement, added);
    }

    private Group group(int number) throws InvalidProofException {
        if (charter != null && charter.number() == number) {
            return charter.group();
        }
        check(number < roster.groups().size(), "the roster has no such group");
        return roster.group(number);
    }

    /** Checks that a range continues the chain at {@code from} and is certified. */
    public void verifyAfter(ChainHead from, CertifiedRange range) throws InvalidProofException {
        checkContinues(from, range);
        verify(range);
    }

    /** Checks that a range is part of its partition's log, wherever it starts. */
    public void verify(CertifiedRange range) throws InvalidProofException {
        verifyLinks(range.batches());
        verifyCertificate(range.last().header(), range.last().hash(), range.certificate());
    }

    /**
     * Like {@link #verifyAfter}, for a range that a member has itself served as certified, over an authenticated link. It
     * checks the signatures of only f other members. Of these f + 1 one is honest, so the range is committed, but the
     * certificate may be of no use to a third party.
     */
    public void verifyServedAfter(ChainHead from, CertifiedRange range, int server) throws InvalidProofException {
        checkContinues(from, range);
        verifyLinks(range.batches());
        BatchHeader header = range.last().header();
        QuorumProof proof = range.certificate();
        checkSubject(header, range.last().hash(), proof);
        BundleId bundle = checkVoters(header.group(), proof);
        int missing = group(header.group()).maxFaulty();
        for (int i = 0; missing > 0; i++) {
            if (proof.votes().signer(i) != server) {
                verifyVote(header.group(), proof.phase(), bundle, proof.votes().get(i));
                missing--;
            }
        }
    }

    private static void checkContinues(ChainHead from, CertifiedRange range) throws InvalidProofException {
        check(from.isFollowedBy(range.first().header()), "the batches do not continue the chain");
    }

    public static void verifyLinks(List<Batch> batches) throws InvalidProofException {
        for (int i = 1; i < batches.size(); i++) {
            check(batches.get(i - 1).head().isFollowedBy(batches.get(i).header()), "the hash chain is broken");
        }
    }

    public void verify(CertifiedHeader proof) throws InvalidProofException {
        BatchHeader last = proof.header();
        for (BatchHeader next : proof.chain().subList(1, proof.chain().size())) {
            check(ChainHead.at(last).isFollowedBy(next), "the hash chain is broken");
            last = next;
        }
        verifyCertificate(last, last.hash(), proof.certificate());
    }

    /** Checks that the slice is in the log at the offset claimed. */
    public void verify(SliceProof proof) throws InvalidProofException {
        BatchHeader batch = proof.batch().header();
        Digest leaf = Batch.leafHash(proof.recordsBefore(), Slice.digestOf(proof.header(), proof.authorship()));
        check(
                proof.path().size() == batch.sliceCount()
                        && proof.path().rootFrom(leaf).equals(batch.slicesRoot())
                        && proof.header().partition() == batch.partition(),
                "the slice is not in the batch");
        verify(proof.batch());
    }

    public void verify(CertifiedCheckpoint proof) throws InvalidProofException {
        BatchHeader header = proof.batch().header();
        check(
                header.sliceCount() == 0
                        && header.slicesRoot().equals(proof.checkpoint().hash()),
                "the checkpoint is not in the batch");
        verify(proof.batch());
    }

    /** Checks that a certified checkpoint extends the chain whose hash at {@code height} is {@code chainHash}. */
    public void verifyExtends(CertifiedCheckpoint later, long height, Digest chainHash, InclusionProof path)
            throws InvalidProofException {
        Snapshot here = later.checkpoint().here();
        check(
                path.size() == here.height()
                        && path.index() == height - 1
                        && path.rootFrom(chainHash).equals(here.historyRoot()),
                "the checkpoint does not extend the position");
        verify(later);
    }

    public void verify(SequenceProof proof) throws InvalidProofException {
        Snapshot start = proof.trim().checkpoint().start();
        check(
                proof.path().size() == start.publishers()
                        && proof.path()
                                .rootFrom(MerkleTree.leafHash(proof.entry()))
                                .equals(start.sequencesRoot()),
                "the sequence number is not in the checkpoint");
        verify(proof.trim());
    }

    public void verify(LogStart start) throws InvalidProofException {
        Snapshot snapshot = start.snapshot();
        check(
                start.history().size() == snapshot.height()
                        && start.history().root().equals(snapshot.historyRoot()),
                "the history does not match the checkpoint");
        var sequences = new SequenceTree(start.sequences());
        check(
                sequences.size() == snapshot.publishers() && sequences.root().equals(snapshot.sequencesRoot()),
                "the sequence numbers do not match the checkpoint");
        verify(start.trim());
    }

    private void verifyCertificate(BatchHeader header, Digest hash, QuorumProof proof) throws InvalidProofException {
        checkSubject(header, hash, proof);
        verifyQuorum(header.group(), proof);
    }

    private void checkSubject(BatchHeader header, Digest hash, QuorumProof proof) throws InvalidProofException {
        Leaf leaf = proof.leaf();
        check(proof.phase() == Phase.ATTEST, "the votes are not attestations");
        check(
                leaf.batchHash().equals(hash)
                        && leaf.partition() == header.partition()
                        && leaf.height() == header.height(),
                "the certificate is for another batch");
        check(header.epoch() == roster.epoch(), "the batch is from another epoch than the roster");
        if (header.partition() == Catalog.GOVERNANCE_PARTITION) {
            check(header.group() == GroupTree.ROOT, "only group 0 orders the governance log");
        } else {
            check(placement.mayHost(header.group(), header.partition()), "another group hosts the partition");
        }
    }

    /** Checks that a quorum of distinct members of the group each voted for this very leaf. */
    public void verifyQuorum(int group, QuorumProof proof) throws InvalidProofException {
        BundleId bundle = checkVoters(group, proof);
        Votes votes = proof.votes();
        ProofCache.Checked checked = cache.votesOn(roster, group, group(group), proof.phase(), bundle);
        for (int i = 0; i < votes.size(); i++) {
            if (!checked.holds(votes, i)) {
                verifyVotes(group, proof.phase(), bundle, votes, checked);
                return;
            }
        }
    }

    /** Checks all but the signatures, and returns the bundle that they must be for. */
    private BundleId checkVoters(int group, QuorumProof proof) throws InvalidProofException {

        check(proof.votes().size() >= group(group).quorum(), "too few members voted");
        MerklePath path = proof.path();
        check(path.size() <= Limits.MAX_BUNDLE_LEAVES, "the bundle is too large");
        var bundle = new BundleId(path.rootFrom(proof.leaf().hashAt(path.index())), path.size());
        Votes votes = proof.votes();
        long signers = 0;
        for (int i = 0; i < votes.size(); i++) {
            int signer = votes.signer(i);
            check(signer < roster.members().size(), "the signer is not a member");
            check((signers & 1L << signer) == 0, "a member is counted twice");
            signers |= 1L << signer;
            check(votes.supports(i, path.index()), "a vote leaves this batch out");
        }
        return bundle;
    }

    /** Threads that meet the same new votes start at different ones, and so share the work. */
    private void verifyVotes(int group, Phase phase, BundleId bundle, Votes votes, ProofCache.Checked checked)
            throws InvalidProofException {
        int first = Math.floorMod(Thread.currentThread().hashCode(), votes.size());
        for (int step = 0; step < votes.size(); step++) {
            int i = (first + step) % votes.size();
            if (!checked.holds(votes, i)) {
                verifyVote(group, phase, bundle, votes.get(i));
                checked.add(votes, i);
            }
        }
    }

    private void verifyVote(int group, Phase phase, BundleId bundle, SignedVote vote) throws InvalidProofException {
        verifyEndorsement(group, phase.statement(bundle, vote.leaves()), vote.endorsement());
    }

    public void verify(int group, WaitReport report) throws InvalidProofException {
        check(report.signer() < roster.members().size(), "the signer is not a member");
        VerifyingKey key = group(group).node(report.signer()).keys().signing();
        check(
                cache.signatures().verifies(key, report.message(roster, group), report.signature()),
                "a member's signature is wrong");
    }

    public void verifyEndorsement(int group, Encodable statement, Endorsement endorsement)
            throws InvalidProofException {
        MerklePath path = endorsement.path();
        verifyEnvelope(
                group,
                endorsement.signer(),
                path.size(),
                path.rootFrom(MerkleTree.leafHash(statement)),
                endorsement.signature());
    }

    public void verifyEnvelope(int group, int signer, int size, Digest root, Signature signature)
            throws InvalidProofException {
        check(signer < roster.members().size(), "the signer is not a member");
        VerifyingKey key = group(group).node(signer).keys().signing();
        check(
                cache.signatures().verifies(key, Endorsement.message(roster, group, signer, size, root), signature),
                "a member's signature is wrong");
    }
}
