package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Checks each batch as it is certified, against the one log that all must share. */
final class LogAudit {
    private record Lane(PublisherId publisher, int partition) {}

    private final World world;
    private final HonestMembers honestMembers;
    private final MessageRecord messageRecord;
    private final Map<Lane, SliceHeader> latest = new HashMap<>();
    private final Roster founding;
    private Catalog catalog;
    private final Map<Placement, Long> placedAt = new HashMap<>();
    private long latestDateAllowed;

    /** On any branch, since a base may name a height that its recovery has lost. */
    private long highestGovernance;

    LogAudit(World world, HonestMembers honestMembers, MessageRecord messageRecord, Roster roster) {
        founding = roster;
        catalog = new Catalog(roster);
        this.world = world;
        this.honestMembers = honestMembers;
        this.messageRecord = messageRecord;
    }

    int groupOf(int partition) {
        return catalog.topicOf(partition)
                .map(topic -> topic.groupOf(topic.indexOf(partition)))
                .orElse(0);
    }

    Optional<Topic> topicOf(int partition) {
        return catalog.topicOf(partition);
    }

    Optional<Topic> placedTopic(String name) {
        return catalog.topic(name).filter(topic -> placedAt.containsKey(topic.lastPlacement()));
    }

    int groups() {
        return catalog.roster().groups().size();
    }

    long placedAt(int partition) {
        return catalog.topicOf(partition)
                .map(topic -> placedAt.getOrDefault(topic.placementOf(topic.indexOf(partition)), Long.MAX_VALUE))
                .orElse(0L);
    }

    void allowDate(long millis) {
        latestDateAllowed = Math.max(latestDateAllowed, millis);
    }

    /** Returns the batches that nobody had certified before. */
    List<Batch> onCertified(int member, CertifiedRange range) {
        List<Batch> log = messageRecord.log(range.partition());
        Batch parent = log.isEmpty() ? null : log.getLast();
        var fresh = new ArrayList<Batch>();
        for (Batch batch : range.batches()) {
            boolean isFresh = batch.height() > log.size();
            Invariant.P2_ONE_LOG.require(
                    isFresh
                            ? follows(parent, batch.header())
                            : messageRecord.isCertified(batch.partition(), batch.height(), batch.hash()),
                    () -> honestMembers.nameOf(member) + " certified " + TraceFormat.batch(batch)
                            + ", which is not on the chain");
            if (isFresh) {
                checkContents(batch);
                world.coverage().count(Milestone.BATCH_CERTIFIED);
                messageRecord.add(batch);
                fresh.add(batch);
                parent = batch;
            }
        }
        messageRecord.certify(range);
        return fresh;
    }

    /** A recovery has changed the partition's log. */
    void onRewound(int partition) {
        if (partition == Catalog.GOVERNANCE_PARTITION) {
            catalog = new Catalog(founding);
            placedAt.clear();
            messageRecord.log(partition).forEach(this::follow);
        }
        latest.keySet().removeIf(lane -> lane.partition == partition);
        messageRecord.log(partition).stream()
                .flatMap(batch -> batch.slices().stream())
                .forEach(slice ->
                        latest.put(new Lane(slice.header().publisher().rowOwner(), partition), slice.header()));
    }

    private static boolean follows(@Nullable Batch parent, BatchHeader next) {
        if (parent == null) {
            return next.height() == 1 && next.firstOffset() == 0;
        }
        BatchHeader before = parent.header();
        return next.parent().equals(parent.hash())
                && next.height() == before.height() + 1
                && next.firstOffset() == before.firstOffset() + before.recordCount()
                && next.timeMillis() >= before.timeMillis()
                && next.governanceHeight() >= before.governanceHeight();
    }

    private void follow(Batch governance) {
        catalog.apply(governance).forEach(placement -> placedAt.put(placement, governance.height()));
        highestGovernance = Math.max(highestGovernance, governance.height());
    }

    /** False for a partition of a topic that a recovery has lost. */
    boolean exists(int partition) {
        return partition == Catalog.GOVERNANCE_PARTITION
                || catalog.topicOf(partition).isPresent();
    }

    private void checkContents(Batch batch) {
        Invariant.NO_FALSE_DATE.require(
                batch.header().timeMillis() <= latestDateAllowed
                        && batch.header().governanceHeight() <= highestGovernance,
                () -> "certified " + batch.header());
        boolean isGovernance = batch.partition() == Catalog.GOVERNANCE_PARTITION;
        if (isGovernance) {
            follow(batch);
        }
        boolean mustBeSigned = isGovernance
                || catalog.topicOf(batch.partition())
                        .filter(Topic::checksSignatures)
                        .isPresent();
        for (Slice slice : batch.slices()) {
            SliceHeader header = slice.header();
            Invariant.SIGNED_WHERE_PROMISED.require(
                    !mustBeSigned || !messageRecord.isUnsigned(slice.digest()),
                    () -> TraceFormat.slice(header) + " has a bad signature");
            Invariant.P6_NO_FORGERY.require(
                    messageRecord.authenticatorOf(slice).isPresent(),
                    () -> TraceFormat.slice(header) + " was never sent");
            SliceHeader before = latest.put(new Lane(header.publisher().rowOwner(), header.partition()), header);
            long expected = before == null ? 0 : before.firstSequence() + before.count();
            Invariant.P4_EXACTLY_ONCE.require(
                    header.firstSequence() >= expected, () -> TraceFormat.slice(header) + " is in the log twice");
            Invariant.P2_PUBLISHER_ORDER.require(
                    header.firstSequence() == expected && (before == null || header.session() >= before.session()),
                    () -> TraceFormat.slice(header) + " is logged where number " + expected + " belongs");
            Invariant.P2_PUBLISHER_ORDER.require(
                    header.previousSession() == SliceHeader.ANY_SESSION
                            || (before != null && header.previousSession() == before.session()),
                    () -> TraceFormat.slice(header) + " follows another session than it names");
        }
    }

    void checkRecovered(int member, RecoveredPartition found) {
        ChainHead head = found.certified();
        if (head == null || messageRecord.isLost(head.hash())) {
            return;
        }
        Invariant.P2_ONE_LOG.require(
                messageRecord.isCertified(head.partition(), head.height(), head.hash()),
                () -> honestMembers.nameOf(member) + " recovered " + head);
        List<SequenceEntry> expected =
                SequenceModel.after(messageRecord.log(head.partition()).subList(0, (int) head.height()));
        Invariant.RECOVERY_KEEPS_WHAT_WAS_SYNCED.require(
                expected.equals(found.sequences().entries()),
                () -> honestMembers.nameOf(member) + " recovered wrong sequence numbers for partition "
                        + head.partition());
    }
}
