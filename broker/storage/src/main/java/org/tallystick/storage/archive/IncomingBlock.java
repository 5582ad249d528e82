package org.tallystick.storage.archive;

import java.io.IOException;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Retention;

/**
 * A block on its way into the archive.
 *
 * @param lastTimeMillis the time of its last batch
 */
public record IncomingBlock(
        BlockStart start, int batchCount, int batchBytes, long lastTimeMillis, Retention retention, Source source) {

    /** A block's two entries, apart from its start, and its key and its line in the {@link FileSummary}. */
    private static final int ENTRY_BYTES = 128;

    /** Writes each batch's length, the batches and the certificate, or throws {@link MalformedException} if they are damaged. */
    public interface Source {
        void writeTo(ByteWriter out, JournalCopier journal) throws IOException;
    }

    /** A source whose batches could also stay where they are. */
    public interface JournalSource extends Source {
        boolean isAllInJournal();

        /** Like {@link #writeTo}, with each batch's position, counted from this segment, in place of the batch. */
        void writePlacesTo(ByteWriter out, int firstSegment);
    }

    /** What it takes in the archive besides its batches. Its start is both in a directory and in the index. */
    public long costBytes(int certificateBytes) {
        return 2L * start.encode().length + certificateBytes + ENTRY_BYTES;
    }

    FileLifetime lifetime() {
        return FileLifetime.of(lastTimeMillis, retention);
    }

    /**
     * Blocks of one class share a file, as they will expire at about the same time. Ages within a fifth or so of each
     * other are one class, so that a thousand different settings do not make a thousand files.
     */
    int retentionClass() {
        int doublings = Long.SIZE - Long.numberOfLeadingZeros(retention.millis());
        int leadingBits = (int) (retention.millis() >>> (doublings - 3));
        return (doublings << 3 | leadingBits) << 1 | (retention.bytes() == Retention.UNLIMITED ? 0 : 1);
    }
}
