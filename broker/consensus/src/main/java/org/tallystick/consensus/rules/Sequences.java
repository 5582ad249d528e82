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
import org.tallystick.ledger.log.SliceHeader;

/** Where each publisher stands in one partition: in the certified log, and at the tip of the chain that the replica backs. */
public final class Sequences {
    // The table proper is the one at the tip, since that is what a checkpoint describes.
    private static final int SESSION_AT_TIP = SequenceTable.SESSION;
    private static final int NEXT_AT_TIP = SequenceTable.NEXT;
    private static final int OWNER_AT_TIP = SequenceTable.ID_LOW;
    private static final int SESSION = SequenceTable.FIRST_EXTRA;
    private static final int NEXT = SESSION + 1;

    /** Tells apart the renewable IDs that share a row, by their expiry. */
    private static final int OWNER = NEXT + 1;

    private final Catalog catalog;

    /** Null for the governance log. */
    private final @Nullable TopicHistory topic;

    private SequenceTable rows;

    // Both are over all rows, certified or only backed, so that most questions need no look at any.
    private long firstExpiryMillis;
    private long firstEndingHeight;

    /** The governance height up to which {@link #firstEndingHeight} is known. */
    private long endingsSeenUpTo;

    // Those of the last checkpoint that is certified, and of the last that is backed.
    private RowRemoval removal;
    private RowRemoval removalAtTip;

    public Sequences(Catalog catalog, @Nullable TopicHistory topic, List<SequenceEntry> certified, RowRemoval last) {
        this.catalog = catalog;
        this.topic = topic;
        removal = last;
        removalAtTip = last;
        rows = new SequenceTable(List.of());
        reset(certified);
    }

