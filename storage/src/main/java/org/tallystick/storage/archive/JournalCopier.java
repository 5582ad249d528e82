package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.RecordCodec;
import org.tallystick.storage.journal.Segments;

/** Takes batches out of the journal, through one buffer. One thread uses it. */
public final class JournalCopier {
    private final Disk.Reader journal;
    private ByteBuffer record = ByteBuffer.allocate(4 * Limits.KIB);

    JournalCopier(Disk.Reader journal) {
        this.journal = journal;
    }

    /** Throws {@link MalformedException} unless the record at that position is whole and is that batch. */
    public void copy(long position, int batchBytes, int partition, long height, ByteWriter out) throws IOException {
        int length = batchBytes + RecordCodec.HELD_OVERHEAD_BYTES;
        if (record.capacity() < length) {
            record = ByteBuffer.allocate(2 * length);
        }
        journal.read(
                Segments.fileOf(position),
                Segments.offsetOf(position),
                record.clear().limit(length));
        MalformedException.require(
                !record.hasRemaining() && Checksums.holds(record.array(), 0, length), "the checksum is wrong");
        Piece.requireBatch(record.position(RecordCodec.TYPE_BYTES), partition, height);
        out.raw(record.array(), RecordCodec.TYPE_BYTES, batchBytes);
    }
}
