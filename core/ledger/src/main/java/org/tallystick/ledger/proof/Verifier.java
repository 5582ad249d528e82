package org.tallystick.ledger.proof;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Roster;

/** Every check that stands between a member's word and the truth. Thread-safe. */
public final class Verifier {
    /** What the caller knows of where topics are hosted. The roster alone does not say. */
    public interface Hosts {
        Hosts UNKNOWN = (group, partition) -> true;

        boolean mayHost(int group, int partition);
    }

    private final Roster roster;
    private final Hosts hosts;
    private final ProofCache cache;
    private final @Nullable Charter charter;
    private final SignatureChecks signatureChecks;
    private final boolean trustsRetiredKeys;

    public Verifier(Roster roster, ProofCache cache) {
        this(roster, cache, Hosts.UNKNOWN);
    }

    public Verifier(Roster roster, ProofCache cache, Hosts hosts) {
        this(roster, cache, hosts, null, false);
    }

    private Verifier(
            Roster roster, ProofCache cache, Hosts hosts, @Nullable Charter charter, boolean trustsRetiredKeys) {
        this.signatureChecks = new SignatureChecks(roster, cache, charter);
        this.trustsRetiredKeys = trustsRetiredKeys;
        this.hosts = hosts;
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
        check(added.wasSignedByAllOf(roster), "not every member has signed the group's charter");
        check(
                added.number() >= roster.groups().size() || added.isPartOf(roster),
                "the charter is not the one by which the group was added");
        return new Verifier(roster, cache, hosts, added, trustsRetiredKeys);
    }

    /**
     * A verifier that takes retired keys' word for the epochs in which they served, however many they are. That is right
     * for a proof that was obtained before they could have leaked.
     */
    public Verifier trustingRetiredKeys() {
        return new Verifier(roster, cache, hosts, charter, true);
    }

    public Roster roster() {
        return roster;
    }

    /** Checks one of the proof's votes, whether or not they make a quorum. Returns its key, which may be a retired one. */
    public KeyPeriod verifyVote(int group, QuorumProof proof, int index) throws InvalidProofException {
        return verifyVote(group, proof, index, roster.epoch());
    }

    private KeyPeriod verifyVote(int group, QuorumProof proof, int index, int likelyEpoch)
            throws InvalidProofException {
        MerklePath path = proof.path();
        SignedVote vote = proof.votes().get(index);
        check(path.size() <= Limits.MAX_BUNDLE_LEAVES, "the bundle is too large");
        check(vote.leaves().contains(path.index()), "a vote leaves this batch out");
        var bundle = new BundleId(path.rootFrom(proof.leaf().hashAt(path.index())), path.size());
        return signatureChecks.verifyVote(group, proof.phase(), bundle, vote, likelyEpoch);
    }

    /** The seat that leads a partition of the group in that view, however many members there have been since. */
    public int leaderOf(int group, Leaf leaf) throws InvalidProofException {
        return signatureChecks.generationOf(group, leaf.view()).leader(leaf.partition(), leaf.view());
    }

    /** The member that brought this node key. A successor answers for none that its predecessor has kept. */
    public String ownerOf(int group, KeyPeriod key, int member) {
        Charter added = charter != null && charter.number() == group ? charter : roster.charterOf(group);
        return key.from() == 0 && roster.epoch() > 0 && added != null
                ? added.signersIn(roster).orElseThrow().get(member).name()
                : roster.seatHistory().holderIn(key.from(), member).name();
    }

    /** The names of the members whose keys made the votes of a certificate that covers this header, in their order. */
    public List<String> signersOf(BatchHeader header, QuorumProof proof) throws InvalidProofException {
        int group = header.group();
        var names = new ArrayList<String>();
        for (int i = 0; i < proof.votes().size(); i++) {
            names.add(ownerOf(
                    group,
                    verifyVote(group, proof, i, header.epoch()),
                    proof.votes().signer(i)));
        }
        return names;
    }

    /**
     * Checks that a range continues the chain at {@code from} and is certified, so nothing is altered, inserted,
     * reordered or missing (P2, P3).
     */
    public void verifyAfter(ChainHead from, CertifiedRange range) throws InvalidProofException {
        check(range.first().follows(from), "the batches do not continue the chain");
        verify(range);
    }

