package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * Names a run of one publisher's records for one partition. A slice is logged whole or not at all.
 *
 * @param session rises when the publisher restarts; the log takes no slice of a session below the last that it took
 * @param previousSession that of the slice which it must follow, or {@link #ANY_SESSION}
 * @param firstSequence counts from 0 in each partition, across sessions
 */
public record SliceHeader(
        PublisherId publisher,
        int partition,
        long session,
        long previousSession,
        long firstSequence,
        int count,
        Digest recordsRoot)
        implements Encodable {
    /** For a first slice, and for one whose number the application has chosen without knowing what comes before it. */
    public static final long ANY_SESSION = 0;

    /** For a slice that must never be logged. Sessions never fall, so none below this one can follow it. */
    public static final long NO_SESSION = (1L << 62) - 1;

    public SliceHeader(
            PublisherId publisher, int partition, long session, long firstSequence, int count, Digest recordsRoot) {
        this(publisher, partition, session, ANY_SESSION, firstSequence, count, recordsRoot);
    }

    public long nextSequence() {
        return firstSequence + count;
    }

    public static SliceHeader read(ByteReader in) {
        return new SliceHeader(PublisherId.read(in), in.u32(), in.u64(), in.u64(), in.u64(), in.u16(), Digest.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(publisher)
                .u32(partition)
                .i64(session)
                .i64(previousSession)
                .i64(firstSequence)
                .u16(count)
                .put(recordsRoot);
    }
}
