package org.tallystick.consensus.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Ageing;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placements;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;

/**
 * Which checkpoint is due in a partition. That follows from the chain and the governance log, so a leader has no say in what is
 * trimmed, except that it states the time that it has watched, may be wary of the clocks, and in a following group may leave a trim for later. A partition with nothing to cover, trim or remove has none, but for one after each change of the group's keys, and those that
 * publishers ask for.
 */
public final class Checkpoints {
    private final Partitions partitions;
    private final Epochs epochs;
    private final Eligibility eligibility;
    private final Clock clock;
    private final long toleranceMillis;

    Checkpoints(Partitions partitions, Epochs epochs, Eligibility eligibility, Clock clock, long toleranceMillis) {
        this.partitions = partitions;
        this.epochs = epochs;
        this.eligibility = eligibility;
        this.clock = clock;
        this.toleranceMillis = toleranceMillis;
    }

    /**
     * The time that a checkpoint should bear: the clock's, unless the chain is further ahead than liars could have dated it.
     * Honest clocks did that, and the chain's time stands still until they have caught up with it (P8).
     */
    public long timeFor(Partition partition, long clockMillis) {
        long chainMillis = partition.chain.tipMillis();
        return chainMillis > clockMillis + 2 * toleranceMillis ? chainMillis : clockMillis;
    }

    /** A time that stands still makes no checkpoint due, and publishers need one to prove that their IDs have expired by it. */
    private boolean hasUnstatedTime(Partition partition, long clockMillis) {
        return timeFor(partition, clockMillis) > Math.max(clockMillis, partition.chain.lastCheckpointMillis());
    }

    /** Whether publishers may ask for checkpoints: not in the governance log, which is kept for ever, nor in a deleted topic. */
    public static boolean takesRequests(Partition partition, long governanceHeight) {
        return partition.id != Catalog.GOVERNANCE_PARTITION && !partition.isDeletedAt(governanceHeight);
    }

    /** Tells cheaply whether {@link #next} may find one. */
    public boolean mayBeDue(Partition partition, long clockMillis, long governanceHeight, boolean mayTrim) {
        Chain chain = partition.chain;
        return timeFor(partition, clockMillis)
                        >= (mayTrim ? chain.checkpointDueAtMillis() : chain.dueButForTrimsAtMillis())
                || isCalledFor(partition, clockMillis, governanceHeight)
                || partition.chain.sequences().hasEndedRows(governanceHeight);
    }

    /** True if one is due at once: after new keys, a recovery, an upgrade or a date far ahead, or because no receipt can name a new topic yet. */
    public boolean isCalledFor(Partition partition, long clockMillis, long governanceHeight) {
        return (!hasRekeyCheckpoint(partition) && epochs.rekeyHeight() <= governanceHeight)
                || placementsOf(partition).lastGrowthUpTo(governanceHeight) > partition.chain.checkpointedUnder()
                || isResuming(partition)
                || hasUnstatedLevel(partition)
                || hasUnstatedTime(partition, clockMillis);
    }

    /** True for a governance log that an earlier release has left. Its next batch is the record of the upgrade. */
    private boolean hasUnstatedLevel(Partition partition) {
        return partition.id == Catalog.GOVERNANCE_PARTITION
                && partitions.catalog().level() < FormatLevel.LOWEST_RUN;
    }

    /**
     * True for the governance log, which then takes no slice, until it has stated the last recovery and has every height that a base
     * names. A new topic would get a lost one's partition IDs, and a new roster would put such a base in the wrong epoch (P8, P10).
     */
    public boolean isResuming(Partition partition) {
        long missing = eligibility.recovery().enacted().governanceHeight() - partitions.governanceHeight();
        return hasUnstatedRecovery(partition) || (partition.id == Catalog.GOVERNANCE_PARTITION && missing > 0);
    }

    private boolean hasUnstatedRecovery(Partition partition) {
        return partition.id == Catalog.GOVERNANCE_PARTITION
                && partitions.catalog().recovery() < lastRecovery();
    }

    /**
     * The one checkpoint that may follow the tip with this time and governance height, or null if none is due. The first of an
     * epoch is due at once, and so is the first after a placement or a recovery.
     *
     * @param steadyMillis the least {@link Clock#steadyMillis} of any voter
     * @param watchedMillis the time to state, where the leader has a say in that
     */
    public @Nullable Checkpoint next(
            Partition partition,
            long timeMillis,
            long clockMillis,
            long governanceHeight,
            boolean mayTrim,
            long steadyMillis,
            long watchedMillis) {
        LogSummary atTip = partition.chain.summariesAtTip().getFirst();
        var choice =
                new Choice(watchedMillis, Ageing.mustBeWary(steadyMillis, partition.retentionAt(governanceHeight)));
        Checkpoint due = next(partition, atTip, timeMillis, clockMillis, governanceHeight, choice);
        return due == null || mayTrim ? due : due.keepingRecordsAfter(atTip.start());
    }

    /** What a leader decides beside the date. */
    private record Choice(long watchedMillis, boolean isWary) {}

    private long watchedMillis(Partition partition, LogSummary atTip, long governanceHeight, Choice choice) {
        if (partition.id == Catalog.GOVERNANCE_PARTITION) {
            return Checkpoint.UNWATCHED;
        }
        long watchedMillis = Math.max(0, choice.watchedMillis);
        Retention former = partition.retentionAt(atTip.checkpointedUnder());
        return atTip.isWatched()
                ? watchedMillis
                : Ageing.firstWatchedMillis(former, partition.retentionAt(governanceHeight), watchedMillis);
    }