    /** Checks that a range is part of its partition's log, wherever it starts. */
    public void verify(CertifiedRange range) throws InvalidProofException {
        verifyLinks(range.batches());
        verifyCertificate(range.last().header(), range.last().hash(), range.certificate());
    }

    public static void verifyLinks(List<Batch> batches) throws InvalidProofException {
        for (int i = 1; i < batches.size(); i++) {
            check(batches.get(i).follows(batches.get(i - 1)), "the hash chain is broken");
            checkEpochs(batches.get(i - 1).epoch(), batches.get(i).epoch());
        }
    }

    /** Keys are judged by the last header's epoch. So no earlier header may claim a later one, or retired keys could vouch for it. */
    private static void checkEpochs(int before, int next) throws InvalidProofException {
        check(before <= next, "the epoch falls along the hash chain");
    }

    public void verify(CertifiedHeader proof) throws InvalidProofException {
        BatchHeader last = proof.header();
        for (int i = 1; i < proof.chain().size(); i++) {
            BatchHeader next = proof.chain().get(i);
            check(ChainHead.at(last).isFollowedBy(next), "the hash chain is broken");
            // Callers judge the first header's group, and the certificate is checked under the keys of the last one's.
            check(next.group() == last.group(), "the hash chain passes from one group to another");
            checkEpochs(last.epoch(), next.epoch());
            last = next;
        }
        verifyCertificate(last, last.hash(), proof.certificate());
    }

