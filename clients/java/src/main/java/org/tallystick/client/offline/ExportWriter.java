package org.tallystick.client.offline;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;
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
