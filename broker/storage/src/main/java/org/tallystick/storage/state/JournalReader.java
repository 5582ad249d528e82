package org.tallystick.storage.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.FrameEntry;
import org.tallystick.storage.journal.PackedBatch;
import org.tallystick.storage.journal.RecordReader;
import org.tallystick.storage.journal.Segments;

/** Reads single batches and certificates back from the journal. Thread-safe. */
final class JournalReader {
    private static final int CACHED_PROOFS = 64;

    private final Disk disk;
    private final AppNumbers apps;

    /** A reader of many partitions meets the same bundles again, and decoding one hashes all its leaves. */
    private final LinkedHashMap<Extent, FrameEntry.Proofs> proofs = new LinkedHashMap<>(16, 0.75f, true);

    JournalReader(Disk disk, AppNumbers apps) {
        this.disk = disk;
        this.apps = apps;
    }

    ByteBuffer batch(long position, int batchBytes, int partition, long height) throws IOException {
        try {
            ByteBuffer batch = PackedBatch.unpack(recordAt(position, batchBytes), batchBytes, apps);
            RawRange.requireBatch(batch, partition, height);
            return batch;
        } catch (MalformedException e) {
            throw damaged(position, e);
        }
    }

    BatchLocation locate(long position, int batchBytes) throws IOException {
        return new BatchLocation(
                Segments.fileOf(position),
                Segments.offsetOf(position),
                PackedBatch.lengthOf(recordAt(position, batchBytes), apps));
    }

    private byte[] recordAt(long position, int batchBytes) throws IOException {
        return Segments.read(disk, position, PackedBatch.mostBytesFor(batchBytes));
    }

    QuorumProof certificate(Extent extent, ByteBuffer batch) throws IOException {
        try {
            Digest hash = BatchHeader.read(new ByteReader(batch)).hash();
            FrameEntry.Proofs record = proof(extent);
            BitSet indexes = record.indexes();
            for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
                if (record.leaves().hashAt(i).equals(hash)) {
                    return record.byIndex().apply(i);
                }
            }
            throw new MalformedException("the certificate is for another batch");
        } catch (MalformedException e) {
            throw damaged(extent.position(), e);
        }
    }

    private FrameEntry.Proofs proof(Extent extent) throws IOException {
        synchronized (proofs) {
            FrameEntry.Proofs cached = proofs.get(extent);
            if (cached != null) {
                return cached;
            }
        }
        FrameEntry.Proofs record = new RecordReader(disk, apps).readProofs(extent);
        synchronized (proofs) {
            proofs.put(extent, record);
            if (proofs.size() > CACHED_PROOFS) {
                proofs.pollFirstEntry();
            }
        }
        return record;
    }

    private MalformedException damaged(long position, MalformedException cause) {
        return new MalformedException(Segments.describe(disk, position) + ": " + cause.getMessage());
    }
}
