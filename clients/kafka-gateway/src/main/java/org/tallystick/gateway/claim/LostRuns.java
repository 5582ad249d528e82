package org.tallystick.gateway.claim;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * P4: what a claim says of recoveries. Any may have lost its last writes, and need not have recorded that. So nothing shows which
 * batches of the producers from before it are logged.
 *
 * @param recovery the last that a holder has seen
 * @param doubtedSinceMillis a time after the last one that may have lost what no holder still knew, or 0
 * @param firstSparedIds for each holder since then, the first producer ID that it has given out since
 */
record LostRuns(long recovery, long doubtedSinceMillis, List<Long> firstSparedIds) {
    private static final int MAX_HOLDERS = 256;
    static final int MAX_BYTES = (3 + MAX_HOLDERS) * Long.BYTES;

    /** No gateway recognises a retry for this long. */
    private static final Duration LONGEST_DOUBT = Duration.ofHours(1);

    static LostRuns decode(byte[] note) {
        return note.length == 0
                ? new LostRuns(0, 0, List.of())
                : ByteReader.decode(
                        note, in -> new LostRuns(in.i64(), in.i64(), in.list(MAX_HOLDERS, ByteReader::i64)));
    }

    /** As a further holder goes on with it. */
    LostRuns alsoSparing(long firstId, long nowMillis) {
        if (hasPassedAt(nowMillis)) {
            return new LostRuns(recovery, doubtedSinceMillis, List.of());
        }
        Stream<Long> earlier = firstSparedIds.stream().skip(firstSparedIds.size() < MAX_HOLDERS ? 0 : 1);
        return new LostRuns(
                recovery,
                doubtedSinceMillis,
                Stream.concat(earlier, Stream.of(firstId)).toList());
    }

    boolean hasPassedAt(long nowMillis) {
        return nowMillis - doubtedSinceMillis > LONGEST_DOUBT.toMillis();
    }

    boolean doubts(long producerId, Duration recognisedFor, long nowMillis) {
        return nowMillis - doubtedSinceMillis <= recognisedFor.toMillis()
                && firstSparedIds.stream().noneMatch(first -> ProducerIds.isAtOrAfter(first, producerId));
    }

    byte[] encode() {
        var out = new ByteWriter().i64(recovery).i64(doubtedSinceMillis).u32(firstSparedIds.size());
        firstSparedIds.forEach(out::i64);
        return out.toArray();
    }
}
