package org.tallystick.consensus.rules;

import static org.tallystick.ledger.log.SequenceTable.NONE;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.PublisherRules;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.EndedRows;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;

/**
 * Where each publisher stands in one partition: in the certified log, and at the tip of the chain that the replica backs.
 *
 * <p>A row holds both, and names the batch that last moved it. Once that batch is certified the two are the same, so most certificates
 * need not visit their rows. The certified columns are then out of date, but for the owner and for whether the row is in use.
 */
public final class Sequences {
    // The table proper is the one at the tip, since that is what a checkpoint describes.
    private static final int SESSION_AT_TIP = SequenceTable.SESSION;
    private static final int NEXT_AT_TIP = SequenceTable.NEXT;
    private static final int OWNER_AT_TIP = SequenceTable.ID_LOW;
    private static final int SESSION = SequenceTable.FIRST_EXTRA;
    private static final int NEXT = SESSION + 1;

    /** Tells apart the renewable IDs that share a row, by their expiry. */
    private static final int OWNER = NEXT + 1;

    /** The number of the batch that last moved the row's tip. */
    private static final int MOVED_BY = OWNER + 1;

    private final Catalog catalog;
    private final int partition;

    /** Null for the governance log. */
    private final @Nullable TopicHistory topic;

    private SequenceTable rows;

    // Batches are numbered as they are backed.
    private long lastBacked;
    private long lastCertified;

    /** The certificates of the batches up to this one must visit their rows. */
    private long lastToVisit;

    // Both are over all rows, certified or only backed, so that most questions need no look at any.
    private long firstExpiryMillis;
    private long firstEndingHeight;

    /** The governance height up to which {@link #firstEndingHeight} is known. */
    private long endingsSeenUpTo;

    // Those of the last checkpoint that is certified, and of the last that is backed.
    private RowRemoval removal;
    private RowRemoval removalAtTip;

    public Sequences(Catalog catalog, int partition, List<SequenceEntry> certified, RowRemoval last) {
        this.catalog = catalog;
        this.partition = partition;
        this.topic = catalog.historyOf(partition).orElse(null);
        removal = last;
        removalAtTip = last;
        rows = new SequenceTable(List.of());
        reset(certified);
    }

    /** Call it only while nothing is backed. */
    public void reset(List<SequenceEntry> certified) {
        rows = new SequenceTable(certified, 4);
        rows.forEachRow(row -> rows.set(row, OWNER, rows.get(row, OWNER_AT_TIP)));
        rows.forEachRow(row -> set(row, SESSION, NEXT, rows.get(row, SESSION_AT_TIP), rows.get(row, NEXT_AT_TIP)));
        onRowsRemoved();
    }

    private void set(int row, int sessionColumn, int nextColumn, long session, long next) {
        rows.set(row, sessionColumn, session);
        rows.set(row, nextColumn, next);
    }

    private void onRowsRemoved() {
        rows.compact(NEXT);
        firstExpiryMillis = Long.MAX_VALUE;
        firstEndingHeight = PublisherRules.NEVER;
        endingsSeenUpTo = catalog.head().height();
        rows.forEachRow(row -> note(rows.key(row)));
    }

    private void note(RowKey key) {
        firstExpiryMillis = Math.min(firstExpiryMillis, key.expiresAtMillis());
        firstEndingHeight = Math.min(firstEndingHeight, endedAt(key));
    }

    /** A deleted topic refuses every ID for ever. */
    private long endedAt(RowKey key) {
        return Math.min(
                catalog.publisherRules().endedAt(key), topic == null ? PublisherRules.NEVER : topic.deletedAtHeight());
    }

    public SequenceState certified(RowKey publisher) {
        int row = rows.findShared(publisher);
        return row != NONE && rows.get(row, MOVED_BY) > lastCertified
                ? stateOf(publisher, row, OWNER, SESSION, NEXT)
                : stateOf(publisher, row, OWNER_AT_TIP, SESSION_AT_TIP, NEXT_AT_TIP);
    }

    public SequenceState atTip(RowKey publisher) {
        return stateOf(publisher, rows.findShared(publisher), OWNER_AT_TIP, SESSION_AT_TIP, NEXT_AT_TIP);
    }

