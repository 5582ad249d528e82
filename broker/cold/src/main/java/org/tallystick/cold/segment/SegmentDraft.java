package org.tallystick.cold.segment;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BlockStart;

/** A segment in the making: consecutive ranges of one partition, each of which becomes a block. */
public final class SegmentDraft {
    private final Map<SegmentDirectory.Author, Integer> authors = new LinkedHashMap<>();
    private final List<SegmentDirectory.Entry> entries = new ArrayList<>();
    private final List<ByteWriter> blocks = new ArrayList<>();
    private final long afterHeight;
    private final int recovery;
    private BlockStart next;
    private int position;
    private long weightBytes;
    private long firstMillis;

    /** A finished segment. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Sealed(SegmentName name, byte[] bytes) {}

    /** @param recovery see {@link SegmentName} */
    public SegmentDraft(BlockStart start, int recovery) {
        this.recovery = recovery;
        afterHeight = start.parent().height();
        next = start.afterJumpTo(0);
    }

    public void add(CertifiedRange range) {
        MalformedException.require(range.first().follows(next.parent()), "the hash chain is broken");
        int batchBytes = range.sizeBytes();
        var out = new ByteWriter(next.rows().length + batchBytes + 4 * Limits.KIB).put(next);
        int startBytes = out.size();
        SegmentBatches.write(out, next.parent(), range.batches(), authors);
        int certificateAt = out.size();
        out.put(range.certificate().bare());
        firstMillis = entries.isEmpty() ? range.first().timeMillis() : firstMillis;
        entries.add(new SegmentDirectory.Entry(
                next.parent(),
                range.certificate().leaf(),
                position,
                startBytes,
                out.size() - startBytes,
                batchBytes,
                SegmentDirectory.hash(out.array(), 0, startBytes),
                SegmentDirectory.hash(out.array(), certificateAt, out.size())));
        blocks.add(out);
        position += out.size();
        weightBytes += startBytes + batchBytes + out.size() - certificateAt;
        next = next.after(range.batches());
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public long lastHeight() {
        return next.parent().height();
    }

    /** The time of its first batch. */
    public long firstMillis() {
        return firstMillis;
    }

    /** Its size if its batches were not packed. */
    public long weightBytes() {
        return weightBytes;
    }

    /** @param keys gives a name's key in the object store */
    public Sealed seal(Seal seal, Function<SegmentName, String> keys) {
        byte[] directory = new SegmentDirectory(List.copyOf(authors.keySet()), entries).encode();
        ChainHead head = next.parent();
        var name = new SegmentName(
                head.partition(),
                afterHeight,
                head.height(),
                head.timeMillis(),
                recovery,
                directory.length + Seal.BYTES,
                head.hash().a());
        var out = new ByteWriter(name.directoryBytes() + position).raw(seal.close(keys.apply(name), directory));
        blocks.forEach(block -> out.raw(block.array(), 0, block.size()));
        return new Sealed(name, out.array());
    }
}
