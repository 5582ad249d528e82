package org.tallystick.client.model;

import static org.tallystick.ledger.proof.InvalidProofException.check;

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
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.EpochProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * The proof that one message is in the log. It stands alone: whoever has the roster can {@link #verify} it offline. The
 * publisher hands out only receipts that it has checked; one from {@link #decode} proves nothing until verified.
 *
 * @param record the bytes that the log holds
 * @param path from the record to the root in the slice's header
 * @param charter that of the group that certified it, if the founding roster lacks that group
 * @param changes of the roster, as far as the publisher knew them, so that the founding roster is enough to check it
 */
public record Receipt(
        byte[] record,
        MerklePath path,
        SliceProof proof,
        @Nullable Charter charter,
        List<EpochProof> changes) implements Encodable {
    private static final byte[] MAGIC = "tallystick-receipt-1\n".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MAGIC_WITH_CHARTER = "tallystick-receipt-2\n".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MAGIC_WITH_CHANGES = "tallystick-receipt-3\n".getBytes(StandardCharsets.US_ASCII);
    private static final int VERIFY_CACHE_ENTRIES = 1;

    public Receipt(byte[] record, MerklePath path, SliceProof proof) {
        this(record, path, proof, null, List.of());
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

    /** The exchange-wide ID. The governance log says which topic it belongs to: see {@link Topic#firstPartition}. */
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

    /** @throws MalformedException if the publisher logged bytes that are not a record */
    public Content content() {
        return Content.decode(record);
    }

    /** The later of that roster and the one that the receipt proves. */
    public Roster latestRoster(Roster known) throws InvalidProofException {
        return EpochProof.extend(known, changes);
    }

    /**
     * Checks that the publisher signed this record, and that a quorum of its epoch's keys certified it at this offset. They
     * may have been retired since: see {@link #isConclusive}.
     */
    public void verify(Roster roster) throws InvalidProofException {
        verify(new Verifier(latestRoster(roster), new SignatureCache(VERIFY_CACHE_ENTRIES)).trustingRetiredKeys());
    }

    /**
     * False if so many of its keys are retired that whoever has stolen those could have made it afterwards. It is then only
     * as good as the way in which it was kept.
     *
     * @throws InvalidProofException if it does not verify at all
     */
    public boolean isConclusive(Roster roster) throws InvalidProofException {
        verify(roster);
        try {
            verify(new Verifier(latestRoster(roster), new SignatureCache(VERIFY_CACHE_ENTRIES)));
            return true;
        } catch (InvalidProofException outdated) {
            return false;
        }
    }

    /** The same receipt, tied to a later checkpoint and so to that one's keys. */
    public Receipt anchoredBy(Anchor anchor, Roster roster) {
        CertifiedHeader batch = proof.batch();
        var anchored = new SliceProof(
                proof.header(),
                proof.authorship(),
                proof.recordsBefore(),
                proof.path(),
                new CertifiedHeader(batch.chain(), batch.certificate().with(anchor)));
        return new Receipt(record, path, anchored, charter, EpochProof.chainOf(roster));
    }

    private void verify(Verifier verifier) throws InvalidProofException {
        Roster roster = verifier.roster();
        SliceHeader header = proof.header();
        check(
                path.size() == header.count()
                        && path.rootFrom(Records.hashOf(record)).equals(header.recordsRoot()),
                "the message is not the one that was logged");

        check(
                charter == null || charter.number() == proof.batch().header().group(),
                "the charter is for another group");
        // The certificate may be for a later header, and vouches only for that one's group.
        check(
                charter != null
                        || proof.batch().header().group() < roster.groups().size(),
                "the receipt's group is not in the roster, and has no charter");
        (charter == null ? verifier : verifier.with(charter)).verify(proof);
        AppId app = header.publisher().app();
        check(app.member() < roster.members().size(), "the publisher's member is not in the roster");
        Authorship authorship = proof.authorship();
        check(
                app.keys()
                        .signing()
                        .verifies(authorship.signedMessage(roster.exchange(), header), authorship.signature()),
                "the publisher's signature is wrong");
    }

    /** Reads and verifies a receipt file. Every kind of damage is an exception that says what is wrong. */
    public static Receipt verified(byte[] file, Roster roster) throws InvalidProofException {
        try {
            Receipt receipt = decode(file);
            receipt.verify(roster);
            return receipt;
        } catch (MalformedException e) {
            throw new InvalidProofException("the file is damaged or is not a receipt: " + e.getMessage());
        }
    }

    /** Reads what {@link #encode} wrote, without verifying it. */
    public static Receipt decode(byte[] file) {
        return ByteReader.decode(file, in -> {
            byte[] firstLine = in.raw(MAGIC.length);
            List<EpochProof> changes = List.of();
            Charter charter = null;
            if (Arrays.equals(firstLine, MAGIC_WITH_CHANGES)) {
                changes = in.list(SeatChange.MAX_EPOCH, EpochProof::read);
                MalformedException.require(!changes.isEmpty(), "it lists no change of the roster");
                charter = in.optional(Charter::read);
            } else if (Arrays.equals(firstLine, MAGIC_WITH_CHARTER)) {
                charter = Charter.read(in);
            } else {
                MalformedException.require(Arrays.equals(firstLine, MAGIC), "its first line is wrong");
            }
            return new Receipt(
                    in.bytes(Limits.MAX_RECORD_BYTES), MerklePath.read(in), SliceProof.read(in), charter, changes);
        });
    }

    @Override
    public void write(ByteWriter out) {
        if (!changes.isEmpty()) {
            out.raw(MAGIC_WITH_CHANGES).list(changes).optional(charter);
        } else if (charter == null) {
            out.raw(MAGIC);
        } else {
            out.raw(MAGIC_WITH_CHARTER).put(charter);
        }
        out.bytes(record).put(path).put(proof);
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
        return "Receipt for offset " + offset() + " of partition ID " + partitionId() + ", sequence " + sequence();
    }
}
