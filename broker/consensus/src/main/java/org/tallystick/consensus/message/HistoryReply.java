package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;

/**
 * Answers a {@link HistoryQuery} with one range for each partition, for as many as fit.
 *
 * @param starts where the height asked for is trimmed; that partition's range then follows the trim point
 */
public record HistoryReply(Purpose purpose, long id, List<CertifiedRange> ranges, List<LogStart> starts)
        implements PeerMessage {
    static final int TYPE = 11;

    public HistoryReply {
        requireAtMost(HistoryQuery.MAX_PARTITIONS, ranges);
        requireAtMost(HistoryQuery.MAX_PARTITIONS, starts);
    }

    public HistoryReply(Purpose purpose, long id, List<CertifiedRange> ranges) {
        this(purpose, id, ranges, List.of());
    }

    /** About the size of its ranges. */
    public long sizeBytes() {
        return ranges instanceof EncodedRanges encoded
                ? encoded.sizeBytes()
                : ranges.stream().mapToLong(CertifiedRange::sizeBytes).sum();
    }

    public Map<Integer, LogStart> startsByPartition() {
        var byPartition = new HashMap<Integer, LogStart>();
        starts.forEach(start -> byPartition.put(start.trim().partition(), start));
        return byPartition;
    }

    static HistoryReply readBody(ByteReader in) {
        return new HistoryReply(
                in.oneOf(Purpose.values()),
                in.i64(),
                in.list(HistoryQuery.MAX_PARTITIONS, CertifiedRange::read),
                in.list(HistoryQuery.MAX_PARTITIONS, LogStart::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(purpose.ordinal()).i64(id);
        if (ranges instanceof EncodedRanges encoded) {
            encoded.write(out);
        } else {
            out.list(ranges);
        }
        out.list(starts);
    }
}
