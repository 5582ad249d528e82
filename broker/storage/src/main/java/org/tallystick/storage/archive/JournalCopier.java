package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.PackedBatch;
import org.tallystick.storage.journal.Segments;

/** Takes batches out of the journal, through one buffer. One thread uses it. */
public final class JournalCopier {
    private final Disk.Reader journal;
    private final AppNumbers apps;
    private ByteBuffer record = ByteBuffer.allocate(4 * Limits.KIB);

    JournalCopier(Disk.Reader journal, AppNumbers apps) {
        this.journal = journal;
        this.apps = apps;
    }

    /** Throws {@link MalformedException} unless the record at that position is whole and is that batch. */
    public void copy(long position, int batchBytes, int partition, long height, ByteWriter out) throws IOException {
        int length = PackedBatch.mostBytesFor(batchBytes);
        if (record.capacity() < length) {
            record = ByteBuffer.allocate(2 * length);
        }
        BadSectors.read(
                journal,
                Segments.fileOf(position),
                Segments.offsetOf(position),
                record.clear().limit(length));
        int start = out.size();
        var _ = PackedBatch.unpack(record.array(), 0, record.position(), apps, out);
        MalformedException.require(out.size() - start == batchBytes, "another batch lies in its place");
        RawRange.requireBatch(ByteBuffer.wrap(out.array(), start, batchBytes), partition, height);
    }
}
