package org.tallystick.cold.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.SlimBatches;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.archive.BlockStart;
import org.tallystick.storage.archive.RawRange;

/** A segment in the making: consecutive ranges of one partition, each of which becomes a block. */
public final class SegmentDraft {
    private final SlimBatches slim = new SlimBatches();
    private final List<SegmentDirectory.Entry> entries = new ArrayList<>();
    private final List<ByteWriter> blocks = new ArrayList<>();
    private final long afterHeight;
    private final int recovery;
    private final Accumulator tree;
    private final SequenceTable rows;
    private ChainHead head;
    private long lastCheckpointMillis;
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
        head = start.parent();
        tree = start.history().copy();
        rows = start.sequences();
        lastCheckpointMillis = start.lastCheckpointMillis();
    }

    /** If this throws, the draft holds the earlier ranges, and must be given no more. */
    public void add(RawRange range) {
        ChainHead parent = head;
        int batchBytes = range.batchBytes();
        var start = new BlockStart(parent, 0, tree, lastCheckpointMillis, rows);
        var out = new ByteWriter(start.rows().length + batchBytes + 4 * Limits.KIB).put(start);
        int startBytes = out.size();
        ChainHead reached = parent;
        for (BatchHeader header : slim.write(out, parent, range.batches(), rows)) {
            MalformedException.require(reached.isFollowedBy(header), "the hash chain is broken");
            reached = ChainHead.at(header);
            tree.append(reached.hash());
            lastCheckpointMillis = header.sliceCount() == 0 ? header.timeMillis() : lastCheckpointMillis;
            firstMillis = header.height() == afterHeight + 1 ? header.timeMillis() : firstMillis;
        }
        QuorumProof certificate =
                ByteReader.decode(range.certificate(), QuorumProof::read).bare();
        MalformedException.require(
                reached.hash().equals(certificate.leaf().batchHash()), "the certificate is for another batch");
        int certificateAt = out.size();
        out.put(certificate);
        entries.add(new SegmentDirectory.Entry(
                parent,
                certificate.leaf(),
                position,
                startBytes,
                out.size() - startBytes,
                batchBytes,
                SegmentDirectory.hash(out.array(), 0, startBytes),
                SegmentDirectory.hash(out.array(), certificateAt, out.size())));
        blocks.add(out);
        position += out.size();
        weightBytes += startBytes + batchBytes + out.size() - certificateAt;
        head = reached;
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public long afterHeight() {
        return afterHeight;
    }

    public long lastHeight() {
        return head.height();
    }

    /** The time of its first batch. */
    public long firstMillis() {
        return firstMillis;
    }

    /** The size of its batches as they travel. */
    public long batchBytes() {
        return entries.stream().mapToLong(SegmentDirectory.Entry::batchBytes).sum();
    }

    /** Its size if its batches were not packed. */
    public long weightBytes() {
        return weightBytes;
    }

    /** @param keys gives a name's key in the object store */
    public Sealed seal(Seal seal, Function<SegmentName, String> keys) {
        byte[] directory = new SegmentDirectory(slim.authors(), entries).encode();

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
