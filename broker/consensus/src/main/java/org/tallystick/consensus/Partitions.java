package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/** The partitions that this node hosts, as the governance log has created them. */
final class Partitions {
    /** A new batch must be judged under all the governance that a voter has held for this long. */
    private static final long GOVERNANCE_GRACE_MICROS = 10_000_000;

    final PublishRights publishRights;
    final RateQuotas rateQuotas;

    private final Context context;
    private final Catalog catalog;
    private final Int2ObjectHashMap<Partition> byId = new Int2ObjectHashMap<>();
    private final List<Partition> all = new ArrayList<>();
    /** What the disk holds of partitions that are yet to be created here. A recovery hands out batches ahead of the governance log. */
    private final Map<Integer, RecoveredPartition> stored = new HashMap<>();
    /** Null in a group that only follows the log, so that no message can make it vote there. */
    private final @Nullable Partition governance;

    private final SettledHeight settled = new SettledHeight(GOVERNANCE_GRACE_MICROS, 0);
    private boolean isImpostor;
    /** In a following group: true while a partition that is new to this replica may be one that it once voted in. */
    boolean mayLackGovernance;

    Partitions(Context context, RecoveredState recovered) {
        this.context = context;
        catalog = new Catalog(context.seat.roster());
        recovered.partitions().forEach(partition -> stored.put(partition.partition(), partition));
        governance = context.seat.ordersGovernance() ? add(Catalog.GOVERNANCE_PARTITION, 0) : null;
        if (governance != null
                && recovered.counter() == 0
                && governance.isStarted()
                && governance.leader() == context.self()) {
            // So that the next start is not taken for the first again.
            context.groupCommit.raiseCounter(1);
            governance.viewSyncedByFlush = context.groupCommit.flushOfLatestRecord();
            governance.mayPropose = true;
        }
        recovered.governance().forEach(this::create);
        context.diskShares.onGovernance(catalog);
        publishRights = new PublishRights(context, catalog);
        rateQuotas = new RateQuotas(context, catalog);
    }

    @Nullable
    Partition get(int id) {
        return byId.get(id);
    }

    List<Partition> all() {
        return all;
    }

    long governanceHeight() {
        return catalog.head().height();
    }

    /** As far as its own governance log goes. */
    int enactedEpoch() {
        return catalog.roster().epoch();
    }

    ChainHead governanceHead() {
        return catalog.head();
    }

    /** The governance height for a new batch. One that its voters still lack would hold the batch up. */
    long governanceHeightToPropose() {
        return Math.min(governanceHeight(), context.sharedGovernanceHeight);
    }

    /** The lowest governance height that this replica accepts in a new batch. */
    long minGovernanceHeight() {
        return settled.at(context.now);
    }

    /** Is shown the slices of a partition's next batch in turn, and passes those that fit their shares of the governance log. */
    Predicate<Slice> governanceSharesFor(Partition partition, long timeMillis) {
        return partition.id == Catalog.GOVERNANCE_PARTITION ? catalog.shares().trial(timeMillis)::admit : _ -> true;
    }

    /** True if the governance log lists this group's recovery of that number. */
    boolean hasLoggedRecovery(int number) {
        return catalog.recoveries().all().stream()
                .map(ApprovedRecovery::plan)
                .anyMatch(plan -> plan.group() == context.seat.groupId() && plan.number() == number);
    }

    SharesInUse sharesInUse(int member) {
        return SharesInUse.of(member, catalog, context);
    }

    /** Returns the partitions that the batch has created. */
    List<Partition> applyGovernance(Batch batch) {
        settled.onLearned(batch.height(), context.now);
        context.groupCommit.hurry();
        List<Partition> created = create(batch);
        for (Partition partition : created) {
            // Until it has rejoined the governance log, it cannot tell a new partition from one that it once voted in.
            partition.hasForgotten = governance == null ? mayLackGovernance : governance.hasForgotten;
            partition.mayPropose =
                    !partition.hasForgotten && partition.isStarted() && partition.leader() == context.self();
            partition.viewSyncedByFlush = context.groupCommit.flushOfLatestRecord();
        }
        publishRights.onLearned(batch.height());
        rateQuotas.onGovernance();
        context.diskShares.onGovernance(catalog);
        return created;
    }

    private List<Partition> create(Batch batch) {
        var created = new ArrayList<Partition>();
        int groupsBefore = catalog.roster().groups().size();
        List<Topic> topics = catalog.apply(batch);
        for (Topic changed : catalog.changedAtHead()) {
            changed.partitionsIn(context.seat.groupId())
                    .mapToObj(byId::get)
                    .filter(Objects::nonNull)
                    .forEach(Partition::onRevised);
        }
        if (catalog.roster().groups().size() > groupsBefore) {
            onGroupsAdded(groupsBefore);
        }
        for (Topic topic : isImpostor ? List.<Topic>of() : topics) {
            topic.partitionsIn(context.seat.groupId()).forEach(id -> created.add(add(id, topic.createdAtHeight())));
        }
        return created;
    }

    private void onGroupsAdded(int first) {
        Seat seat = context.seat;
        Roster roster = catalog.roster();
        context.effects.rosterGrew(roster);
        if (seat.groupId() >= first
                && seat.groupId() < roster.groups().size()
                && !roster.firstGroup(seat.groupId()).equals(seat.roster().firstGroup(seat.groupId()))) {
            isImpostor = true;
            context.effects.note(
                    "The governance log has added group " + seat.groupId()
                            + " by another charter than this node's, so this node will host nothing. Start it with the charter that was added.");
        }
    }

    private Partition add(int id, long createdAt) {
        var blank =
                new RecoveredPartition(id, 0, 0, null, new SequenceTable(List.of()), List.of(), null, null, null, null);

        var partition =
                new Partition(context, createdAt, catalog, Objects.requireNonNullElse(stored.remove(id), blank));
        byId.put(id, partition);
        all.add(partition);
        return partition;
    }
}
