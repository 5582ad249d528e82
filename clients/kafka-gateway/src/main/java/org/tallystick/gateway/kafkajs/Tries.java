package org.tallystick.gateway.kafkajs;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.gateway.batch.PinnedBatch;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Records;

/**
 * What any gateway has sent under one {@code SequenceRun}.
 *
 * <p>P1: kafkajs passes the numbers of a batch that it has given up to its next one, and once the log has trimmed them it shows only that
 * they were used. So such a retry is acknowledged only if nothing else has ever been sent under its numbers.
 *
 * <p>For a run that {@link #isMarked}, a mark says the same to the next gateway. It is certified before each send, so a mark that exists
 * is true. Without one the next gateway knows nothing, and acknowledges no such retry. The producer's thread does all.
 */
public final class Tries {
    /** In place of a hash. */
    public static final long NONE = 0;

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** It is stored with the run, and never changes after that. */
    public boolean isMarked;

    /** No gateway's slice can be logged from this position on. */
    private long sentUpTo;

    /** The hash of the latest batch, if nothing else has been sent under its numbers. */
    private long only = NONE;

    private boolean isKnown;
    private byte[] certified = new byte[0];

    /** @param isOwn whether this process begins the run */
    public Tries(long firstPosition, boolean isOwn) {
        this.sentUpTo = isOwn ? firstPosition : UNKNOWN;
        this.isKnown = isOwn;
    }

    /** It leaves out the timestamps that a client gives anew. The records may be more than one slice holds. */
    public static long hashOf(long position, List<Content> contents, long arrivedAtMillis) {
        var out = new ByteWriter().i64(position);
        for (Content one : contents) {
            Content unstamped = PinnedBatch.isFresh(one.timestampMillis(), arrivedAtMillis)
                    ? new Content(one.key(), one.value(), one.headers(), null)
                    : one;
            Records.hashOf(unstamped.encode(Compression.NONE)).write(out);
        }
        return Records.hashOf(out.toArray()).a();
    }

    public boolean mustBeInherited() {
        return isMarked && !isKnown;
    }

    /** @param mark null if there is none, or if a recovery may have lost a later one */
    public void inherit(byte @Nullable [] mark) {
        isKnown = true;
        if (mark != null) {
            var in = new ByteReader(mark);
            sentUpTo = in.i64();
            only = in.i64();
        }
    }

    public boolean isOnly(long position, long hash) {
        return hash != NONE && (position >= sentUpTo || hash == only);
    }

    /** A second call for the same batch changes nothing. */
    public void onSending(long position, long end, long hash) {
        only = isOnly(position, hash) ? hash : NONE;
        sentUpTo = Math.max(sentUpTo, end);
    }

    /** A gateway of which this one knows nothing may have sent under the run. */
    public void forget() {
        sentUpTo = UNKNOWN;
        only = NONE;
    }

    /** No earlier gateway's slice can follow it, so only what this process has sent counts. */
    public void onOwnSliceLogged(long ownSentUpTo) {
        sentUpTo = Math.min(sentUpTo, ownSentUpTo);
    }

    /** What must be certified before the next send, or null. */
    public byte @Nullable [] unwrittenMark() {
        byte[] mark = new ByteWriter().i64(sentUpTo).i64(only).toArray();
        if (!isMarked || Arrays.equals(mark, certified)) {
            return null;
        }
        // A write that fails may be certified all the same.
        certified = new byte[0];
        return mark;
    }

    public void onWritten(byte[] mark) {
        certified = mark;
    }
}
