package org.tallystick.storage.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.BatchOutline;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.Slice;

/**
 * All that the store needs to know of a batch to certify it. An append takes it down while the batch is in its cache, and a restart
 * from the record, without copying or hashing the messages. Only one thread at a time uses it.
 */
public final class BatchNote implements BatchOutline {
    // A slice's words, after the five of its row key.
    private static final int SESSION = 5;
    private static final int FIRST_SEQUENCE = SESSION + 1;
    private static final int NEXT_SEQUENCE = SESSION + 2;
    private static final int SIZE_BYTES = SESSION + 3;
    private static final int WORDS = SESSION + 4;

    private final BatchHeader header;
    private final Digest hash;
    private final long[] slices;
    private int sizeBytes = BatchHeader.BYTES;
    private List<AppNumbers.App> unnumberedApps = List.of();
    private @Nullable Batch batch;
    private @Nullable Supplier<Batch> unpacking;

    BatchNote(BatchHeader header, Digest hash) {
        this.header = header;
        this.hash = hash;
        slices = new long[header.sliceCount() * WORDS];
    }

    /** For a batch that is not being packed or read from its record. */
    public static BatchNote of(Batch batch, AppNumbers apps) {
        var note = new BatchNote(batch.header(), batch.hash());
        for (int i = 0; i < batch.sliceCount(); i++) {
            note.setSlice(i, batch.slice(i), apps.find(AppNumbers.App.of(batch.slice(i))) != AppNumbers.UNKNOWN);
        }
        note.setBatch(batch);
        return note;
    }

    void setSlice(int index, Slice slice, boolean isNumbered) {
        setSlice(index, slice.rowKey(), slice.session(), slice.firstSequence(), slice.count(), slice.sizeBytes());
        if (!isNumbered) {
            addUnnumbered(AppNumbers.App.of(slice));
        }
    }

    void setSlice(int index, RowKey key, long session, long firstSequence, int count, int sliceBytes) {
        int at = index * WORDS;
        slices[at] = key.name();
        slices[at + 1] = key.signer();
        slices[at + 2] = key.ending();
        slices[at + 3] = key.idHigh();
        slices[at + 4] = key.idLow();
        slices[at + SESSION] = session;
        slices[at + FIRST_SEQUENCE] = firstSequence;
        slices[at + NEXT_SEQUENCE] = firstSequence + count;
        slices[at + SIZE_BYTES] = sliceBytes;
        sizeBytes += sliceBytes;
    }

    void addUnnumbered(AppNumbers.App app) {
        if (unnumberedApps.isEmpty()) {
            unnumberedApps = new ArrayList<>(1);
        }
        unnumberedApps.add(app);
    }

    void setBatch(Batch whole) {
        batch = whole;
        sizeBytes = whole.sizeBytes();
        unpacking = null;
    }

    void setUnpacking(Supplier<Batch> fromItsFrame) {
        unpacking = fromItsFrame;
    }

    /** In a restart the first call unpacks it, and lets go of its frame. */
    public Batch batch() {
        Batch whole = batch;
        if (whole == null) {
            whole = Objects.requireNonNull(unpacking).get();
            MalformedException.require(whole.hasHash(hash), "a batch is not its leaf's");
            setBatch(whole);
        }
        return whole;
    }

    public BatchHeader header() {
        return header;
    }

    public ChainHead head() {
        return ChainHead.at(header, hash);
    }

    public long height() {
        return header.height();
    }

    /** Those that had no number when it was written, in the order of its slices. */
    public List<AppNumbers.App> unnumberedApps() {
        return unnumberedApps;
    }

    @Override
    public int partition() {
        return header.partition();
    }

    @Override
    public Digest hash() {
        return hash;
    }

    @Override
    public int level() {
        return header.level();
    }

    @Override
    public int epoch() {
        return header.epoch();
    }

    @Override
    public long timeMillis() {
        return header.timeMillis();
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    /** 0 for a checkpoint. */
    @Override
    public int sliceCount() {
        return header.sliceCount();
    }

    @Override
    public RowKey rowKeyOf(int slice) {
        int at = slice * WORDS;
        return new RowKey(slices[at], slices[at + 1], slices[at + 2], slices[at + 3], slices[at + 4]);
    }

    public long sessionOf(int slice) {
        return slices[slice * WORDS + SESSION];
    }

    @Override
    public long firstSequenceOf(int slice) {
        return slices[slice * WORDS + FIRST_SEQUENCE];
    }

    public long nextSequenceOf(int slice) {
        return slices[slice * WORDS + NEXT_SEQUENCE];
    }

    @Override
    public int sizeBytesOf(int slice) {
        return (int) slices[slice * WORDS + SIZE_BYTES];
    }
}