    private SequenceState stateOf(RowKey publisher, int row, int owner, int session, int next) {
        return row == NONE || rows.get(row, owner) != publisher.idLow()
                ? SequenceState.NEW
                : new SequenceState(rows.get(row, session), rows.get(row, next));
    }

    public SequenceTable tableAtTip() {
        return rows;
    }

    /** How many rows the member's apps may have, in a batch of that governance height. */
    public int budgetAt(int member, long governanceHeight) {
        return catalog.publisherRules()
                .budget(topic == null ? null : topic.latest(), partition, member, governanceHeight);
    }

    /** By the certified log, and by the lower of the budgets at that governance height and at the latest. */
    public boolean isFullFor(Slice slice, long governanceHeight) {
        return !new Trial(NEXT, 0, governanceHeight).takeRoomFor(slice);
    }

    /** A renewal that takes over its predecessor's row needs no room. */
    private boolean beginsRow(Slice slice, int next) {
        if (slice.firstSequence() != 0) {
            return false;
        }
        RowKey key = slice.rowKey();
        int row = key.isRenewable() ? rows.findShared(key) : NONE;
        return row == NONE || rows.get(row, next) == 0;
    }

    /**
     * The row stays until the renewal has expired, and so has the earlier ID by then. So an ID that has lost its row is refused for ever,
     * and its numbers cannot start again (P4).
     */
    private boolean isRenewed(RowKey key) {
        int row = key.isRenewable() ? rows.findShared(key) : NONE;
        return row != NONE && rows.key(row).renews(key);
    }

    /** True if the slice would begin a row that may have been here before, and went to a renewal or for a decision that is lost (P4). */
    public boolean isBarred(Slice slice) {
        if (slice.firstSequence() != 0) {
            return false;
        }
        RowKey key = slice.rowKey();
        return removalAtTip.bars(key, catalog) || isRenewed(key);
    }

    /** Whether a slice can be logged, as far as its ID and its numbers go. Of several obstacles the first here is named. */
    public enum Verdict {
        PASSED,
        ID_NOT_VALID,
        BARRED,
        NO_ROOM,
        OUT_OF_TURN,
        NEXT
    }

    /** For trying out the slices of one batch. Homes, leaders, voters and the timers all judge by this. */
    public final class Trial {
        /** Tells what the batch would follow: the tip, or the certified log. */
        private final int nextColumn;

        private final long timeMillis;
        private final long governanceHeight;
        private @Nullable RowBudget budget;

        /** By row, the expiry of the last renewable ID that has a first slice in the batch so far. */
        private @Nullable Map<RowKey, Long> begun;

        private Trial(int nextColumn, long timeMillis, long governanceHeight) {
            this.nextColumn = nextColumn;
            this.timeMillis = timeMillis;
            this.governanceHeight = governanceHeight;
        }

        /**
         * Also counts a new ID against the budgets, if it has room.
         *
         * @param before where its publisher stands, with the batch's earlier slices
         */
        public Verdict judge(SequenceState before, Slice slice) {
            if (before.hasPassed(slice)) {
                return Verdict.PASSED;
            }
            // A chain's time never falls, so an ID that has expired here stays refused after its row has gone (P4).
            if (!slice.isValidAt(timeMillis)) {
                return Verdict.ID_NOT_VALID;
            } else if (isBarred(slice)) {
                return Verdict.BARRED;
            } else if (!takeRowFor(slice)) {
                return Verdict.NO_ROOM;
            }
            return before.isFollowedBy(slice) ? Verdict.NEXT : Verdict.OUT_OF_TURN;
        }

        private boolean takeRowFor(Slice slice) {
            if (begun == null && slice.firstSequence() != 0) {
                return true;
            }
            RowKey key = slice.rowKey();
            Long ownersExpiry = begun == null || !key.isRenewable() ? null : begun.get(key);
            boolean hasRow = ownersExpiry == null ? takeRoomFor(slice) : ownersExpiry <= key.expiresAtMillis();
            if (hasRow && slice.firstSequence() == 0 && key.isRenewable()) {
                begun = begun != null ? begun : new TreeMap<>(SequenceTable::compare);
                begun.put(key, key.expiresAtMillis());
            }
            return hasRow;
        }

