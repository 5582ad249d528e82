package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.rules.PublishRights;
import org.tallystick.consensus.rules.Sequences;
import org.tallystick.consensus.rules.SettledHeight;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.DecisionGrace;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/** The partitions that this node hosts, as the governance log has placed them. */
public final class Partitions {
    /** A new batch must be judged under all the governance that a voter has held for this long. */
    private static final long GOVERNANCE_GRACE_MICROS = DecisionGrace.READING_MICROS;
    /** A quorum of a following group usually has a new topic within three heartbeats. */
    private static final long SPREADING_MICROS = 800_000;

    private static final int LOW_IDS = 1 << 17;

    private final Partition.Shared shared;
    private final Seat seat;
    private final Clock clock;
    private final Effects effects;
    private final Catalog catalog;
    private final PublishRights rights;
    /** A group that only follows the governance log has no partition for it, so that no message can make it vote there. */
    private final Int2ObjectHashMap<Partition> byId = new Int2ObjectHashMap<>();

    /** The same for the IDs that are given out until a recovery leaves a gap, in a fifth of the cache. */
    private @Nullable Partition[] byLowId = {};

    private final List<Partition> all = new ArrayList<>();
    private final List<Partition> readOnly = Collections.unmodifiableList(all);
    /** What the disk holds of partitions that are yet to be created here. A recovery hands out batches ahead of the governance log. */
    private final Map<Integer, RecoveredPartition> stored = new HashMap<>();

    private final SettledHeight settled;
    private final SettledHeight spread;
    private boolean isImpostor;

    Partitions(Partition.Shared shared, Clock clock, Effects effects, List<Batch> storedGovernance) {
        this.shared = shared;
        this.seat = shared.seat();
        this.clock = clock;
        this.effects = effects;
        catalog = new Catalog(seat.roster());
        // What was on the disk counts as settled, or after a restart a leader could name any stale height.
        long storedHeight =
                storedGovernance.isEmpty() ? 0 : storedGovernance.getLast().height();
        settled = new SettledHeight(GOVERNANCE_GRACE_MICROS, storedHeight);
        spread = new SettledHeight(SPREADING_MICROS, storedHeight);
        rights = new PublishRights(clock, catalog, storedHeight);
    }

    void restore(RecoveredState recovered) {
        recovered.partitions().forEach(partition -> stored.put(partition.partition(), partition));
        if (seat.ordersGovernance()) {
            Partition governance = add(Catalog.GOVERNANCE_PARTITION, 0);
            if (recovered.counter() == 0 && governance.isStarted() && governance.isLeader()) {
                // So that the next start is not taken for the first again.
                shared.groupCommit().raiseCounter(1);
                governance.onCreated(false);
            }
        }
        recovered.governance().forEach(this::create);
    }

    public @Nullable Partition get(int id) {
        return id >= 0 && id < byLowId.length ? byLowId[id] : byId.get(id);
    }

    public void ifHosted(int id, Consumer<Partition> action) {
        Partition partition = get(id);
        if (partition != null) {
            action.accept(partition);
        }
    }

    /** In the order of their creation. */
    public List<Partition> all() {
        return readOnly;
    }

    /** For reading. Only this class applies batches to it. */
    public Catalog catalog() {
        return catalog;
    }

    public PublishRights rights() {
        return rights;
    }

    public long governanceHeight() {
        return catalog.head().height();
    }

    /** The governance height for a new batch. One that its voters still lack would hold the batch up. */
    public long governanceHeightToPropose() {
        return Math.min(governanceHeight(), shared.eligibility().sharedGovernanceHeight());
    }

    /** The lowest governance height that this replica accepts in a new batch. */
    public long minGovernanceHeight() {
        return settled.at(clock.now());
    }

    /** What a quorum of the group should have by now. To wait for a later topic is no fault that an operator must hear of. */
    public long spreadHeight() {
        return spread.at(clock.now());
    }

    /**
     * Whether a batch that names this governance height may hold the slice, whatever comes before it. Homes, leaders, voters and the
     * timers all judge by this, and then by {@link Sequences.Trial} whether it is its turn.
     */
    public boolean mayLog(Partition partition, Slice slice, long governanceHeight) {
        return rights.allows(partition.restrictedTopic(), slice, governanceHeight)
                && partition.isSignedForLastRecovery(slice);
    }

    /** Is shown the slices of a partition's next batch in turn, and passes those that fit their shares of the governance log. */
    public Predicate<Slice> governanceSharesFor(Partition partition, long timeMillis) {
        return partition.id == Catalog.GOVERNANCE_PARTITION ? catalog.shares().trial(timeMillis)::admit : _ -> true;
    }

    void applyGovernance(Batch batch) {
        settled.onLearned(batch.height(), clock.now());
        spread.onLearned(batch.height(), clock.now());
        List<Partition> created = create(batch);
        // Until it has rejoined the governance log, it cannot tell a new partition from one that it once voted in (P7).
        Partition governance = byId.get(Catalog.GOVERNANCE_PARTITION);
        boolean mayHaveForgotten =
                governance == null ? shared.eligibility().mayLackGovernance() : governance.hasForgotten();
        created.forEach(partition -> partition.onCreated(mayHaveForgotten));
        rights.onLearned(batch.height());
        shared.listener().onGovernance(created);
    }

    private List<Partition> create(Batch batch) {
        var created = new ArrayList<Partition>();
        int groupsBefore = catalog.roster().groups().size();
        int epochBefore = catalog.roster().epoch();
        List<Placement> placed = catalog.apply(batch);
        catalog.requireKnownLevel();
        if (catalog.roster().epoch() != epochBefore) {
            shared.holdings()
                    .countFrom(
                            catalog.roster().seatHistory().firstEpochsOfHolders(),
                            all.stream().map(each -> each.chain));
        }
        for (Topic changed : catalog.changedAtHead()) {
            changed.placements().stream()
                    .flatMapToInt(placement -> placement.partitionsIn(seat.groupId()))
                    .mapToObj(byId::get)
                    .filter(Objects::nonNull)
                    .forEach(Partition::onRevised);
        }
        if (catalog.roster().groups().size() > groupsBefore) {
            onGroupsAdded(groupsBefore);
        }
        for (Placement placement : isImpostor ? List.<Placement>of() : placed) {
            placement.partitionsIn(seat.groupId()).forEach(id -> created.add(add(id, batch.height())));
        }
        return created;
    }

    private void onGroupsAdded(int first) {
        Roster roster = catalog.roster();
        int group = seat.groupId();
        effects.rosterGrew(roster);
        if (group >= first
                && group < roster.groups().size()
                && !roster.firstGroup(group).equals(seat.roster().firstGroup(group))) {
            isImpostor = true;
            effects.note("The governance log has added group " + group + " by another charter than this node's,"
                    + " so this node will host nothing. Start it with the charter that was added.");
        }
    }

    private Partition add(int id, long placedAt) {
        var blank =
                new RecoveredPartition(id, 0, 0, null, new SequenceTable(List.of()), List.of(), null, null, null, null);
        RecoveredPartition state = Objects.requireNonNullElse(stored.remove(id), blank);
        var partition = new Partition(shared, all.size(), placedAt, catalog, state);
        byId.put(id, partition);
        if (id < LOW_IDS) {
            byLowId = id < byLowId.length ? byLowId : Arrays.copyOf(byLowId, Math.min(2 * id + 1, LOW_IDS));
            byLowId[id] = partition;
        }
        all.add(partition);
        partition.followRecovery();
        return partition;
    }
}
