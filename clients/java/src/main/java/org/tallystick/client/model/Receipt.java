package org.tallystick.client.model;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.trust.RosterProof;

/**
 * The proof that one message is in a topic, and of who published it. It stands alone: whoever has the roster can {@link #verify}
 * it offline. The publisher hands out only receipts that it has checked; one from {@link #decode} proves nothing until verified.
 *
 * @param record the bytes that the log holds
 * @param path from the record to the root in the slice's header
 * @param messageKey opens this one record of an encrypted topic, to whoever holds the receipt. Null unless a reader has added it
 */
public record Receipt(
        Provenance provenance, byte[] record, MerklePath path, SliceProof proof, byte @Nullable [] messageKey)
        implements Encodable {
    private static final byte[] MAGIC = "tallystick-receipt-1\n".getBytes(StandardCharsets.US_ASCII);
    /** Begins a file that {@code tally anchor} has renewed. */
    public static final String RENEWED_LINE = "tallystick-renewed-1\n";

    private static final String WRONG_SIGNATURE = "the publisher's signature is wrong";

    public Receipt(Provenance provenance, byte[] record, MerklePath path, SliceProof proof) {
        this(provenance, record, path, proof, null);
    }

    /**
     * What a receipt proves besides that its message is logged.
     *
     * @param isSigned false if the sender put a wrong signature under good tags. Who published it is then the quorum's word only.
     */
    public record Findings(boolean isSigned, boolean isConclusive, List<String> signerNames) {}

    public TopicPartition topicPartition() {
        return new TopicPartition(topic(), partition());
    }

    public String topic() {
        return provenance.placement().topic();
    }

    /** The partition's index in the topic. */
    public int partition() {
        return provenance.placement().indexOf(partitionId());
    }

    public int group() {
        return proof.batch().header().group();
    }

    public long offset() {
        return proof.firstOffset() + path.index();
    }

    public long sequence() {
        return proof.header().firstSequence() + path.index();
    }

    public PublisherId publisher() {
        return proof.header().publisher();
    }

    /**
     * The name of the member that issued the publisher's credential. Its seat may have gone to another since.
     *
     * @param latest a roster that is no older than the receipt, such as the client's or {@link #latestRoster}
     */
    public String publisherMember(Roster latest) {
        return latest.memberNameIn(
                proof.batch().header().epoch(), publisher().app().member());
    }

    /** The exchange-wide ID of its partition. */
    public int partitionId() {
        return proof.header().partition();
    }

    public Digest chainHash() {
        return proof.batch().header().hash();
    }

    /** The certified time of its batch. */
    public long timeMillis() {
        return proof.batch().header().timeMillis();
    }

    /** The members whose attestations certify it. */
    public List<Integer> signers() {
        return proof.batch().certificate().votes().stream()
                .map(SignedVote::signer)
                .toList();
    }

    public RecordOrigin origin() {
        return RecordOrigin.of(proof.header(), (int) path.index());
    }

    /** True if its record is encrypted, and it lacks the key. {@code TallyClient.open} adds that. */
    public boolean isSealed() {
        return messageKey == null && provenance.placement().isEncrypted() && SealedRecord.isSealed(record);
    }

    /** @throws MalformedException unless that key opens its record */
    public Receipt openedWith(byte[] key) {
        var opened = new Receipt(provenance, record, path, proof, key);
        opened.plain();
        return opened;
    }

    /**
     * The record, opened if the receipt has its key.
     *
     * @throws MalformedException if that is the wrong key
     */
    public byte[] plain() {
        return messageKey == null
                ? record
                : SealedRecord.decode(ByteBuffer.wrap(record)).open(messageKey, origin());
    }

    /** @throws MalformedException if it {@link #isSealed}, or the publisher logged bytes that are not a record */
    public Content content() {
        MalformedException.require(!isSealed(), "the message is encrypted, and this receipt lacks its key");
        return Content.decode(plain());
    }

    /** The later of that roster and the one that the receipt proves. */
    public Roster latestRoster(Roster known) throws InvalidProofException {
        return provenance.rosterProof().extend(known);
    }

    /**
     * Checks that a member issued the publisher's credential, that the publisher signed this record, and that the group which
     * hosts this partition of this topic certified it at this offset. The keys may have been retired since: see {@link #isConclusive}.
     */
    public void verify(Roster roster) throws InvalidProofException {
        check(isSignedIn(verifiedBy(roster).roster()), WRONG_SIGNATURE);
    }

    /**
     * False if so many of its keys are retired that whoever has stolen those could have made it afterwards. It is then only
     * as good as the way in which it was kept.
     *
     * @throws InvalidProofException if it does not verify at all
     */
    public boolean isConclusive(Roster roster) throws InvalidProofException {
        return signed(roster).isConclusive();
    }

    private boolean isConclusiveFor(Verifier verifier) {
        try {
            verifier.verify(proof);
            return provenance.isConclusive(verifier);
        } catch (InvalidProofException outdated) {
            return false;
        }
    }

    /** The names of the members whose node keys certify it. A successor may have certified a batch from before its time. */
    public List<String> signerNames(Roster roster) throws InvalidProofException {
        return signed(roster).signerNames();
    }

    /** Checks all that {@link #verify} does, but reports a wrong signature of the publisher instead of failing. */
    public Findings examine(Roster roster) throws InvalidProofException {
        Verifier verifier = verifiedBy(roster);
        return new Findings(
                isSignedIn(verifier.roster()),
                isConclusiveFor(verifier),
                verifier.signersOf(proof.batch().header(), proof.batch().certificate()));
    }

    private Findings signed(Roster roster) throws InvalidProofException {
        Findings findings = examine(roster);
        check(findings.isSigned(), WRONG_SIGNATURE);
        return findings;
    }

    /**
     * The same receipt without the roster's changes, which take about 2 KB each. It names their last epoch instead, and so takes a
     * roster that is no older to check.
     */
    public Receipt small() {
        return with(provenance.rosterProof().withoutChanges());
    }

    /**
     * Undoes {@link #small}, so that the founding roster is enough again.
     *
     * @param roster one under which it verifies
     */
    public Receipt standingAlone(Roster roster) throws InvalidProofException {
        return with(
                RosterProof.of(latestRoster(roster), provenance.rosterProof().charter()));
    }

    private Receipt with(RosterProof keys) {
        return new Receipt(new Provenance(keys, provenance.proof()), record, path, proof, messageKey);
    }

    /** The same receipt, tied to later checkpoints of its partition and of the governance log, and so to their keys. */
    public Receipt anchoredBy(Anchor anchor, PlacementProof placement, Roster roster) {
        return provenBy(proof.batch().certificate().with(anchor), placement, roster);
    }

    /** The same receipt, with other proofs of its batch and its topic. */
    public Receipt provenBy(QuorumProof certificate, PlacementProof placement, Roster roster) {
        CertifiedHeader batch = proof.batch();
        var anchored = new SliceProof(
                proof.header(),
                proof.authorship(),
                proof.recordsBefore(),
                proof.path(),
                new CertifiedHeader(batch.chain(), certificate));
        return new Receipt(Provenance.of(roster, placement, partitionId()), record, path, anchored, messageKey);
    }

    /** Checks all but the publisher's signature, and returns a verifier that knows every key in it. */
    private Verifier verifiedBy(Roster known) throws InvalidProofException {
        SliceHeader header = proof.header();
        BatchHeader batch = proof.batch().header();
        check(
                path.size() == header.count()
                        && path.rootFrom(Records.hashOf(record)).equals(header.recordsRoot()),
                "the message is not the one that was logged");
        Verifier verifier = provenance.verify(known, batch);
        verifier.trustingRetiredKeys().verify(proof);
        Roster roster = verifier.roster();
        Authorship authorship = proof.authorship();
        check(
                authorship.credential(header).wasValidIn(batch.epoch(), roster, RosterProof.CHECKED),
                "the publisher's credential is not from the member that then held its seat");
        try {
            plain();
        } catch (MalformedException e) {
            check(false, "the key in the receipt does not open its message");
        }
        return verifier;
    }

    /** The certificate covers the signature, so whoever holds a receipt cannot make it look unsigned. */
    private boolean isSignedIn(Roster roster) {
        return proof.authorship().isSigned(roster.exchange(), proof.header(), RosterProof.CHECKED);
    }

    /** What {@link Message#isSigned} says of its message. This checks nothing else of the receipt. */
    public boolean isSigned(Roster latest) {
        return proof.authorship()
                .provesPublisher(proof.header(), proof.batch().header().epoch(), latest, RosterProof.CHECKED);
    }

    /** Reads and verifies a receipt file. Every kind of damage is an exception that says what is wrong. */
    public static Receipt verified(byte[] file, Roster roster) throws InvalidProofException {
        Receipt receipt = logged(file, roster);
        check(receipt.isSignedIn(roster), WRONG_SIGNATURE);
        return receipt;
    }

    /** The same, but it also takes a message that is logged under a wrong signature: see {@link #examine}. */
    public static Receipt logged(byte[] file, Roster roster) throws InvalidProofException {
        try {
            Receipt receipt = decode(file);
            receipt.verifiedBy(roster);
            return receipt;
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" or is not a receipt", e);
        }
    }

    /** Reads what {@link #encode} wrote, without verifying it. It leaves out a renewal, which only {@code ProofFiles.check} counts. */
    public static Receipt decode(byte[] file) {
        return ByteReader.decode(file, in -> {
            if (in.skipIfNext(RENEWED_LINE.getBytes(StandardCharsets.US_ASCII))) {
                in.skipBytes(file.length);
            }
            MalformedException.require(Arrays.equals(in.raw(MAGIC.length), MAGIC), "its first line is wrong");
            Provenance provenance = Provenance.read(in);
            byte[] record = in.bytes(Limits.MAX_RECORD_BYTES);
            return new Receipt(
                    provenance,
                    record,
                    MerklePath.read(in),
                    SliceProof.read(in),
                    provenance.placement().isEncrypted() && SealedRecord.isSealed(record) && in.remaining() > 0
                            ? in.raw(SealedRecord.KEY_BYTES)
                            : null);
        });
    }

    @Override
    public void write(ByteWriter out) {
        out.raw(MAGIC).put(provenance).bytes(record).put(path).put(proof);
        if (messageKey != null) {
            out.raw(messageKey);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Receipt that && Arrays.equals(encode(), that.encode());
    }

    @Override
    public int hashCode() {
        return chainHash().hashCode() + Long.hashCode(offset());
    }

    @Override
    public String toString() {
        return "Receipt for offset " + offset() + " of " + topicPartition() + ", sequence " + sequence();
    }
}