        private boolean takeRoomFor(Slice slice) {
            if (!beginsRow(slice, nextColumn)) {
                return true;
            }
            if (budget == null) {
                budget = new RowBudget(rows, nextColumn, budgetsFor(nextColumn, governanceHeight), topic == null);
            }
            return budget.admit(slice.publisher());
        }
    }

    private IntUnaryOperator budgetsFor(int nextColumn, long governanceHeight) {
        return nextColumn == NEXT_AT_TIP
                ? member -> budgetAt(member, governanceHeight)
                : member -> Math.min(budgetAt(member, governanceHeight), budgetAt(member, Long.MAX_VALUE));
    }

    /** For a batch that would follow the tip. */
    public Trial trial(long timeMillis, long governanceHeight) {
        return new Trial(NEXT_AT_TIP, timeMillis, governanceHeight);
    }

    /** Judges a slice that would follow the certified log alone, with the budgets of {@link #isFullFor}. */
    public Verdict judgeWaiting(Slice slice, long timeMillis, long governanceHeight) {
        return new Trial(NEXT, timeMillis, governanceHeight).judge(certified(slice.rowKey()), slice);
    }

    /** True if each slice is its publisher's next and is admitted, were the batch added at the tip. */
    public boolean areNext(Batch batch) {
        Trial trial = trial(batch.timeMillis(), batch.governanceHeight());
        Map<PublisherId, SequenceState> earlier =
                batch.sliceCount() > 1 ? HashMap.newHashMap(batch.sliceCount()) : null;
        for (int i = 0; i < batch.sliceCount(); i++) {
            Slice slice = batch.slice(i);
            SequenceState before =
                    earlier == null ? null : earlier.put(slice.publisher().rowOwner(), SequenceState.after(slice));
            if (trial.judge(before != null ? before : atTip(slice.rowKey()), slice) != Verdict.NEXT) {
                return false;
            }
        }
        return true;
    }

    /** Moves the tip past this batch. */
    public void back(Batch batch) {
        lastBacked++;
        boolean renewsFirstToExpire = false;
        for (int i = 0; i < batch.sliceCount(); i++) {
            Slice slice = batch.slice(i);
            RowKey key = slice.rowKey();
            int row = rows.findOrAdd(key);
            long formerOwner = rows.get(row, OWNER_AT_TIP);
            moveTip(row, slice.session(), slice.nextSequence());
            if (slice.firstSequence() == 0 || formerOwner != key.idLow() || rows.get(row, NEXT) == 0) {
                renewsFirstToExpire |= formerOwner < key.idLow() && formerOwner == firstExpiryMillis;
                rows.set(row, OWNER_AT_TIP, key.idLow());
                note(key);
                lastToVisit = lastBacked;
            }
        }
        if (renewsFirstToExpire) {
            firstExpiryMillis = Long.MAX_VALUE;
            rows.forEachRow(row -> firstExpiryMillis =
                    Math.min(firstExpiryMillis, rows.key(row).expiresAtMillis()));
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            removalAtTip = checkpoint.removal();
            lastToVisit = lastBacked;
            if (!removalAtTip.rows().isEmpty()) {
                rows.forEachAt(removalAtTip.rows(), NEXT_AT_TIP, row -> moveTip(row, 0, 0));
            }
        }
    }

    /** Sees to it that the certified columns are right for as long as the tip is ahead of them. */
    private void moveTip(int row, long session, long next) {
        long movedBy = rows.get(row, MOVED_BY);
        if (movedBy <= lastCertified) {
            set(row, SESSION, NEXT, rows.get(row, SESSION_AT_TIP), rows.get(row, NEXT_AT_TIP));
        } else if (movedBy < lastBacked) {
            lastToVisit = Math.max(lastToVisit, movedBy);
        }
        rows.set(row, MOVED_BY, lastBacked);
        set(row, SESSION_AT_TIP, NEXT_AT_TIP, session, next);
    }

