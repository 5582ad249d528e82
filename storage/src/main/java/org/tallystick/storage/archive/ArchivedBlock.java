package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.storage.BatchLocation;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.Checksums;

/** A block in a history file: each batch's length, the batches, one certificate and a checksum. It is one read. */
record ArchivedBlock(Disk disk, BlockEntry entry) implements Block {
    static void encode(Piece piece, ByteWriter out) {
        int from = out.size();
        piece.writeWithLengths(out);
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
    public @Nullable Piece read(long afterHeight, Room room) throws IOException {
        if (!room.needsSome() && !room.holds(entry.batchBytes(), entry.batchCount())) {
            return null;
        }
        try {
            Piece whole = parse(readBytes());
            return new Piece(
                    whole.batches().subList((int) (afterHeight + 1 - firstHeight()), entry.batchCount()),
                    whole.certificate());
        } catch (MalformedException e) {
            throw new MalformedException(disk.describe(file()) + ", byte " + entry.position() + " and the "
                    + entry.length() + " from there: " + e.getMessage());
        }
    }

    @Override
    public Optional<BatchLocation> locate(long height) throws IOException {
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
        return Math.max(0, entry.length() - dropped);
    }

    /**
     * The batches above a height, which is one of this block's but not its last. Damage anywhere in the block throws.
     *
     * @param publishers the partition's, in the order of their rows
     */
    Suffix suffixAfter(long height, List<PublisherId> publishers) throws IOException {
        Piece whole = readAll();
        int dropped = countUpTo(height);
        BlockStart start = start().after(whole.decode().batches().subList(0, dropped), publishers);
        var rest = new Piece(whole.batches().subList(dropped, entry.batchCount()), whole.certificate());
        var bytes = new ByteWriter();
        encode(rest, bytes);
        return new Suffix(start, rest.batches().size(), rest.batchBytes(), bytes);
    }

    private int countUpTo(long height) {
        return (int) (height + 1 - firstHeight());
    }

    byte[] readBytes() throws IOException {
        byte[] bytes = new byte[entry.length()];
        disk.read(file(), entry.position(), ByteBuffer.wrap(bytes));
        return bytes;
    }

    private Piece parse(byte[] bytes) {
        MalformedException.require(bytes.length > 0, "it was damaged in the journal, before it was moved here");
        MalformedException.require(Checksums.holds(bytes, 0, bytes.length), "the checksum is wrong");
        var in = new ByteReader(ByteBuffer.wrap(bytes, 0, bytes.length - Checksums.BYTES));
        var batches = new ArrayList<ByteBuffer>(entry.batchCount());
        for (int length : in.repeat(entry.batchCount(), ByteReader::u32)) {
            in.skip(length);
            batches.add(ByteBuffer.wrap(bytes, in.position() - length, length));
        }
        Piece.requireBatch(batches.getFirst(), partition(), firstHeight());
        Piece.requireBatch(batches.getLast(), partition(), lastHeight());
        return new Piece(batches, ByteBuffer.wrap(bytes, in.position(), in.remaining()));
    }

    private String file() {
        return HistoryFile.NAMES.name(entry.file());
    }
}
