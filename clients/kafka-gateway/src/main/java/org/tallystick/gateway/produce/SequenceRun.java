package org.tallystick.gateway.produce;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.kafkajs.Tries;

/**
 * A stretch of one Kafka producer's records in one partition, and the sequence numbers of one publisher ID that they take.
 *
 * <p>A run is certified in the handover log before anything is sent under it. So a batch has the same ID and numbers whichever
 * gateway process sends it, and the log takes it once (P4). The producer moves on to another run only when it is certain
 * where this one ends: either all that could ever be logged under it is acknowledged, or its ID has expired.
 *
 * <p>A <i>position</i> is Kafka's sequence number, except that it does not wrap round.
 */
final class SequenceRun {
    private static final long OPEN = Long.MAX_VALUE;

    final SharedIds.Id id;
    final long firstPosition;
    final long firstSequence;
    final Tries tries;

    /** The ID of the last doubt after a recovery that its producer was past when it began, or 0. See {@link DoubtedBatches}. */
    long passedDoubt;

    /** Whether its ID is never passed on. Otherwise a write that a recovery has lost may have ended it. */
    boolean keepsItsId;

    /** How many batches this process has logged under it. */
    int ownBatches;

    final boolean isBegunHere;

    /** If so, any end that it has was set by this process, and says nothing of the numbers that were used before. */
    private boolean wasOpenHere;

    private long endPosition = OPEN;
    private long sentUpTo;

    /** True if this process began it, or has since logged a slice under it, after which no earlier process can. */
    private boolean isOwn;

    /**
     * How far it has been sent under in the second half of its ID's life. Only such records can come again after the ID has expired.
     */
    private long lateUpTo;

    /** What the handover log says of that. */
    private long storedLateUpTo;

    /** True while its first numbers may turn out to hold slices of the producer's earlier epoch. */
    private boolean isContested;

    /** Whether the log was found to hold records under it when it had been inherited. */
    private boolean wasUsed;

    private boolean hasFailed;
    private CompletableFuture<?> settled = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Void> ending;

    SequenceRun(SharedIds.Id id, long firstPosition, long firstSequence, boolean isOwn) {
        this.id = id;
        this.firstPosition = firstPosition;
        this.firstSequence = firstSequence;
        this.sentUpTo = firstPosition;
        this.isOwn = isOwn;
        this.isBegunHere = isOwn;
        this.tries = new Tries(firstPosition, isOwn);
    }

    /** A new epoch's first run, under numbers for which members may have kept slices of the earlier one. */
    static SequenceRun contesting(SharedIds.Id id, long firstPosition, long firstSequence) {
        var run = new SequenceRun(id, firstPosition, firstSequence, false);
        run.isContested = true;
        return run;
    }

    boolean isContested() {
        return isContested;
    }

    void setContested(boolean isContested) {
        this.isContested = isContested;
    }

    long sequenceAt(long position) {
        return firstSequence + position - firstPosition;
    }

    long endPosition() {
        return endPosition;
    }

    long sentUpTo() {
        return sentUpTo;
    }

    boolean isOpen() {
        return endPosition == OPEN;
    }

    /** If not, a slice that this process does not await may yet be logged, and only the log knows where the run stands. */
    boolean isCertain() {
        return isOwn && !hasFailed;
    }

    /** Whether no gateway has sent anything under it from this position on. */
    boolean isUnusedFrom(long position) {
        return isOwn && position >= sentUpTo;
    }

    /** Whether its numbers may hold another producer's records, if the last writes of an earlier gateway are lost. */
    boolean mayHaveEndedUnseen() {
        return (isOpen() || wasOpenHere) && !isBegunHere && !keepsItsId;
    }

    /** @param nextSequence of its ID */
    void onLogAsked(long nextSequence) {
        wasUsed = nextSequence > firstSequence;
    }

    boolean wasUsed() {
        return wasUsed;
    }

    void onOwnSliceLogged() {
        isOwn = true;
        tries.onOwnSliceLogged(sentUpTo);
    }

    /**
     * Notes that it is about to be sent under late. Returns what the handover log must say first, or 0 if it says enough. A run that
     * has failed stays uncertain, and would otherwise take an entry for each batch.
     */
    long onSendingLate(long upToPosition) {
        lateUpTo = Math.max(lateUpTo, upToPosition);
        return upToPosition <= storedLateUpTo ? 0 : hasFailed ? OPEN : upToPosition;
    }

    void onStoredAsLate(long upToPosition) {
        storedLateUpTo = Math.max(storedLateUpTo, upToPosition);
    }

    void inheritLate(long upToPosition) {
        lateUpTo = Math.max(lateUpTo, upToPosition);
        onStoredAsLate(upToPosition);
    }

    boolean wasSentLate(long position) {
        return position < lateUpTo;
    }

    /**
     * Whether the batch's timestamps allow that it was logged under this run. A retry keeps them, however late it comes. One that lies ahead
     * shows nothing of its age.
     */
    boolean isOldEnoughFor(IncomingBatch batch, long nowMillis) {
        Long stampMillis = batch.contents().getFirst().timestampMillis();
        return stampMillis == null
                || stampMillis <= id.expiresAtMillis()
                || stampMillis > nowMillis + GatewayApp.CLOCKS_APART_MILLIS;
    }

    boolean isSettled() {
        return settled.isDone();
    }

    /** Meanwhile nothing may be sent under it. */
    boolean isEnding() {
        return ending != null && !ending.isDone();
    }

    /** @param outcome completes on the owning thread */
    void onSent(long upToPosition, CompletableFuture<?> outcome) {
        wasOpenHere |= isOpen();
        boolean isNew = upToPosition > sentUpTo;
        sentUpTo = Math.max(sentUpTo, upToPosition);
        settled = CompletableFuture.allOf(settled, outcome.handle((_, error) -> hasFailed |= error != null && isNew));
    }

    /** It is then treated like one under which a batch has failed. */
    void keepOpen() {
        hasFailed = true;
    }

    /** Ends it after what has been sent, if all of that is acknowledged. Otherwise it stays open, and is no longer certain. */
    CompletableFuture<Void> end() {
        if (ending == null) {
            ending = settled.thenRun(() -> endAt(isCertain() ? sentUpTo : OPEN));
        }
        return ending;
    }

    /** The log will never hold the record at this position under this run. */
    void endAt(long position) {
        endPosition = Math.min(endPosition, position);
    }
}