    /** The batch is the oldest that is backed. Returns false if it has only moved publishers on that had their rows. */
    public boolean certify(Batch batch) {
        if (++lastCertified > lastToVisit) {
            return false;
        }
        for (int i = 0; i < batch.sliceCount(); i++) {
            Slice slice = batch.slice(i);
            RowKey key = slice.rowKey();
            int row = rows.findOrAdd(key);
            if (rows.get(row, MOVED_BY) == 0) {
                // A checkpoint further up has removed the row, and its memory had been given up already.
                rows.set(row, MOVED_BY, lastBacked);
            }
            rows.set(row, OWNER, key.idLow());
            set(row, SESSION, NEXT, slice.session(), slice.nextSequence());
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            removal = checkpoint.removal();
            if (!removal.rows().isEmpty()) {
                rows.forEachAt(removal.rows(), NEXT, row -> set(row, SESSION, NEXT, 0, 0));
                onRowsRemoved();
            }
        }
        return true;
    }

    /** Moves the tip back to the certified log. */
    public void giveUpBacked() {
        removalAtTip = removal;
        rows.forEachRow(row -> {
            if (rows.get(row, MOVED_BY) > lastCertified) {
                rows.set(row, OWNER_AT_TIP, rows.get(row, OWNER));
                set(row, SESSION_AT_TIP, NEXT_AT_TIP, rows.get(row, SESSION), rows.get(row, NEXT));
            }
        });
        lastCertified = lastBacked;
        onRowsRemoved();
    }

    /** {@link Long#MAX_VALUE} if no row expires. */
    public long firstExpiryMillis() {
        return firstExpiryMillis;
    }

    /** Whether the governance log had ended some row's ID by that height. It looks only at the members that it has to. */
    public boolean hasEndedRows(long governanceHeight) {
        if (catalog.revisedAtHeight() > endingsSeenUpTo) {
            long deletedAt = topic == null ? PublisherRules.NEVER : topic.deletedAtHeight();
            for (int member = 0; member < catalog.roster().members().size(); member++) {
                if (deletedAt != PublisherRules.NEVER
                        || catalog.publisherRules().lastEndingOf(member) > endingsSeenUpTo) {
                    rows.forEachRowOf(member, row -> note(rows.key(row)));
                }
            }
            endingsSeenUpTo = catalog.head().height();
        }
        return firstEndingHeight <= governanceHeight;
    }

    /**
     * The rows that a checkpoint after the tip removes. Every later batch has at least its time and its governance height, and so
     * refuses their IDs.
     */
    public RowRemoval removalAt(RowRemoval last, long timeMillis, long governanceHeight) {
        RowRemoval next = last.next(timeMillis);
        return firstExpiryMillis > next.removedUpToMillis() && !hasEndedRows(governanceHeight)
                ? next
                : next.with(placesAtTip(key ->
                                key.expiresAtMillis() <= next.removedUpToMillis() || endedAt(key) <= governanceHeight))
                        .remembering(endedAfter(next, governanceHeight));
    }

    /** The governance log needs no such memory: what loses one of its decisions also loses the checkpoints that followed. */
    private List<EndedRows> endedAfter(RowRemoval next, long governanceHeight) {
        if (topic == null || !hasEndedRows(governanceHeight)) {
            return next.ended();
        }
        var byMember = new TreeMap<Integer, EndedRows>();
        next.ended().forEach(earlier -> byMember.put(earlier.member(), earlier));
        rows.forEachRow(row -> {
            RowKey key = rows.key(row);
            long height = endedAt(key);
            if (rows.get(row, NEXT_AT_TIP) != 0 && height <= governanceHeight) {
                byMember.merge(
                        key.member(),
                        EndedRows.of(key, height, catalog.revisionAt(height)),
                        (earlier, later) -> earlier.followedBy(later, catalog));
            }
        });
        return List.copyOf(byMember.values());
    }

    /** Whether a checkpoint with this time is due after the tip, because a row has expired. */
    public boolean isCheckpointDue(RowRemoval last, long timeMillis) {
        return timeMillis >= last.dueAtMillis(firstExpiryMillis)
                && !placesAtTip(key -> key.expiresAtMillis() <= timeMillis).isEmpty();
    }

    private BitSet placesAtTip(Predicate<RowKey> isWanted) {
        var places = new BitSet();
        int[] place = {0};
        rows.forEachRow(row -> {
            if (rows.get(row, NEXT_AT_TIP) != 0) {
                places.set(place[0]++, isWanted.test(rows.key(row)));
            }
        });
        return places;
    }
}
