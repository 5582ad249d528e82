package org.tallystick.consensus.health;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.ViewVotes;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.rate.TokenBucket;

/** The moments from which one partition's leader is timed. No timer runs for them, so an idle partition costs no work. */
public final class PartitionTimes {
    private static final long MICROS_PER_HURRY = Timings.SENTENCE_MICROS / 2;
    private static final int HURRIES_SAVED_UP = 6;

    // The first four lie together, since every certificate needs them.
    long certifiedAt = Clock.NEVER;

    /** Since when batches have been waiting for a certificate with none coming, or NEVER. */
    long unfinishedSince = Clock.NEVER;
    /** When this replica first let go of a batch since the last certificate, or NEVER. */
    long abandonedAt = Clock.NEVER;
    /** The leaders in a row that have been replaced with blame, and left work waiting. */
    int leadersLeft;

    long viewEnteredAt = Clock.NEVER;
    /** When the present leader took over from one that failed. Nothing is held against it from before then. */
    long leaderSince = Clock.NEVER;
    /** When this replica last asked for a view with blame. */
    long blamedAt = Clock.NEVER;

    /** Since when a checkpoint has been due, or NEVER. */
    long checkpointDueSince = Clock.NEVER;

    /** True if the last leader fell while records still went before a checkpoint that was due. */
    boolean isCheckpointsTurn;

    /** The leaders that have failed while it was due. */
    int leadersOwingCheckpoint;

    /** How much of its budget {@link WatchedTime} has used. */
    long unstatedMillis;

    /** How long it may be due before it is owed. */
    long checkpointMarginMicros;

    /** In a following group: since when a trim has been due and allowed, or NEVER, and the height of the trim point then. */
    long trimDueSince = Clock.NEVER;

    long trimDueFrom;

    /** The expiry for which a publisher has asked for a checkpoint. It is not journalled, since the publisher keeps asking. */
    long wantedMillis;

    /** When this replica last told its peers of the checkpoint that a publisher wants, or first heard of it from one. */
    long wantToldAt = Clock.NEVER;

    /** This replica's own latest ask for a later view. The core counts it only once it is durable. */
    ViewVotes.@Nullable Ask ownAsk;
    /** How often it has said that ask again, to no avail. */
    int repeats;

    long remindedAt = Clock.NEVER;

    /** Those of the leaders left that had their time. */
    private int failedLeaders;

    private int stretch = 1;

    private long hurriedFromView = -1;
    private final TokenBucket hurryMicros = TokenBucket.ofTime(HURRIES_SAVED_UP * MICROS_PER_HURRY);

    /**
     * A publisher waits for a checkpoint that has reached this time. One that is still to come by this replica's clock is ignored. So is
     * any while an earlier request is unmet, or a liar could keep the time ahead of the leader's clock until the leader was blamed.
     */
    public void wantCheckpoint(long timeMillis, long clockMillis, long lastCheckpointMillis) {
        if (timeMillis <= clockMillis && wantedMillis <= lastCheckpointMillis) {
            wantedMillis = Math.max(wantedMillis, timeMillis);
        }
    }

    /**
     * A planned change buys no time, or a leader could stall for ever by asking for one after another.
     *
     * <p>Once more than f leaders in a row have failed, one was honest, and the fault may be in the timeout. So each further
     * one gets one more timeout than the last, without a ceiling (P8). Doubling would make the wait after an outage as long as
     * the outage. A leader that was given up early does not count, so only waiting makes a timeout long.
     */
    void onNewView(Environment env, boolean leaderFailed) {
        viewEnteredAt = env.now();
        ownAsk = null;
        repeats = 0;
        if (!leaderFailed) {
            return;
        }
        // Half of the timeout is enough, so that replicas whose timeouts differ a little still count the same leaders.
        boolean hadTime = env.since(leaderSince) >= backOff(env.tuning().minPatienceMicros());
        isCheckpointsTurn = !isCheckpointsTurn
                && checkpointDueSince != Clock.NEVER
                && env.since(leaderSince) < backOff(CheckpointSchedule.QUIET_MICROS + Timings.LEAST_PERIOD_MICROS);
        leaderSince = env.now();
        leadersLeft++;
        leadersOwingCheckpoint += checkpointDueSince == Clock.NEVER ? 0 : 1;
        failedLeaders += hadTime ? 1 : 0;
        stretch = 1 + Math.max(0, failedLeaders - env.seat().maxFaulty());
    }

