package org.tallystick.storage.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.Block;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.IncomingBlock;
import org.tallystick.storage.archive.RawRange;

/**
 * A partition's newest batches, which have left the journal but are too few to pay for a block in the archive. They
 * stay on the heap, and every state file has them in full. It never changes: an archive pass replaces it with a longer or a
 * shorter one.
 */
final class OpenBlock implements Block, Encodable {
    /** A {@link BlockStart} in its byte form. */
    private final byte[] start;

    /** Each batch's length, the batches, and a certificate for the last. */
    private final byte[] contents;

    private final int count;
    private final int batchBytes;
    private final ChainHead head;

    OpenBlock(BlockStart start, RawRange rawRange) {
        var out = new ByteWriter();
        rawRange.writeWithLengths(out);
        this.start = start.encode();
        contents = out.toArray();
        count = rawRange.batches().size();
        batchBytes = rawRange.batchBytes();
        head = ByteReader.decode(rawRange.batches().getLast(), Batch::read).head();
    }

    static OpenBlock read(ByteReader in) {
        BlockStart start = BlockStart.read(in);
        RawRange rawRange = RawRange.of(CertifiedRange.read(in));
        MalformedException.require(
                start.parent().isFollowedBy(rawRange.decode().first().header()),
                "an open block does not follow its start");
        return new OpenBlock(start, rawRange);
    }

    @Override
    public void write(ByteWriter out) {
        int lengthsBytes = count * Integer.BYTES;
        out.raw(start).u32(count).raw(contents, lengthsBytes, contents.length - lengthsBytes);
    }

    int sizeBytes() {
        return start.length + contents.length;
    }

    ChainHead head() {
        return head;
    }

    @Override
    public BlockStart start() {
        return ByteReader.decode(start, BlockStart::read);
    }

    @Override
    public long firstHeight() {
        return head.height() - count + 1;
    }

    @Override
    public long lastHeight() {
        return head.height();
    }

    @Override
    public int partition() {
        return head.partition();
    }

    @Override
    public @Nullable RawRange read(long afterHeight, Room room) {
        return room.needsSome() || room.holds(batchBytes, count) ? rangeAfter(afterHeight) : null;
    }

    @Override
    public Optional<BatchLocation> locate(long height) {
        return Optional.empty();
    }

    /** What is left of it above a trim point, or null if nothing is. */
    @Nullable
    OpenBlock trimmedTo(long height) {
        if (height < firstHeight()) {
            return this;
        } else if (height >= lastHeight()) {
            return null;
        }
        List<Batch> dropped = whole().decode().batches().subList(0, (int) (height + 1 - firstHeight()));
        return new OpenBlock(start().after(dropped), rangeAfter(height));
    }

    /** Whether the two together would still fit one range. */
    boolean hasRoomFor(IncomingBlock next) {
        return count + next.batchCount() <= Limits.MAX_RANGE_BATCHES
                && batchBytes + next.batchBytes() <= Limits.MAX_RANGE_BYTES;
    }

    /** Its batches and then those that follow them, under the later certificate. */
    RawRange followedBy(RawRange next) {
        var batches = new ArrayList<>(whole().batches());
        batches.addAll(next.batches());
        return new RawRange(batches, next.certificate());
    }

    IncomingBlock asIncoming(Retention retention) {
        return new IncomingBlock(
                start(), count, batchBytes, head.timeMillis(), retention, (out, _) -> out.raw(contents));
    }

    private RawRange whole() {
        return rangeAfter(firstHeight() - 1);
    }

    private RawRange rangeAfter(long height) {
        var lengths = ByteBuffer.wrap(contents);
        var batches = new ArrayList<ByteBuffer>(count);
        int at = count * Integer.BYTES;
        for (long next = firstHeight(); next <= lastHeight(); next++) {
            int length = lengths.getInt();
            if (next > height) {
                batches.add(ByteBuffer.wrap(contents, at, length));
            }
            at += length;
        }
        return new RawRange(batches, ByteBuffer.wrap(contents, at, contents.length - at));
    }
}