    /**
     * Checks that the slice is in the log at the offset claimed. A publisher takes nothing less for an acknowledgement
     * (P1).
     */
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
                proof.rows().areAllOf(proof.entry().key().member(), start)
                        && proof.rows().entries().contains(proof.entry()),
                "the sequence number is not in the checkpoint");
        verify(proof.trim());
    }

    /**
     * Returns the first sequence number that the ID never used in the proof's partition. That holds unless the governance log had
     * ended the ID, or deleted the topic, by the checkpoint's governance height: the caller must rule that out.
     */
    public long verify(FinalSequenceProof proof, PublisherId publisher) throws InvalidProofException {
        Checkpoint checkpoint = proof.checkpoint().checkpoint();
        check(
                publisher.isExpiredAt(proof.checkpoint().batch().header().timeMillis()),
                "the publisher ID had not expired by the checkpoint");
        check(
                !publisher.isExpiredAt(checkpoint.removal().removedUpToMillis()),
                "the publisher's row may have been removed before the checkpoint");
        check(proof.rows().areAllOf(publisher.app().member(), checkpoint.here()), "the rows are not the checkpoint's");
        check(!proof.rows().showRenewalOf(publisher), "a renewal has taken over the publisher's row");
        verify(proof.checkpoint());
        return proof.rows().entryOf(publisher).map(SequenceEntry::nextSequence).orElse(0L);
    }

    public void verify(LogStart start) throws InvalidProofException {
        Snapshot snapshot = start.snapshot();
        check(
                start.history().size() == snapshot.height()
                        && start.history().root().equals(snapshot.historyRoot()),
                "the history does not match the checkpoint");
        check(
                start.sequences().stream().allMatch(entry -> entry.key().member() < Group.MAX_SIZE),
                "a sequence number is of no member");
        var sequences = new SequenceTable(start.sequences());
        check(
                sequences.size() == snapshot.publishers()
                        && sequences.size() == start.sequences().size()
                        && sequences.root().equals(snapshot.sequencesRoot()),
                "the sequence numbers do not match the checkpoint");
        verify(start.trim());
    }

    private void verifyCertificate(BatchHeader header, Digest hash, QuorumProof proof) throws InvalidProofException {
        checkSubject(header, hash, proof);
        SignatureChecks.Age age = signatureChecks.verifyQuorum(header.group(), proof, header.epoch());
        check(age.through() >= header.epoch(), "a key that signed it was retired before the batch's epoch");
        boolean standsAlone = standsAlone(proof, age);
        Anchor anchor = proof.anchor();
        if (anchor != null) {
            (standsAlone ? trustingRetiredKeys() : this).verifyAnchor(anchor, header, proof.leaf());
        } else if (!standsAlone) {
            throw InvalidProofException.outdated(
                    "too many of the certificate's keys are retired, and it has no anchor");
        }
    }

    /**
     * The verified certificate, with its anchor only if it rests on that. Any other anchor may be made up, since retired keys are
     * enough for it.
     */
    public QuorumProof withoutNeedlessAnchor(CertifiedRange verified) throws InvalidProofException {
        QuorumProof proof = verified.certificate();
        return proof.anchor() == null
                ? proof
                : withoutNeedlessAnchor(verified.last().header(), proof);
    }

    public QuorumProof withoutNeedlessAnchor(CertifiedHeader verified) throws InvalidProofException {
        return withoutNeedlessAnchor(verified.chain().get(verified.chain().size() - 1), verified.certificate());
    }

    private QuorumProof withoutNeedlessAnchor(BatchHeader header, QuorumProof proof) throws InvalidProofException {
        if (proof.anchor() == null) {
            return proof;
        }
        SignatureChecks.Age age = signatureChecks.verifyQuorum(header.group(), proof, header.epoch());
        return standsAlone(proof, age) ? proof.bare() : proof;
    }

    /**
     * Retired keys may be in any hands. Of more than f keys in use one is honest, and attests only what is committed. It is the present f,
     * since today's liars may be a whole quorum of a smaller roster.
     */
    private boolean standsAlone(QuorumProof proof, SignatureChecks.Age age) {
        return trustsRetiredKeys
                || proof.votes().size() - age.retired() > roster.generation().maxFaulty();
    }

    private void verifyAnchor(Anchor anchor, BatchHeader header, Leaf leaf) throws InvalidProofException {
        CertifiedHeader later = anchor.checkpoint().batch();
        check(
                later.header().partition() == header.partition()
                        && later.header().group() == header.group(),
                "the anchor is of another partition");
        // A replica takes a certificate for a lock, so thieves must not be free to name any view for a true batch.
        check(leaf.view() <= later.certificate().leaf().view(), "a certificate is of a later view than its anchor");
        verifyExtends(anchor.checkpoint(), header.height(), leaf.batchHash(), anchor.path());
    }

    private void checkSubject(BatchHeader header, Digest hash, QuorumProof proof) throws InvalidProofException {
        Leaf leaf = proof.leaf();
        check(proof.phase() == Phase.ATTEST, "the votes are not attestations");
        check(
                leaf.batchHash().equals(hash)
                        && leaf.partition() == header.partition()
                        && leaf.height() == header.height(),
                "the certificate is for another batch");
        check(header.epoch() <= roster.epoch(), "the batch is from a later epoch than the roster");
        check(
                roster.seatHistory().allows(header.epoch(), header.governanceHeight()),
                "the batch's epoch is not that of its governance height");
        if (header.partition() == BatchHeader.GOVERNANCE_PARTITION) {
            check(header.group() == GroupTree.ROOT, "only group 0 orders the governance log");
        } else {
            check(hosts.mayHost(header.group(), header.partition()), "another group hosts the partition");
        }
    }

    /**
     * Checks that a quorum of the generation of its view each voted for this very leaf. Retired keys count here.
     *
     * @return the last epoch of that generation in which none of the keys was retired
     */
    public int verifyQuorum(int group, QuorumProof proof, int likelyEpoch) throws InvalidProofException {
        return signatureChecks.verifyQuorum(group, proof, likelyEpoch).through();
    }

    public int verifyQuorum(int group, QuorumProof proof) throws InvalidProofException {
        return verifyQuorum(group, proof, roster.epoch());
    }

    /** Returns the key that made it, which may be a retired one. */
    public KeyPeriod verifyStatement(int group, Encodable statement, StatementProof statementProof)
            throws InvalidProofException {
        return signatureChecks.verifyStatement(group, statement, statementProof, roster.epoch());
    }

    /** For what a node signs outside an envelope. Returns the key that made it, which may be a retired one. */
    KeyPeriod verifyWord(int group, int signer, byte[] message, Signature signature, int likelyEpoch)
            throws InvalidProofException {
        return signatureChecks.keyBehind(group, signer, signature, likelyEpoch, keyEpoch -> message);
    }

    /** Returns the key that made it, which may be a retired one. */
    public KeyPeriod verifyEnvelope(int group, int signer, int size, Digest root, Signature signature)
            throws InvalidProofException {
        return signatureChecks.verifyEnvelope(group, signer, size, root, signature, roster.epoch());
    }
}