    /** False while it states more time than this replica's {@link Stopwatch} allows. */
    public static boolean hasItsTimePassed(Partition partition, Checkpoint proposed) {
        return proposed.watchedMillis()
                <= (partition.chain.backsCheckpoint() ? 0 : partition.stopwatch.allowedMillis(proposed.retention()));
    }

    private @Nullable Checkpoint next(
            Partition partition,
            LogSummary atTip,
            long timeMillis,
            long clockMillis,
            long governanceHeight,
            Choice choice) {
        Placements placements = placementsOf(partition);
        boolean isFirstOfEpoch = atTip.checkpointedIn() < epochs.at(governanceHeight);
        long dueSince = isFirstOfEpoch
                        || isResuming(partition)
                        || hasUnstatedLevel(partition)
                        || hasUnstatedTime(partition, clockMillis)
                ? Long.MAX_VALUE
                : placements.lastGrowthUpTo(governanceHeight);
        Retention retention = partition.retentionAt(governanceHeight);
        Checkpoint due = partition.chain.checkpointAt(
                atTip, timeMillis, governanceHeight, retention, dueSince, takesRequests(partition, governanceHeight));
        if (due != null) {
            long watchedMillis = watchedMillis(partition, atTip, governanceHeight, choice);
            due = atTip.withItsTrim(due.watchedFor(watchedMillis), timeMillis, choice.isWary);
        }
        return due == null || partition.id != Catalog.GOVERNANCE_PARTITION
                ? due
                : placements.stateIn(due, governanceHeight).afterRecovery(lastRecovery());
    }

    /** A voter's own clock must agree, because a false date could expire a whole log. Any voter takes a wary trim (P8). */
    boolean isValid(Partition partition, Batch batch, long clockMillis) {
        long watchedMillis = Objects.requireNonNull(batch.checkpoint()).watchedMillis();
        boolean mustBeWary = Ageing.mustBeWary(clock.steadyMillis(), partition.retentionAt(batch.governanceHeight()));
        return partition.chain.summariesAtTip().stream()
                .anyMatch(atTip ->
                        (!mustBeWary && isValid(partition, atTip, batch, clockMillis, new Choice(watchedMillis, false)))
                                || isValid(partition, atTip, batch, clockMillis, new Choice(watchedMillis, true)));
    }

    private boolean isValid(Partition partition, LogSummary atTip, Batch batch, long clockMillis, Choice choice) {
        long height = batch.governanceHeight();
        Retention retention = partition.retentionAt(height);
        long time = batch.timeMillis();
        Checkpoint proposed = Objects.requireNonNull(batch.checkpoint());
        Checkpoint due = next(partition, atTip, time, clockMillis, height, choice);
        // A leader that may lack a decision must not trim, and its other checkpoints cannot wait for the parent group
        // (P8).
        boolean mayKeep = partitions.get(Catalog.GOVERNANCE_PARTITION) == null && !partition.isDeletedAt(height);
        return (isHarmless(partition, atTip, batch, clockMillis, choice.isWary)
                        || time == timeFor(partition, clockMillis))
                // Or a leader could go on trimming by a retention that has been lengthened.
                && retention.equals(partition.retentionAt(
                        Math.max(height, partitions.rights().settledHeight())))
                && due != null
                && (proposed.equals(due) || (mayKeep && proposed.equals(due.keepingRecordsAfter(atTip.start()))));
    }

    /** Any time that an honest clock may show is allowed (P8), unless it would cut a retention short. A deleted topic has none to cut. */
    private static boolean isHarmless(
            Partition partition, LogSummary atTip, Batch batch, long clockMillis, boolean isWary) {
        Checkpoint proposed = Objects.requireNonNull(batch.checkpoint());
        return Math.abs(batch.timeMillis() - clockMillis) <= Retention.MAX_CLOCK_SLACK_MILLIS
                && (partition.isDeletedAt(batch.governanceHeight())
                        || atTip.keepsAllThatIsOwed(proposed, batch.timeMillis(), clockMillis, isWary));
    }

    /** How many partitions have no certified checkpoint yet from after the last change of this group's keys. */
    public int partitionsAwaitingRekey() {
        // Until it has that much of the governance log, there may be partitions that it does not know.
        int unknown = partitions.governanceHeight() < epochs.rekeyHeight() ? 1 : 0;
        return unknown
                + (int) partitions.all().stream()
                        .filter(partition -> !hasRekeyCheckpoint(partition))
                        .count();
    }

    /** True once a certified checkpoint ties all that it holds to the group's present keys, or if it never had others. */
    boolean hasRekeyCheckpoint(Partition partition) {
        return epochs.rekeyHeight() <= partition.createdAt || epochs.lastRekeying() <= partition.chain.checkpointedIn();
    }

    /** The same for the last change that retired a key. */
    boolean isRidOfRetiredKeys(Partition partition) {
        return epochs.lastRetirement() <= Math.max(epochs.at(partition.createdAt), partition.chain.checkpointedIn());
    }

    /** What its next checkpoint states. Only the governance log has any, and a recovery's checkpoint may be about to change them. */
    private Placements placementsOf(Partition partition) {
        return partition.id == Catalog.GOVERNANCE_PARTITION && !hasUnstatedRecovery(partition)
                ? partitions.catalog().placements()
                : Placements.NONE;
    }

    private int lastRecovery() {
        return eligibility.recovery().enacted().number();
    }
}
