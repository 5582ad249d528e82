package org.tallystick.storage.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.archive.JournalCopier;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.Segments;

/**
 * A block whose batches lie scattered in the journal. Unlike an archived one, it can end at any of its certificates.
 *
 * @param places for each batch: its record's position, its certificate's, both lengths, of which the second is 0 if it has none,
 *     and a {@linkplain Block#bitOf bit} for each of its publishers
 * @param carried by height, batches that were held for so long that their records are gone
 */
record JournalBlock(
        JournalReader records,
        BlockStart start,
        long[] places,
        int count,
        Map<Long, Batch> carried,
        LockProof lastCertificate)
        implements Block, IncomingBlock.JournalSource {
    static final int BATCH_POSITION = 0;
    static final int CERTIFICATE_POSITION = 1;
    static final int LENGTHS = 2;
    static final int PUBLISHERS = 3;
    static final int FIELDS = 4;

    @Override
    public long lastHeight() {
        return start.parent().height() + count;
    }

    @Override
    public @Nullable RawRange read(long afterHeight, Room room) throws IOException {
        long last = endWithin(afterHeight, room);
        if (last == afterHeight) {
            return null;
        }
        var batches = new ArrayList<ByteBuffer>((int) (last - afterHeight));
        for (long height = afterHeight + 1; height <= last; height++) {
            batches.add(batchAt(height));
        }
        QuorumProof certificate = last == lastHeight()
                ? lastCertificate.cut()
                : records.certificate(
                        new Extent(field(last, CERTIFICATE_POSITION), certificateLength(last)), batches.getLast());
        return new RawRange(batches, ByteBuffer.wrap(certificate.encode()));
    }

    /** Each batch is a read of its own here, so it reads as few as it can. */
    @Override
    public OptionalLong firstMatch(long afterHeight, long publishers, Predicate<ByteBuffer> matches)
            throws IOException {
        for (long height = afterHeight + 1; height <= lastHeight(); height++) {
            if ((field(height, PUBLISHERS) & publishers) == publishers && matches.test(batchAt(height))) {
                return OptionalLong.of(height);
            }
        }
        return OptionalLong.empty();
    }

    @Override
    public ByteBuffer uncheckedBytesWith(long height) throws IOException {
        try {
            return batchAt(height);
        } catch (MalformedException damaged) {
            return ByteBuffer.allocate(0);
        }
    }

    private ByteBuffer batchAt(long height) throws IOException {
        Batch inMemory = carried.isEmpty() ? null : carried.get(height);
        return inMemory != null
                ? ByteBuffer.wrap(inMemory.encode())
                : records.batch(field(height, BATCH_POSITION), batchBytes(height), partition(), height);
    }

    @Override
    public boolean isAllInJournal() {
        return carried.isEmpty();
    }

    @Override
    public void writePlacesTo(ByteWriter out, int firstSegment) {
        writeLengths(out);
        for (int i = 0; i < count; i++) {
            out.i64(places[i * FIELDS + BATCH_POSITION] - Segments.position(firstSegment, 0));
        }
        out.put(lastCertificate);
    }

    private void writeLengths(ByteWriter out) {
        for (int i = 0; i < count; i++) {
            out.u32((int) (places[i * FIELDS + LENGTHS] >>> 32));
        }
    }

    @Override
    public void writeTo(ByteWriter out, JournalCopier journal) throws IOException {
        long first = firstHeight();
        long last = lastHeight();
        writeLengths(out);
        for (long height = first; height <= last; height++) {
            long position = field(height, BATCH_POSITION);
            if (position == HeldBatch.NOWHERE) {
                out.put(Objects.requireNonNull(carried.get(height)));
            } else {
                journal.copy(position, batchBytes(height), partition(), height, out);
            }
        }
        out.put(lastCertificate);
    }

    @Override
    public Optional<BatchLocation> locate(long height) throws IOException {
        return carried.containsKey(height)
                ? Optional.empty()
                : Optional.of(records.locate(field(height, BATCH_POSITION), batchBytes(height)));
    }

    private long endWithin(long afterHeight, Room room) {
        long end = afterHeight;
        long bytes = 0;
        for (long height = afterHeight + 1;
                height <= lastHeight() && (end == afterHeight || end < room.untilHeight());
                height++) {
            bytes += batchBytes(height);
            if (!room.holds(bytes, height - afterHeight) && (end > afterHeight || !room.needsSome())) {
                break;
            }
            end = certificateLength(height) > 0 ? height : end;
        }
        return end;
    }

    private int batchBytes(long height) {
        return (int) (field(height, LENGTHS) >>> 32);
    }

    private int certificateLength(long height) {
        return (int) field(height, LENGTHS);
    }

    private long field(long height, int field) {
        return places[(int) (height - firstHeight()) * FIELDS + field];
    }
}
