package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;

/** A block in a history file: each batch's length, the batches or their places, one certificate and a checksum. */
record ArchivedBlock(Disk disk, AppNumbers numbers, BlockEntry entry) implements Block {
    /** Mixed into a checksum so that it fails. */
    private static final int WRONG = 1;

    static void encode(RawRange rawRange, ByteWriter out) {
        int from = out.size();
        rawRange.writeWithLengths(out);
        Checksums.append(out, from);
    }

    @Override
    public BlockStart start() {
        return entry.start();
    }

    @Override
    public long lastHeight() {
        return entry.lastHeight();
    }

    @Override
    public @Nullable RawRange read(long afterHeight, Room room) throws IOException {
        if (!room.needsSome() && !room.holds(entry.batchBytes(), entry.batchCount())) {
            return null;
        }
        try {
            return parse(checked(readBytes()), countUpTo(afterHeight));
        } catch (MalformedException e) {
            throw new MalformedException(disk.describe(file()) + ", byte " + entry.position() + " and the "
                    + entry.length() + " from there: " + e.getMessage());
        }
    }

    @Override
    public RawRange salvage(long afterHeight) throws IOException {
        MalformedException.require(entry.length() > Checksums.BYTES, "nothing is left of it");
        byte[] bytes = readAroundDamage();
        if (!entry.isScattered()) {
            mendLengths(bytes);
            return parse(bytes, countUpTo(afterHeight));
        }
        ByteReader in = readerOf(bytes);
        int[] lengths = lengths(in);
        long[] places = places(in);
        var batches = new ArrayList<ByteBuffer>();
        for (int i = countUpTo(afterHeight); i < lengths.length; i++) {
            batches.add(KeptSegments.salvage(disk, numbers, entry.file(), places[i], lengths[i]));
        }
        return new RawRange(batches, ByteBuffer.wrap(bytes, in.position(), in.remaining()));
    }

    /** A sound batch says where it ends. So up to the first damaged one, rot in the table costs nothing. */
    private void mendLengths(byte[] bytes) {
        ByteReader in = readerOf(bytes);
        try {
            in.skip(Integer.BYTES * entry.batchCount());
            for (int i = 0; i < entry.batchCount(); i++) {
                int from = in.position();
                var _ = Batch.read(in);
                ByteBuffer.wrap(bytes).putInt(Integer.BYTES * i, in.position() - from);
            }
        } catch (MalformedException damaged) {
            // From here on the table is all that tells.
        }
    }

    @Override
    public ByteBuffer uncheckedBytesWith(long height) throws IOException {
        byte[] bytes = readAroundDamage();
        if (!entry.isScattered()) {
            return ByteBuffer.wrap(bytes);
        }
        int index = countUpTo(height) - 1;
        int length = ByteBuffer.wrap(bytes).getInt(Integer.BYTES * index);
        long place = ByteBuffer.wrap(bytes).getLong(Integer.BYTES * entry.batchCount() + Long.BYTES * index);
        try {
            MalformedException.require(
                    length >= 0 && length <= Limits.MAX_BATCH_BYTES && place >= 0 && (int) place >= 0,
                    "its place is damaged");
            return KeptSegments.read(disk, numbers, entry.file(), new long[] {place}, new int[] {length})
                    .getFirst();
        } catch (MalformedException damaged) {
            return ByteBuffer.allocate(0);
        }
    }

    private byte[] readAroundDamage() throws IOException {
        return BadSectors.readAround(disk, file(), entry.position(), entry.length());
    }

    @Override
    public Optional<BatchLocation> locate(long height) throws IOException {
        if (entry.isScattered()) {
            var in = readerOf(checked(readBytes()));
            int index = (int) (height - firstHeight());
            int length = lengths(in)[index];
            long place = places(in)[index];
            return Optional.of(KeptSegments.locate(disk, numbers, entry.file(), place, length));
        }
        ByteBuffer batch = readAll().batches().get((int) (height - firstHeight()));
        return Optional.of(new BatchLocation(file(), (long) entry.position() + batch.position(), batch.remaining()));
    }

    /** How long {@link #suffixAfter} would be. It reads only the batches' lengths, so no checksum vouches for it. */
    long estimateLengthAfter(long height) throws IOException {
        var lengths = ByteBuffer.allocate(Integer.BYTES * countUpTo(height));
        disk.read(file(), entry.position(), lengths);
        long dropped = lengths.capacity();
        for (int at = 0; at < lengths.capacity(); at += Integer.BYTES) {
            dropped += Integer.toUnsignedLong(lengths.getInt(at));
        }
        return Math.max(0, entry.storedBytes() - dropped);
    }

