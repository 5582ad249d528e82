package org.tallystick.client.engine.subscribe;

import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToNode;

/** One partition's stay with the mirrors. It has one request open at a time, and each ends in one of the calls that begin with "on". */
abstract sealed class MirrorErrand permits MirroredBacklog, GapSearch {
    final Assignment assignment;
    final MirrorReader reader;

    MirrorErrand(MirrorReader reader, Assignment assignment) {
        this.reader = reader;
        this.assignment = assignment;
    }

    /** What still comes for it is then dropped. */
    final boolean isEnded() {
        return !reader.runs(this);
    }

    abstract ToNode.Fetch question(long id, int bytes);

    /**
     * Returns false if the rest of the answer is of no use.
     *
     * @throws InvalidProofException only if the range is false
     */
    abstract boolean take(CertifiedRange range, int mirrorsMember) throws InvalidProofException;

    /** @param isFull false if the mirror has sent much less than was asked for, or some of it was of no use */
    abstract void onAnswered(boolean isFull, long tookMicros);

    /** The answer rests on a retired key, and no quorum has confirmed the roster. */
    abstract void onUnconfirmed();

    /**
     * @param mayRetry whether the same mirror may well serve it on a new connection
     * @param wastedMicros 0 if the connection had brought its share
     */
    abstract void onMirrorFailed(boolean mayRetry, long wastedMicros);
}
