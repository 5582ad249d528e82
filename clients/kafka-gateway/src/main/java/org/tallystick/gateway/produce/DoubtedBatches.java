package org.tallystick.gateway.produce;

import org.apache.kafka.common.errors.UnknownServerException;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.RecentBatches;
import org.tallystick.gateway.claim.RecoveryDoubt;

/**
 * P4, P8: fails one producer's batches in one partition for as long as they may be logged under a run that a recovery has lost.
 *
 * <p>That is the last resort, where {@link RecoveredLogs} cannot tell.
 *
 * <p>Whenever a producer sends a batch, that is one of at most five which it has sent and not settled, and all later ones are new. After
 * each failure it raises its epoch, and gives the number 0 to the oldest that is left. So the fifth further batch that begins an epoch is
 * new, and so is all that follows it. That holds whichever answers are lost, since a batch that comes again counts once.
 *
 * <p>A producer that goes on under an open run gets past the doubt with no failure, by the same bound. Either way its next run records
 * that, so the next gateway does not begin again.
 *
 * <p>A client that never raises its epoch has no such bound, and its batches fail until the doubt has passed. The error is final, or one
 * that tries for ever would have its batch logged then. The producer's thread does all.
 */
final class DoubtedBatches {
    /**
     * Five may be old requests that a frozen gateway finds in its socket. The lost gateway may have seen the next five too, and the five
     * after those show that the producer has settled them.
     */
    private static final int LOGGED_IN_A_ROW = 3 * RecentBatches.IN_FLIGHT;

    final RecoveryDoubt doubt;

    private final RecentBatches counted = new RecentBatches();
    private short countedEpoch = -1;

    /** A gateway that has been frozen first reads requests from before another took over. */
    private boolean mayBeStale;

    private short loggedEpoch = -1;
    private int logged;

    private boolean isOver;

    /** Whether a search cannot be made, or has shown that the producer's runs are not whole. */
    boolean isBeyondSearch;

    DoubtedBatches(RecoveryDoubt doubt) {
        this.doubt = doubt;
        this.mayBeStale = doubt.mayHaveLostTakeover();
    }

    /** Whether all that the producer sends from now on is new to a lost gateway, in this epoch and in later ones. */
    boolean isOver() {
        return isOver;
    }

    /** Call it once for each batch that this process has first sent since the recovery, and has logged itself. */
    void onLoggedAsNew(IncomingBatch batch) {
        logged = batch.epoch() == loggedEpoch ? logged + 1 : 1;
        loggedEpoch = batch.epoch();
        isOver |= logged >= LOGGED_IN_A_ROW && !batch.sender().mayLendItsNumbers();
    }

    /** It must not be of an earlier epoch than the batch before. */
    void requireNew(IncomingBatch batch, long arrivedAtMillis) {
        if (!isOver && arrivedAtMillis >= doubt.sinceMillis() && batch.epoch() > countedEpoch) {
            count(batch);
        }
        if (!isOver) {
            throw unknownOutcome();
        }
    }

    private void count(IncomingBatch batch) {
        if (mayBeStale) {
            mayBeStale = false;
            countedEpoch = batch.epoch();
            return;
        }
        int[] checksums = batch.checksums();
        boolean isOldest = counted.end() == 0 || batch.firstSequence() == 0;
        if (!isOldest || counted.holdsBeginningOf(checksums, counted.end())) {
            return;
        }
        countedEpoch = batch.epoch();
        isOver = counted.isFull();
        if (!isOver) {
            counted.add(counted.end(), checksums);
        }
    }

    static UnknownServerException unknownOutcome() {
        return new UnknownServerException(
                "A recovery may have lost what a gateway knew of this producer, so nothing shows whether an earlier try of this"
                        + " batch is logged. If this error persists, restart the producer. New keys for the app have the same effect.");
    }
}
