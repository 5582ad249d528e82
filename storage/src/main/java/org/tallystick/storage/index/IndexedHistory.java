package org.tallystick.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.BatchLocation;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.RecordCodec;
import org.tallystick.storage.journal.Segments;

/** Reads the certified log out of the journal, by way of the index. Nothing that fails a check is returned. */
public final class IndexedHistory implements History {
    private static final int CACHED_PROOFS = 128;

    private final Disk disk;
    private final Index index;

    /** A reader of many partitions meets the same bundles again, and decoding one hashes all its leaves. */
    private final LinkedHashMap<Extent, JournalRecord> proofs = new LinkedHashMap<>(16, 0.75f, true);

    private interface Lookup<T> {
        T run() throws IOException;
    }

    public IndexedHistory(Disk disk, Index index) {
        this.disk = disk;
        this.index = index;
    }

    @Override
    public long height(int partition) {
        return index.height(partition);
    }

    @Override
    public Optional<CertifiedRange> read(int partition, long afterHeight, int softLimitBytes) {
        long head = index.height(partition);
        if (afterHeight < 0 || afterHeight >= head) {
            return Optional.empty();
        }
        List<BatchEntry> entries = inIndex(partition, () -> chooseRange(partition, afterHeight, head, softLimitBytes));
        var batches = new ArrayList<Batch>(entries.size());
        for (BatchEntry entry : entries) {
            Batch batch = readBatch(partition, entry);
            if (!batches.isEmpty()
                    && !batches.getLast().hash().equals(batch.header().parent())) {
                throw damaged(partition, entry.height(), entry.batch(), "it does not continue the chain", null);
            }
            batches.add(batch);
        }
        return Optional.of(new CertifiedRange(
                batches,
                readCertificate(
                        batches.getLast(),
                        Objects.requireNonNull(entries.getLast().certificate()))));
    }

    @Override
    public Optional<Long> heightOfOffset(int partition, long offset) {
        return inIndex(partition, () -> index.heightOfOffset(partition, offset));
    }

    @Override
    public Optional<Long> heightOfSequence(int partition, PublisherId publisher, long sequence) {
        return inIndex(partition, () -> index.sliceUpTo(partition, publisher, sequence))
                .filter(place -> place.holds(sequence))
                .map(SliceRun.Place::height);
    }

    @Override
    public Optional<Long> heightOfLatest(int partition, PublisherId publisher) {
        return inIndex(partition, () -> index.sliceUpTo(partition, publisher, Long.MAX_VALUE))
                .map(SliceRun.Place::height);
    }

    public Optional<BatchLocation> locate(int partition, long height) {
        if (height < 1 || height > index.height(partition)) {
            return Optional.empty();
        }
        BatchEntry entry = inIndex(partition, () -> index.entriesFrom(partition, height, 1))
                .getFirst();
        long position = entry.batch().position() + RecordCodec.TYPE_BYTES;
        return Optional.of(
                new BatchLocation(Segments.fileOf(position), Segments.offsetOf(position), entry.batchBytes()));
    }

    private List<BatchEntry> chooseRange(int partition, long afterHeight, long head, int softLimitBytes)
            throws IOException {
        var entries = new ArrayList<BatchEntry>();
        int most = (int) Math.min(Limits.MAX_RANGE_BATCHES, head - afterHeight);
        int certified = 0;
        long bytes = 0;
        for (int i = 0; i < most; i++) {
            if (i == entries.size()) {
                entries.addAll(index.entriesFrom(partition, afterHeight + 1 + i, most - i));
            }
            bytes += entries.get(i).batchBytes();
            if (bytes > Limits.MAX_RANGE_BYTES || (bytes > softLimitBytes && certified > 0)) {
                break;
            }
            if (entries.get(i).certificate() != null) {
                certified = i + 1;
            }
        }
        MalformedException.require(
                certified > 0, "no certificate lies within one range of height " + (afterHeight + 1));
        return entries.subList(0, certified);
    }

    private Batch readBatch(int partition, BatchEntry entry) {
        if (readRecord(partition, entry.height(), entry.batch()) instanceof JournalRecord.Held(Batch batch)
                && batch.partition() == partition
                && batch.height() == entry.height()) {
            return batch;
        }
        throw damaged(partition, entry.height(), entry.batch(), "another record lies in its place", null);
    }

    private QuorumProof readCertificate(Batch batch, Extent extent) {
        JournalRecord record = cachedProof(batch, extent);
        if (record instanceof JournalRecord.Adopted(QuorumProof proof)
                && certifies(proof.phase(), proof.leaf(), batch)) {
            return proof;
        }
        if (record instanceof JournalRecord.Proven(Quorum quorum, BitSet indexes)) {
            for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1)) {
                if (certifies(quorum.phase(), quorum.bundle().leaves().get(i), batch)) {
                    return quorum.proofOf(i);
                }
            }
        }
        throw damaged(batch.partition(), batch.height(), extent, "the certificate is for another batch", null);
    }

    private static boolean certifies(Phase phase, Leaf leaf, Batch batch) {
        return phase == Phase.ATTEST
                && leaf.partition() == batch.partition()
                && leaf.height() == batch.height()
                && leaf.batchHash().equals(batch.hash());
    }

    private JournalRecord cachedProof(Batch batch, Extent extent) {
        synchronized (proofs) {
            JournalRecord cached = proofs.get(extent);
            if (cached != null) {
                return cached;
            }
        }
        JournalRecord record = readRecord(batch.partition(), batch.height(), extent);
        synchronized (proofs) {
            proofs.put(extent, record);
            if (proofs.size() > CACHED_PROOFS) {
                proofs.pollFirstEntry();
            }
        }
        return record;
    }

    private JournalRecord readRecord(int partition, long height, Extent extent) {
        try {
            return RecordCodec.readAt(disk, extent);
        } catch (IOException | MalformedException e) {
            throw damaged(partition, height, extent, e.getMessage(), e);
        }
    }

    private DamagedHistoryException damaged(
            int partition, long height, Extent extent, @Nullable String problem, @Nullable Throwable cause) {
        return new DamagedHistoryException(
                """
                Partition %d: the stored batch at height %d, or its certificate, is damaged (%s: %s).
                This node will not serve that batch and carries on with all else. Subscribers can read it from other members.
                Check the disk. Do not delete the data folder: it holds the votes that this node has cast.\
                """.formatted(partition, height, Segments.describe(disk, extent.position()), problem), cause);
    }

    private static <T> T inIndex(int partition, Lookup<T> lookup) {
        try {
            return lookup.run();
        } catch (IOException | MalformedException e) {
            throw new DamagedHistoryException("""
                    Partition %d: the index cannot be read (%s). The journal is not affected, and other members can serve the data.
                    Stop the node, delete only the folder "index" inside its data folder, and start it: it rebuilds the index.\
                    """.formatted(partition, e.getMessage()), e);
        }
    }
}