    /** Whether this view may be renewed however new it is. A few in a row may, and then one now and again. */
    boolean tryHurry(long now, long view) {
        if (view != hurriedFromView && hurryMicros.tokens(now) > 0) {
            hurriedFromView = view;
            hurryMicros.spend(now, MICROS_PER_HURRY);
        }
        return view == hurriedFromView;
    }

    /**
     * True if work still waits that was owed when this replica last blamed a leader, or saw one replaced. A checkpoint within its margin
     * is not. No timer would end its view for minutes, and for so long no member could rejoin, nor a stuck leader renew its view.
     */
    boolean hasBlamedWork(long oldestSliceSince) {
        long blame = Math.max(leaderSince, blamedAt);
        return isFrom(oldestSliceSince, blame)
                || isFrom(unfinishedSince, blame)
                || isFrom(checkpointDueSince, blame - checkpointMarginMicros);
    }

    private static boolean isFrom(long since, long orBefore) {
        return since != Clock.NEVER && since <= orBefore;
    }

    public void onCertificate(long now, List<Batch> batches) {
        certifiedAt = now;
        abandonedAt = Clock.NEVER;
        unfinishedSince = Clock.NEVER;
        for (int i = 0; i < batches.size(); i++) {
            if (batches.get(i).isCheckpoint()) {
                checkpointDueSince = Clock.NEVER;
                leadersOwingCheckpoint = 0;
            }
        }
    }

    public void setUnfinished(boolean isUnfinished, long now) {
        if (isUnfinished != (unfinishedSince != Clock.NEVER)) {
            unfinishedSince = isUnfinished ? now : Clock.NEVER;
        }
    }

    /** True if it has work other than slices. */
    public boolean hasBatchesToCome() {
        return unfinishedSince != Clock.NEVER || checkpointDueSince != Clock.NEVER;
    }

    /** Reads what a certificate changes. The result means nothing. */
    public long prefetch() {
        return abandonedAt + leadersLeft;
    }

    /** True if it has let go of a batch since the last certificate. Liars may still get that one certified. */
    public boolean hasAbandoned() {
        return abandonedAt != Clock.NEVER;
    }

    public long certifiedAt() {
        return certifiedAt;
    }

    public long viewEnteredAt() {
        return viewEnteredAt;
    }

    public long unfinishedSince() {
        return unfinishedSince;
    }

    boolean wasPlanned(long view) {
        return ownAsk != null && !ownAsk.blames() && ownAsk.view() == view;
    }

    public boolean hasFailedLeaders() {
        return leadersLeft > 0;
    }

    /**
     * The timeout stays long for just so long as work waits from before the present leader. If any certificate restored it, liars could
     * keep it too short by certifying their own slices. If only a certificate did, a liar could save up a timeout of any length by
     * losing an idle partition again and again. A checkpoint alone gives way to records, as clocks may keep every one from a quorum.
     */
    public void forgetFailedLeadersIfDone(long oldestSliceSince) {
        if (!isFrom(oldestSliceSince, leaderSince)
                && !isFrom(unfinishedSince, leaderSince)
                && !(isFrom(checkpointDueSince, leaderSince) && certifiedAt <= leaderSince)) {
            leadersLeft = 0;
            failedLeaders = 0;
            stretch = 1;
        }
    }

    /** Every wait that can end a view must go through this, or it would be a ceiling on the time that a view may take. */
    long backOff(long micros) {
        return micros * stretch;
    }
}
