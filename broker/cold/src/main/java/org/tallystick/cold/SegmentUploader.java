package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Copies a node's certified log to cold history, a segment at a time. It only reads the node's store, so a bucket that fails holds up
 * no vote. It has no thread or clock, and one thread at a time uses it.
 */
public final class SegmentUploader {
    /** How long batches wait for a segment to fill. */
    static final long USUAL_WAIT_MILLIS = 15 * 60_000;

    /** An object costs as much as many bytes do, so less than {@link #TINY_BYTES} waits longer. */
    static final long TINY_WAIT_MILLIS = 24 * 60 * 60_000;

    static final int TINY_BYTES = 256 * Limits.KIB;

    private final History history;
    private final ColdLog cold;
    private final int segmentBytes;

    public SegmentUploader(History history, ColdLog cold, int segmentBytes) {
        if (segmentBytes <= 0 || segmentBytes > ColdSegment.USUAL_BYTES) {
            throw new IllegalArgumentException("A segment must be from 1 byte to 16 MiB");
        }
        this.history = history;
        this.cold = cold;
        this.segmentBytes = segmentBytes;
    }

    /**
     * Uploads the next segment, if it is due. Only a head that this has returned may leave the node's disk, and the caller keeps it
     * there durably: the bucket's own listing proves nothing. If it is forgotten, the same batches are uploaded again.
     *
     * @param safe how far the partition has been read back from cold history, or its genesis
     * @return how far it has been now
     */
    public ChainHead step(ChainHead safe, long nowMillis) throws IOException {
        int partition = safe.partition();
        ChainHead parent = safe.height() >= history.startHeight(partition)
                ? safe
                : history.checkpoint(partition)
                        .orElseThrow()
                        .checkpoint()
                        .start()
                        .head();
        var ranges = new ArrayList<CertifiedRange>();
        long bytes = 0;
        for (long reached = parent.height(); !isFull(ranges, bytes); ) {
            CertifiedRange range = history.read(partition, reached, (int) (segmentBytes - bytes))
                    .orElse(null);
            if (range == null) {
                break;
            }
            ranges.add(range);
            bytes += range.sizeBytes();
            reached = range.last().height();
        }
        if (ranges.isEmpty()) {
            return safe;
        }
        Batch first = ranges.getFirst().first();
        if (!first.follows(parent)) {
            throw new IllegalStateException("Partition " + partition + " does not go on from what is in cold history");
        }
        long waitMillis = bytes < TINY_BYTES ? TINY_WAIT_MILLIS : USUAL_WAIT_MILLIS;
        if (!isFull(ranges, bytes) && nowMillis < first.timeMillis() + waitMillis) {
            return safe;
        }
        var segment = new ColdSegment(parent, ranges);
        cold.add(segment);
        return segment.head();
    }

    private boolean isFull(List<CertifiedRange> ranges, long bytes) {
        return bytes >= segmentBytes || ranges.size() == ColdSegment.MAX_RANGES;
    }
}
