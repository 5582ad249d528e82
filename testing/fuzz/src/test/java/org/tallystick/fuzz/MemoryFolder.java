package org.tallystick.fuzz;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;

/** A data folder whose bytes a subject can reach. */
final class MemoryFolder implements Disk, KeyValueStore {
    static final Seat SEAT = new Seat(Recording.FOUNDERS.roster(), 0, 0);
    private static final StoreOptions OPTIONS = new StoreOptions(SECTOR_BYTES, 8192, 0, 10_000);

    final TreeMap<String, byte[]> files = new TreeMap<>();
    final TreeMap<byte[], byte[]> index = new TreeMap<>(Arrays::compareUnsigned);

    /** The recording's log and one of every other record, left as by a kill: partly checkpointed. */
    static MemoryFolder filled() {
        var folder = new MemoryFolder();
        Store store = folder.open();
        appends().forEach(store::appendAndSync);
        return folder;
    }

    static List<List<JournalRecord>> appends() {
        var appends = new ArrayList<List<JournalRecord>>();
        CertifiedRange last = Recording.HONEST.ranges().getLast();
        QuorumProof proof = last.certificate();
        var first = BitSet.valueOf(new byte[] {1});
        var quorum = new Quorum(
                Phase.ATTEST,
                new Bundle(List.of(proof.leaf())),
                proof.votes(),
                proof.votes().size());
        appends.add(List.of(
                new JournalRecord.Held(last.last()),
                new JournalRecord.Prepared(proof.leaf()),
                new JournalRecord.Committed(proof.leaf()),
                new JournalRecord.Proven(quorum, first),
                new JournalRecord.View(1, 2, 3),
                new JournalRecord.Witnessed(new Signed<>(
                        new Statement.Progress(1, 2, 0),
                        proof.votes().getFirst().statementProof())),
                new JournalRecord.Amnesia(false)));
        for (CertifiedRange range : Recording.HONEST.ranges()) {
            var records = new ArrayList<JournalRecord>();
            range.batches().forEach(batch -> records.add(new JournalRecord.Held(batch)));
            records.add(new JournalRecord.Adopted(range.certificate()));
            records.add(new JournalRecord.Counter(appends.size()));
            appends.add(records);
        }
        return appends;
    }

    /** Asks the store every kind of question about all that it holds, and returns the batches that it gave. */
    static List<Batch> readAll(Store store, RecoveredState state) {
        var batches = new ArrayList<Batch>();
        for (RecoveredPartition partition : state.partitions()) {
            int id = partition.partition();
            for (int i = 0; i < Math.min(store.height(id), 16); i++) {
                try {
                    store.read(id, i, 2000).ifPresent(range -> batches.addAll(range.batches()));
                    store.heightOfOffset(id, i);
                    for (PublisherId publisher : publishersOf(batches)) {
                        store.heightOfSequence(id, publisher, i);
                        store.heightOfLatest(id, publisher);
                    }
                } catch (DamagedHistoryException expected) {
                    // The one promised way for a read to fail.
                }
            }
        }
        return batches;
    }

    private static List<PublisherId> publishersOf(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> batch.slices().stream())
                .map(slice -> slice.header().publisher())
                .distinct()
                .toList();
    }

    Store open() {
        return Store.open(this, this, SEAT, OPTIONS, Runnable::run, new Random(1), _ -> {});
    }

    /** Arrays are shared: replace one, never change it. */
    MemoryFolder copy() {
        var copy = new MemoryFolder();
        copy.files.putAll(files);
        copy.index.putAll(index);
        return copy;
    }

    byte[] bytesOf(String file) throws IOException {
        return Optional.ofNullable(files.get(file)).orElseThrow(() -> new IOException("no such file: " + file));
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void create(String file) {
        Subject.require(files.put(file, new byte[0]) == null, "a file was created twice");
    }

    @Override
    public long size(String file) throws IOException {
        return bytesOf(file).length;
    }

    @Override
    public void read(String file, long position, ByteBuffer into) throws IOException {
        if (position < size(file)) {
            into.put(bytesOf(file), (int) position, (int) Math.min(into.remaining(), size(file) - position));
        }
    }

    @Override
    public void write(String file, long position, ByteBuffer bytes) throws IOException {
        Subject.require(position <= size(file), "a write leaves a hole");
        byte[] content = Arrays.copyOf(bytesOf(file), (int) Math.max(size(file), position + bytes.remaining()));
        bytes.get(content, (int) position, bytes.remaining());
        files.put(file, content);
    }

    @Override
    public void truncate(String file, long size) throws IOException {
        files.put(file, Arrays.copyOf(bytesOf(file), (int) size));
    }

    @Override
    public void sync(String file) {}

    @Override
    public void rename(String from, String to) throws IOException {
        files.put(to, bytesOf(from));
        files.remove(from);
    }

    @Override
    public void delete(String file) {
        files.remove(file);
    }

    @Override
    public void syncFolder() {}

    @Override
    public void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
        for (var entry : index.tailMap(from).entrySet()) {
            if (!visitor.test(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public void write(List<Entry> entries) {
        entries.forEach(entry -> index.compute(entry.key(), (_, _) -> entry.value()));
    }

    @Override
    public void flush() {}

    @Override
    public void clear() {
        index.clear();
    }

    @Override
    public void close() {}
}
