package org.tallystick.client.offline;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.UnknownVersionException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;

/** Checks an export one part at a time, and says where in the file and in the log it first goes wrong. */
final class ExportReader {
    private static final int REMEMBERED_SIGNATURES = 1 << 14;

    private final InputStream in;
    private final LongConsumer onProgress;

    private long position;
    /** Where the thing that is being checked begins in the file. */
    private long subjectAt;

    private String subject = "the proof of its topic and its keys";

    ExportReader(InputStream in, LongConsumer onProgress) {
        this.in = in;
        this.onProgress = onProgress;
    }

    FileVerdict.OfExport verify(Roster roster) throws IOException, InvalidProofException {
        ChainAudit audit = null;
        try {
            take(ExportWriter.FIRST_LINE.length());
            Provenance provenance = ByteReader.decode(nextPart(), Provenance::read);
            subject = "its first batch";
            boolean isPlacedConclusively = false;
            for (byte[] part = nextPart(); part.length > 0; part = nextPart()) {
                CertifiedRange range = decode(part);
                if (audit == null) {
                    Verifier verifier = provenance.verify(roster, range.first().header());
                    isPlacedConclusively = provenance.isConclusive(verifier);
                    audit = new ChainAudit(() -> verifier, new SignatureCache(REMEMBERED_SIGNATURES), null);
                }
                add(audit, range, position - part.length);
                subject = "what follows " + ChainAudit.placeOf(range.last().header());
                onProgress.accept(position);
            }
            if (audit == null) {
                throw new InvalidProofException("the export is empty");
            }
            check(in.read() < 0, "there are bytes after the export's end, at byte " + position);
            ChainAudit.Extent extent = Objects.requireNonNull(audit.extent());
            return new FileVerdict.OfExport(
                    provenance.placement(), extent, isPlacedConclusively && extent.isConclusive());
        } catch (MalformedException e) {
            String where = " in " + subject + ", from byte " + subjectAt;
            // Once a whole part has been read, the file is known to have this release's layout.
            throw audit == null || e instanceof UnknownVersionException
                    ? InvalidProofException.unreadable(where, e)
                    : new InvalidProofException("the file is damaged" + where + ": " + e.getMessage());
        }
    }

    private static void add(ChainAudit audit, CertifiedRange range, long partAt) throws InvalidProofException {
        try {
            audit.add(range);
        } catch (InvalidProofException e) {
            throw new InvalidProofException(e.getMessage() + ", in the part from byte " + partAt);
        }
    }

    private CertifiedRange decode(byte[] part) {
        try {
            return ByteReader.decode(part, CertifiedRange::read);
        } catch (MalformedException e) {
            findDamageIn(part);
            throw e;
        }
    }

    /** Reads the part again, batch by batch, so that the subject is the one that fails. */
    private void findDamageIn(byte[] part) {
        var reader = new ByteReader(part);
        long partAt = position - part.length;
        for (int batches = reader.u32(); batches > 0; batches--) {
            subjectAt = partAt + reader.position();
            subject = ChainAudit.placeOf(BatchHeader.read(new ByteReader(part, reader.position(), reader.remaining())));
            Batch.read(reader);
            subject = "what follows " + subject;
        }
        subjectAt = partAt + reader.position();
    }

    private byte[] nextPart() throws IOException {
        subjectAt = position;
        int length = ByteReader.decode(take(Integer.BYTES), ByteReader::u32);
        require(length <= ProofFiles.MAX_BYTES, "a part is too long");
        return take(length);
    }

    private byte[] take(int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        require(bytes.length == length, "the file ends too early");
        position += length;
        return bytes;
    }
}
