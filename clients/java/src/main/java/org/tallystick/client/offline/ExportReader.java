package org.tallystick.client.offline;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.UnknownVersionException;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;

/** Checks an export one part at a time, and says where in the file and in the log it first goes wrong. */
final class ExportReader {
    private static final int REMEMBERED_SIGNATURES = 1 << 14;

    private final InputStream in;
    private final PartReader parts;
    private final ProofFiles.Listener listener;
    private final SignatureCache signatures = new SignatureCache(REMEMBERED_SIGNATURES);

    /** Where the thing that is being checked begins in the file. */
    private long subjectAt;

    private String subject = "the proof of its topic and its keys";

    ExportReader(InputStream in, ProofFiles.Listener listener) {
        this.in = in;
        this.listener = listener;
        parts = new PartReader(in);
    }

    FileVerdict.OfExport verify(Roster roster) throws IOException, InvalidProofException {
        ChainAudit audit = null;
        try {
            parts.take(ExportWriter.FIRST_LINE.length());
            Provenance provenance = ByteReader.decode(nextPart(), Provenance::read);
            subject = "its first batch";
            Roster latest = roster;
            boolean isPlacedConclusively = false;
            for (byte[] part = nextPart(); part.length > 0; part = nextPart()) {
                CertifiedRange range = decode(part);
                if (audit == null) {
                    Verifier verifier = provenance.verify(roster, range.first().header());
                    latest = verifier.roster();
                    isPlacedConclusively = provenance.isConclusive(verifier);
                    audit = new ChainAudit(() -> verifier, signatures, null);
                }
                add(audit, range, parts.position() - part.length);
                subject = "what follows " + ChainAudit.placeOf(range.last().header());
                range.batches().forEach(listener::onBatch);
                if (listener.wantsMessages()) {
                    for (Batch batch : range.batches()) {
                        tellOf(batch, provenance.placement(), latest);
                    }
                }
                listener.onProgress(parts.position());
            }
            if (audit == null) {
                throw new InvalidProofException("the export is empty");
            }
            check(in.read() < 0, "there are bytes after the export's end, at byte " + parts.position());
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

    private void tellOf(Batch batch, Placement placement, Roster roster) throws IOException {
        var place = new TopicPartition(placement.topic(), placement.indexOf(batch.partition()));
        BatchHeader header = batch.header();
        long offset = batch.firstOffset();
        for (Slice slice : batch.slices()) {
            String member = roster.memberNameIn(batch.epoch(), slice.member());
            boolean isSigned = slice.authorship().isSigned(roster.exchange(), slice.header(), signatures);
            long sequence = slice.firstSequence();
            for (byte[] record : slice.records().toList()) {
                boolean isSealed = placement.isEncrypted() && SealedRecord.isSealed(record);
                listener.onMessage(new ProvenMessage(
                        place, offset++, header, member, slice.publisher(), sequence++, record, isSealed, isSigned));
            }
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
        long partAt = parts.position() - part.length;
        for (int batches = reader.u32(); batches > 0; batches--) {
            subjectAt = partAt + reader.position();
            subject = ChainAudit.placeOf(BatchHeader.read(new ByteReader(part, reader.position(), reader.remaining())));
            Batch.read(reader);
            subject = "what follows " + subject;
        }
        subjectAt = partAt + reader.position();
    }

    private byte[] nextPart() throws IOException {
        subjectAt = parts.position();
        return parts.next();
    }
}
