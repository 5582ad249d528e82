package org.tallystick.client.offline;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.trust.Provenance;

/** Writes a run of one partition's ranges as a file. The file is valid only once it has been {@linkplain #finish finished}. */
public final class ExportWriter {
    static final String FIRST_LINE = "tallystick-export-1\n";

    private final OutputStream out;

    public ExportWriter(OutputStream out, Provenance provenance) throws IOException {
        this.out = out;
        out.write(FIRST_LINE.getBytes(StandardCharsets.US_ASCII));
        writePart(provenance.encode());
    }

    /** Copies a valid export, with another proof of its topic and another last certificate. */
    public static void copy(InputStream export, Provenance provenance, QuorumProof lastCertificate, OutputStream out)
            throws IOException {
        var parts = new PartReader(export);
        parts.take(FIRST_LINE.length());
        parts.next();
        var writer = new ExportWriter(out, provenance);
        byte[] part = parts.next();
        for (byte[] next = parts.next(); next.length > 0; next = parts.next()) {
            writer.writePart(part);
            part = next;
        }
        writer.add(
                new CertifiedRange(ByteReader.decode(part, CertifiedRange::read).batches(), lastCertificate));
        writer.finish();
    }

    public void add(CertifiedRange range) throws IOException {
        writePart(range.encode());
    }

    public void finish() throws IOException {
        writePart(new byte[0]);
        out.flush();
    }

    private void writePart(byte[] part) throws IOException {
        out.write(new ByteWriter().u32(part.length).toArray());
        out.write(part);
    }
}