    /**
     * The batches above a height, which is one of this block's but not its last. Damage anywhere in the block throws.
     */
    BlockSuffix suffixAfter(long height) throws IOException {
        RawRange whole = readAll();
        int dropped = countUpTo(height);
        BlockStart start = start().after(whole.decode().batches().subList(0, dropped));
        var rest = new RawRange(whole.batches().subList(dropped, entry.batchCount()), whole.certificate());
        var bytes = new ByteWriter();
        encode(rest, bytes);
        return new BlockSuffix(start, rest.batches().size(), rest.batchBytes(), bytes);
    }

    private int countUpTo(long height) {
        return (int) (height + 1 - firstHeight());
    }

    /** Writes it for another file, with its batches. Returns false if it is damaged, and then the copy is too. */
    boolean copyTo(ByteWriter out) throws IOException {
        try {
            if (entry.isScattered()) {
                encode(readAll(), out);
            } else {
                out.raw(checked(readBytes()));
            }
            return true;
        } catch (MalformedException damaged) {
            copyWhatIsLeft(out);
            return false;
        }
    }

    /** No other member may have its sound batches. */
    private void copyWhatIsLeft(ByteWriter out) throws IOException {
        if (!entry.isScattered()) {
            out.raw(readAroundDamage());
            return;
        }
        int from = out.size();
        for (long height = firstHeight(); height <= lastHeight(); height++) {
            ByteBuffer batch = uncheckedBytesWith(height);
            out.raw(batch.array(), batch.arrayOffset() + batch.position(), batch.remaining());
        }
        Checksums.append(out, from, WRONG);
    }

    private byte[] readBytes() throws IOException {
        byte[] bytes = new byte[entry.length()];
        BadSectors.read(disk::read, file(), entry.position(), ByteBuffer.wrap(bytes));
        return bytes;
    }

    private RawRange parse(byte[] bytes, int skipped) throws IOException {
        ByteReader in = readerOf(bytes);
        int[] lengths = lengths(in);
        List<ByteBuffer> batches = new ArrayList<>(lengths.length);
        if (entry.isScattered()) {
            batches = KeptSegments.read(
                    disk,
                    numbers,
                    entry.file(),
                    Arrays.copyOfRange(places(in), skipped, lengths.length),
                    Arrays.copyOfRange(lengths, skipped, lengths.length));
            for (int i = 1; i < batches.size() - 1; i++) {
                RawRange.requireBatch(batches.get(i), partition(), firstHeight() + skipped + i);
            }
        } else {
            for (int i = 0; i < lengths.length; i++) {
                in.skip(lengths[i]);
                if (i >= skipped) {
                    batches.add(ByteBuffer.wrap(bytes, in.position() - lengths[i], lengths[i]));
                }
            }
        }
        RawRange.requireBatch(batches.getFirst(), partition(), firstHeight() + skipped);
        RawRange.requireBatch(batches.getLast(), partition(), lastHeight());
        return new RawRange(batches, ByteBuffer.wrap(bytes, in.position(), in.remaining()));
    }

    private static byte[] checked(byte[] bytes) {
        MalformedException.require(bytes.length > 0, "it was damaged before it was moved here");
        MalformedException.require(Checksums.holds(bytes, 0, bytes.length), "the checksum is wrong");
        return bytes;
    }

    private static ByteReader readerOf(byte[] bytes) {
        return new ByteReader(ByteBuffer.wrap(bytes, 0, bytes.length - Checksums.BYTES));
    }

    private int[] lengths(ByteReader in) {
        int[] lengths = new int[entry.batchCount()];
        for (int i = 0; i < lengths.length; i++) {
            lengths[i] = in.u32();
            MalformedException.require(lengths[i] <= Limits.MAX_BATCH_BYTES, "a batch is too large");
        }
        return lengths;
    }

    private long[] places(ByteReader in) {
        long[] places = new long[entry.batchCount()];
        for (int i = 0; i < places.length; i++) {
            places[i] = (long) in.u32() << 32 | in.u32();
        }
        return places;
    }

    private String file() {
        return HistoryFile.NAMES.name(entry.file());
    }
}
