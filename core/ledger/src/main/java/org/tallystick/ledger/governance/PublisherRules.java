package org.tallystick.ledger.governance;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.Group;

/**
 * What the governance log says about publisher IDs: which ones it has ended for ever, and how many a partition remembers.
 *
 * <p>An ID ends for its seat, whoever holds that later. Its rows are removed, so a successor that could issue the same
 * credential again could otherwise have the old slices logged a second time.
 */
public final class PublisherRules {
    public static final long NEVER = Long.MAX_VALUE;

    /** Each member's budget in a partition, unless a quorum has set another, lies between these. */
    public static final int LEAST_USUAL_BUDGET = 64;

    public static final int MOST_USUAL_BUDGET = 1024;

    /** A small exchange has memory to spare, so its topics get this many rows, divided by the number of partitions so far. */
    private static final int SPARE_ROWS = 32 * MOST_USUAL_BUDGET;

    /** By the names in {@link RowKey}. A hash table bears keys that are numbers, even if a liar makes them collide. */
    private final Map<Long, Endings> byName = new HashMap<>();

    private final Endings[] bySeat = new Endings[Group.MAX_SIZE];

    /** By topic and then height. The usual budget is at height 0. */
    private final Map<String, NavigableMap<Long, Integer>> budgets = new HashMap<>();

    /** By topic, seat and then height: the rows that a member has added to the budget from its {@link RowStock}. */
    private final Map<String, Map<Integer, NavigableMap<Long, Assigned>>> assigned = new HashMap<>();

    /** By first partition, those that topics have grown by. */
    private final NavigableMap<Integer, Growth> growths = new TreeMap<>();

    private int partitionsSoFar;

    /** So many rows in each of the partitions that the topic had at the time. Its owner's growth must not draw on a rival's stock (P9). */
    record Assigned(int rows, int partitionCount) {
        static final Assigned NONE = new Assigned(0, 0);

        int total() {
            return rows * partitionCount;
        }
    }

    private record Growth(Placement placement, int usualBudget) {}

    private static final class Endings {
        private record Run(long lastInstance, long height) {}

        long lastHeight;
        long wholeNameAt = NEVER;
        final Map<Long, Long> bySigner = new HashMap<>();
        /** For each key that has been replaced, how many of its member's authority keys were void when that was said. */
        final Map<Long, Integer> replaced = new HashMap<>();

        /** Runs of retired instances that do not overlap, by their first. */
        final NavigableMap<Long, Run> retired = new TreeMap<>();
        /**
         * The same instances as first and last, merged whatever their heights. Without it a member could make every replayer walk
         * all its runs again for each further retirement.
         */
        private final NavigableMap<Long, Long> stretches = new TreeMap<>();

        long heightOf(RowKey key) {
            long revokedAt = Math.min(wholeNameAt, bySigner.getOrDefault(key.signer(), NEVER));
            Map.Entry<Long, Run> run = key.isNamed() ? retired.floorEntry(key.instance()) : null;
            return run != null && key.instance() <= run.getValue().lastInstance()
                    ? Math.min(revokedAt, run.getValue().height())
                    : revokedAt;
        }

        /** Fills the gaps between earlier runs, which keep their heights. */
        void retire(long first, long last, long height) {
            Map.Entry<Long, Long> before = stretches.floorEntry(first);
            long start = before != null && before.getValue() >= first ? before.getKey() : first;
            NavigableMap<Long, Long> overlapped = stretches.subMap(start, true, last, true);
            long next = start;
            for (Map.Entry<Long, Long> stretch : overlapped.entrySet()) {
                addRun(next, stretch.getKey() - 1, height);
                next = stretch.getValue() + 1;
            }
            addRun(next, last, height);
            overlapped.clear();
            stretches.put(start, Math.max(last, next - 1));
        }

        private void addRun(long first, long last, long height) {
            if (first <= last) {
                retired.put(first, new Run(last, height));
            }
        }
    }

    PublisherRules() {
        Arrays.setAll(bySeat, member -> new Endings());
    }

    /** The governance height from which every partition refuses the ID, or {@link #NEVER}. */
    public long endedAt(RowKey key) {
        if (key.member() >= bySeat.length || bySeat[key.member()].lastHeight == 0) {
            return NEVER;
        }
        Endings ofName = byName.get(key.name());
        return Math.min(bySeat[key.member()].heightOf(key), ofName == null ? NEVER : ofName.heightOf(key));
    }

    /** Whether any holder of the seat has revoked the app's name, or that key. */
    public boolean isRevokedIn(int seat, String app, VerifyingKey key) {
        Endings ofName = byName.get(RowKey.nameOf(seat, app));
        return ofName != null && (ofName.wholeNameAt != NEVER || ofName.bySigner.containsKey(RowKey.signerOf(key)));
    }

    /** Like {@link #endedAt(RowKey)}, for a slice's own ID. Revoking one key ends an app-wide ID for that key, and leaves its row to the app's others. */
    public long endedAt(PublisherId publisher) {
        RowKey key = publisher.rowKey();
        return publisher.isAppWide() ? Math.min(endedAt(key), revokedAt(key.name(), publisher.signer())) : endedAt(key);
    }