    /** Call it only while nothing is backed. */
    public void reset(List<SequenceEntry> certified) {
        rows = new SequenceTable(certified, 3);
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

    public SequenceState certified(PublisherId publisher) {
        return stateOf(publisher, OWNER, SESSION, NEXT);
    }

    public SequenceState atTip(PublisherId publisher) {
        return stateOf(publisher, OWNER_AT_TIP, SESSION_AT_TIP, NEXT_AT_TIP);
    }

    private SequenceState stateOf(PublisherId publisher, int owner, int session, int next) {
        int row = rows.findShared(publisher.rowKey());
        return row == NONE || rows.get(row, owner) != publisher.rowKey().idLow()
                ? SequenceState.NEW
                : new SequenceState(rows.get(row, session), rows.get(row, next));
    }

    public int rowsHeldFor(int member) {
        return rows.rowsHeldFor(member);
    }

    public SequenceTable tableAtTip() {
        return rows;
    }

    /** How many rows the member's apps may have, in a batch of that governance height. */
    public int budgetAt(int member, long governanceHeight) {
        return catalog.publisherRules().budget(topic == null ? null : topic.latest(), member, governanceHeight);
    }

    /** By the certified log, and by the lower of the budgets at that governance height and at the latest. */
    public boolean isFullFor(SliceHeader slice, long governanceHeight) {
        return !new Trial(NEXT, 0, governanceHeight).takeRoomFor(slice);
    }

    /** A renewal that takes over its predecessor's row needs no room. */
    private boolean beginsRow(SliceHeader slice, int next) {
        if (slice.firstSequence() != 0) {
            return false;
        }
        int row = slice.publisher().isRenewable()
                ? rows.findShared(slice.publisher().rowKey())
                : NONE;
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
    public boolean isBarred(SliceHeader slice) {
        RowKey key = slice.publisher().rowKey();
        return slice.firstSequence() == 0 && (removalAtTip.bars(key, catalog) || isRenewed(key));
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
        public Verdict judge(SequenceState before, SliceHeader slice) {
            if (before.hasPassed(slice)) {
                return Verdict.PASSED;
            }
            // A chain's time never falls, so an ID that has expired here stays refused after its row has gone (P4).
            if (!slice.publisher().isValidAt(timeMillis, catalog.levelFor(slice.partition(), governanceHeight))) {
                return Verdict.ID_NOT_VALID;
            } else if (isBarred(slice)) {
                return Verdict.BARRED;
            } else if (!takeRowFor(slice)) {
                return Verdict.NO_ROOM;
            }
            return before.isFollowedBy(slice) ? Verdict.NEXT : Verdict.OUT_OF_TURN;
        }

        private boolean takeRowFor(SliceHeader slice) {
            RowKey key = slice.publisher().rowKey();
            Long ownersExpiry = begun == null || !key.isRenewable() ? null : begun.get(key);
            boolean hasRow = ownersExpiry == null ? takeRoomFor(slice) : ownersExpiry <= key.expiresAtMillis();
            if (hasRow && slice.firstSequence() == 0 && key.isRenewable()) {
                begun = begun != null ? begun : new TreeMap<>(SequenceTable::compare);
                begun.put(key, key.expiresAtMillis());
            }
            return hasRow;
        }

        private boolean takeRoomFor(SliceHeader slice) {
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
    public Verdict judgeWaiting(SliceHeader slice, long timeMillis, long governanceHeight) {
        return new Trial(NEXT, timeMillis, governanceHeight).judge(certified(slice.publisher()), slice);
    }

    /** True if each slice is its publisher's next and is admitted, were the batch added at the tip. */
    public boolean areNext(Batch batch) {
        List<Slice> slices = batch.slices();
        Trial trial = trial(batch.header().timeMillis(), batch.header().governanceHeight());
        Map<PublisherId, SequenceState> earlier = slices.size() > 1 ? HashMap.newHashMap(slices.size()) : null;
        for (int i = 0; i < slices.size(); i++) {
            SliceHeader header = slices.get(i).header();
            SequenceState before =
                    earlier == null ? null : earlier.put(header.publisher().rowOwner(), SequenceState.after(header));
            if (trial.judge(before != null ? before : atTip(header.publisher()), header) != Verdict.NEXT) {
                return false;
            }
        }
        return true;
    }

    /** Moves the tip past this batch. */
    public void back(Batch batch) {
        move(batch, OWNER_AT_TIP, SESSION_AT_TIP, NEXT_AT_TIP);
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            removalAtTip = checkpoint.removal();
        }
    }

    /** The batch is the oldest that is backed. */
    public void certify(Batch batch) {
        if (move(batch, OWNER, SESSION, NEXT)) {
            onRowsRemoved();
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            removal = checkpoint.removal();
        }
    }

    /** Returns true if the batch removes rows. */
    private boolean move(Batch batch, int owner, int session, int next) {
        boolean renewsFirstToExpire = false;
        List<Slice> slices = batch.slices();
        for (int i = 0; i < slices.size(); i++) {
            SliceHeader header = slices.get(i).header();
            RowKey key = header.publisher().rowKey();
            int row = rows.findOrAdd(key);
            long formerOwner = rows.get(row, OWNER_AT_TIP);
            renewsFirstToExpire |= formerOwner < key.idLow() && formerOwner == firstExpiryMillis;
            rows.set(row, owner, key.idLow());
            set(row, session, next, header.session(), header.nextSequence());
            if (header.firstSequence() == 0) {
                note(rows.key(row));
            }
        }
        if (renewsFirstToExpire) {
            firstExpiryMillis = Long.MAX_VALUE;
            rows.forEachRow(row -> firstExpiryMillis =
                    Math.min(firstExpiryMillis, rows.key(row).expiresAtMillis()));
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint == null || checkpoint.removal().rows().isEmpty()) {
            return false;
        }
        rows.forEachAt(checkpoint.removal().rows(), next, row -> set(row, session, next, 0, 0));
        return true;
    }

    /** Moves the tip back to the certified log. */
    public void giveUpBacked() {
        removalAtTip = removal;
        rows.forEachRow(row -> rows.set(row, OWNER_AT_TIP, rows.get(row, OWNER)));
        rows.forEachRow(row -> set(row, SESSION_AT_TIP, NEXT_AT_TIP, rows.get(row, SESSION), rows.get(row, NEXT)));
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
