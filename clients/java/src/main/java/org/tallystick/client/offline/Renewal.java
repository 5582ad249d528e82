package org.tallystick.client.offline;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.ArchiveStamp;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

/**
 * What {@code tally anchor} puts in front of a file: the proof that the governance log held the file's hash in some epoch. Keys that were
 * retired later cannot have been stolen to make that file, so it is judged by the roster of that epoch. That log is never trimmed, and each of its
 * batches has exactly the epoch that the log leads to, so no leader can backdate a stamp.
 *
 * @param path from the file's leaf to the root in the stamp
 * @param stamp its first batch holds the {@link ArchiveStamp}
 */
public record Renewal(RosterProof keys, InclusionProof path, CertifiedRange stamp) implements Encodable {
    /** @param leaf what a stamp's tree has for the file. It means nothing if the file is invalid */
    public record Subject(FileVerdict verdict, Digest leaf) {}

    /** Takes it off the front of a file. Null if the file has none. */
    public static @Nullable Renewal readFrom(BufferedInputStream file) throws IOException, InvalidProofException {
        if (!ProofFiles.peekAtStart(file).startsWith(Receipt.RENEWED_LINE)) {
            return null;
        }
        file.skipNBytes(Receipt.RENEWED_LINE.length());
        try {
            return ByteReader.decode(
                    new PartReader(file).next(),
                    in -> new Renewal(RosterProof.read(in), InclusionProof.read(in), CertifiedRange.read(in)));
        } catch (MalformedException e) {
            throw InvalidProofException.unreadable(" in its renewal", e);
        }
    }

    /** What a renewed file has before the original's bytes. */
    public byte[] prefix() {
        return new ByteWriter()
                .raw(Receipt.RENEWED_LINE.getBytes(StandardCharsets.US_ASCII))
                .bytes(encode())
                .toArray();
    }

    /** Checks a file that has no renewal, and hashes it. */
    public static Subject examine(InputStream original, Roster roster, ProofFiles.Listener listener)
            throws IOException {
        MessageDigest sha = newDigest();
        FileVerdict verdict = ProofFiles.checkOriginal(
                new BufferedInputStream(new DigestInputStream(original, sha)), roster, listener);
        if (verdict instanceof FileVerdict.WithReceipt of) {
            // A message's key proves itself, and may be added later.
            Receipt receipt = of.receipt();
            sha.reset();
            sha.update(new Receipt(receipt.provenance(), receipt.record(), receipt.path(), receipt.proof()).encode());
        }
        return new Subject(verdict, MerkleTree.leafHash(Digest.of(sha.digest())));
    }

    /** The verdict on the file that follows this. A stamp that thieves could have made counts for nothing. */
    public FileVerdict judge(InputStream original, Roster known, ProofFiles.Listener listener)
            throws IOException, InvalidProofException {
        Verifier verifier = keys.verifierFor(known, GroupTree.ROOT);
        check(stamp.partition() == Catalog.GOVERNANCE_PARTITION, "its renewal is not from the governance log");
        verifier.trustingRetiredKeys().verify(stamp);
        Roster latest = verifier.roster();
        Subject subject =
                examine(original, counts(latest) ? latest.asOf(stamp.first().epoch()) : latest, listener);
        if (!(subject.verdict instanceof FileVerdict.Invalid)) {
            byte[] record = new ArchiveStamp(path.rootFrom(subject.leaf)).encode();
            check(
                    stamp.first().slices().stream()
                            .flatMap(slice -> slice.records().toList().stream())
                            .anyMatch(logged -> Arrays.equals(logged, record)),
                    "its renewal is for another file");
        }
        return subject.verdict;
    }

    /** False if its stamp rests on retired keys. */
    public boolean counts(Roster known) throws InvalidProofException {
        Verifier verifier = keys.verifierFor(known, GroupTree.ROOT);
        return InvalidProofException.isConclusive(() -> verifier.verify(stamp));
    }

    private static MessageDigest newDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every Java runtime has SHA-256", e);
        }
    }

    @Override
    public void write(ByteWriter out) {
        out.put(keys).put(path).put(stamp);
    }
}