    /** The height at which this one key was revoked, or {@link #NEVER}. The name and the signer are as in a {@link RowKey}. */
    public long revokedAt(long name, long signer) {
        Endings ofName = byName.get(name);
        return ofName == null ? NEVER : ofName.bySigner.getOrDefault(signer, NEVER);
    }

    /** See {@link Revoke#isReplaced}. That word counts only if so many of the member's authority keys were void when it was given. */
    public boolean isRevokedAsReplaced(long name, long signer, int voidIssuers) {
        Endings ofName = byName.get(name);
        return ofName != null && ofName.replaced.getOrDefault(signer, -1) >= voidIssuers;
    }

    /** The last height that ended any of the seat's IDs, or 0. */
    public long lastEndingOf(int member) {
        return bySeat[member].lastHeight;
    }

    /**
     * How many rows each member's apps may have in each of the topic's partitions, besides those that it has assigned.
     *
     * @param topic null for the governance log
     */
    public int budget(@Nullable Topic topic, long height) {
        if (topic == null) {
            return MOST_USUAL_BUDGET;
        }
        return Objects.requireNonNull(budgets.get(topic.name()))
                .floorEntry(height)
                .getValue();
    }

    /** The same for one partition. Unless a quorum has set the budget, one that was added has what a new topic would have got. */
    int budgetIn(@Nullable Topic topic, int partition, long height) {
        Map.Entry<Integer, Growth> nearest = growths.floorEntry(partition);
        return topic != null
                        && nearest != null
                        && nearest.getValue().placement.covers(partition)
                        && !isSetAt(topic, height)
                ? nearest.getValue().usualBudget
                : budget(topic, height);
    }

    /** The same for one member, with the rows that it has assigned. */
    public int budget(@Nullable Topic topic, int partition, int member, long height) {
        int further = 0;
        if (topic != null && !isLowered(topic, height)) {
            Assigned last = assigned(topic, member, height);
            further = topic.indexOf(partition) < last.partitionCount ? last.rows : 0;
        }
        return Math.min(Limits.MAX_ROWS_PER_MEMBER, budgetIn(topic, partition, height) + further);
    }

    private boolean isSetAt(Topic topic, long height) {
        return Objects.requireNonNull(budgets.get(topic.name())).floorKey(height) > 0;
    }

    /** True if a quorum has set the topic's budget below its usual one. */
    boolean isLowered(Topic topic, long height) {
        return budget(topic, height) < budget(topic, 0);
    }

    /** True if a quorum has set it above what any partition gets without a vote. */
    boolean isRaised(Topic topic) {
        return isSetAt(topic, NEVER) && budget(topic, NEVER) > LEAST_USUAL_BUDGET;
    }

    Assigned assigned(Topic topic, int member, long height) {
        NavigableMap<Long, Assigned> byHeight =
                assigned.getOrDefault(topic.name(), Map.of()).get(member);
        Map.Entry<Long, Assigned> last = byHeight == null ? null : byHeight.floorEntry(height);
        return last == null ? Assigned.NONE : last.getValue();
    }

    void assign(Topic topic, int member, Assigned rows, long height) {
        assigned.computeIfAbsent(topic.name(), any -> new HashMap<>())
                .computeIfAbsent(member, any -> new TreeMap<>())
                .put(height, rows);
    }

    void onCreated(Topic topic) {
        setBudget(topic.name(), usualBudgetOfNext(topic.partitionCount()), 0);
    }

    void onPlaced(Placement placement) {
        if (placement.firstIndex() > 0) {
            growths.put(
                    placement.firstPartition(), new Growth(placement, usualBudgetOfNext(placement.partitionCount())));
        }
    }

    private int usualBudgetOfNext(int partitionCount) {
        partitionsSoFar += partitionCount;
        return Math.max(LEAST_USUAL_BUDGET, Math.min(MOST_USUAL_BUDGET, SPARE_ROWS / partitionsSoFar));
    }

    /** One credential gets half, so that a stolen app leaves room for its member's others. */
    public static int budgetOfOneApp(int budget) {
        return budget / 2;
    }

    void setBudget(String topic, int budget, long height) {
        budgets.computeIfAbsent(topic, any -> new TreeMap<>()).put(height, budget);
    }

    void add(Revoke revoke, int member, long height, int voidIssuers) {
        Endings endings = endingsOf(member, revoke.app(), height);
        if (revoke.key() == null) {
            endings.wholeNameAt = Math.min(endings.wholeNameAt, height);
        } else {
            endings.bySigner.putIfAbsent(RowKey.signerOf(revoke.key()), height);
            endings.replaced.put(RowKey.signerOf(revoke.key()), revoke.isReplaced() ? voidIssuers : -1);
        }
    }

    void add(RetirePublishers retire, int member, long height) {
        endingsOf(member, retire.app(), height).retire(retire.firstInstance(), retire.lastInstance(), height);
    }

    private Endings endingsOf(int member, String app, long height) {
        bySeat[member].lastHeight = height;
        return app.equals(RetirePublishers.EVERY_APP)
                ? bySeat[member]
                : byName.computeIfAbsent(RowKey.nameOf(member, app), any -> new Endings());
    }
}
