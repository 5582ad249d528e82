package org.tallystick.simulator.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Checks each certified checkpoint against the whole log, which only the simulator still has. */
final class RetentionAudit {
    private final World world;
    private final MessageRecord messageRecord;
    private final SimulatedMembers founders;

    /** The trim points of all the checkpoints that have passed this audit, lost or not. */
    private final Set<ChainHead> judged = new HashSet<>();

    /** By trim point and honest member, until which true date its disk had jumped there. */
    private final Map<ChainHead, Map<String, Long>> jumpedUntilMillis = new HashMap<>();

    private Catalog catalog;
    private long leastDateErrorMillis;
    private long greatestDateErrorMillis;

    RetentionAudit(World world, SimulatedMembers founders, MessageRecord messageRecord) {
        this.world = world;
        this.messageRecord = messageRecord;
        this.founders = founders;
        catalog = new Catalog(founders.roster());
    }

    void onDecisionsLost() {
        catalog = new Catalog(founders.roster());
        messageRecord.log(Catalog.GOVERNANCE_PARTITION).forEach(catalog::apply);
    }

    void onHonestClock(long dateMillis) {
        long error = dateMillis - world.trueDateMillis();
        leastDateErrorMillis = Math.min(leastDateErrorMillis, error);
        greatestDateErrorMillis = Math.max(greatestDateErrorMillis, error);
    }

    void onCertified(Batch batch) {
        if (batch.partition() == Catalog.GOVERNANCE_PARTITION) {
            catalog.apply(batch);
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint == null) {
            return;
        }
        world.coverage().count(Milestone.CHECKPOINT_CERTIFIED);
        List<Batch> before = messageRecord.log(batch.partition()).subList(0, (int) batch.height() - 1);
        Invariant.CHECKPOINTS_ARE_TRUE.require(
                checkpoint.here().height() == before.size()
                        && describes(checkpoint.here(), before)
                        && describes(checkpoint.start(), before),
                () -> TraceFormat.batch(batch) + " holds " + checkpoint);
        Invariant.NOTHING_IS_DROPPED_EARLY.require(
                batch.partition() != Catalog.GOVERNANCE_PARTITION
                        || checkpoint.start().height() == 0,
                () -> TraceFormat.batch(batch) + " trims the governance log");
        checkTrim(batch, before, (int) checkpoint.start().height());
        judged.add(checkpoint.start().head());
        List<SequenceEntry> rows = SequenceModel.after(before);
        checkpoint.removal().rows().stream()
                .forEach(place -> checkRemoved(batch, rows.get(place).key()));
    }

    /** Otherwise an old slice of that ID could be logged again. */
    private void checkRemoved(Batch checkpoint, RowKey key) {
        BatchHeader header = checkpoint.header();
        boolean isTopicDeleted = catalog.historyOf(header.partition())
                .filter(topic -> topic.at(header.governanceHeight()).isDeleted())
                .isPresent();
        Invariant.P4_EXACTLY_ONCE.require(
                key.expiresAtMillis() <= header.timeMillis() - RowRemoval.GRACE_MILLIS
                        || catalog.publisherRules().endedAt(key) <= header.governanceHeight()
                        || isTopicDeleted,
                () -> TraceFormat.batch(checkpoint) + " removes the row of an ID that has not ended: " + key);
    }

    /** The snapshot itself was checked when its checkpoint was certified. */
    void onJump(String member, LogStart start) {
        noteJump(member, start.snapshot());
        Invariant.CHECKPOINTS_ARE_TRUE.require(
                new SequenceTable(start.sequences())
                        .root()
                        .equals(start.snapshot().sequencesRoot()),
                () -> member + " stored false sequence numbers for partition "
                        + start.trim().partition());
    }

    /** An honest member's jumps go with the disk that made them. */
    void onDisk(String member, RecoveredState disk) {
        jumpedUntilMillis
                .values()
                .forEach(byMember ->
                        byMember.computeIfPresent(member, (_, until) -> Math.min(until, world.trueDateMillis())));
        disk.partitions().stream()
                .flatMap(partition -> Stream.ofNullable(partition.summary()))
                .filter(LogSummary::lacksMarks)
                .forEach(summary -> noteJump(member, summary.start()));
    }

    private void noteJump(String member, Snapshot trimPoint) {
        jumpedUntilMillis
                .computeIfAbsent(trimPoint.head(), _ -> new HashMap<>())
                .put(member, Long.MAX_VALUE);
    }

    /** A lost trim may be repeated if it was right when it was made, and q − f honest nodes began there when they could vote for the repeat. */
    private boolean mayRepeatTrimTo(ChainHead trimPoint, Batch checkpoint) {
        long proposedMillis = messageRecord.firstSeenMillis(checkpoint);
        return judged.contains(trimPoint)
                && jumpedUntilMillis.getOrDefault(trimPoint, Map.of()).values().stream()
                                .filter(until -> until >= proposedMillis)
                                .count()
                        >= founders.quorum() - founders.maxFaulty();
    }

    private static boolean describes(Snapshot snapshot, List<Batch> log) {
        if (snapshot.height() == 0 || snapshot.height() > log.size()) {
            return snapshot.height() == 0 && snapshot.publishers() == 0;
        }
        List<Batch> covered = log.subList(0, (int) snapshot.height());
        List<SequenceEntry> sequences = SequenceModel.after(covered);
        return snapshot.head().equals(covered.getLast().head())
                && snapshot.totalBytes() == bytesOf(covered)
                && snapshot.historyRoot()
                        .equals(MerkleTree.rootOf(
                                covered.stream().map(Batch::hash).toList()))
                && snapshot.publishers() == sequences.size()
                && snapshot.sequencesRoot().equals(new SequenceTable(sequences).root());
    }

    /** Age is measured in true time, less the most that honest clocks have disagreed. No batch's own date is believed. */
    private void checkTrim(Batch checkpoint, List<Batch> before, int trimHeight) {
        int youngest = trimHeight - 1;
        while (youngest >= 0 && before.get(youngest).slices().isEmpty()) {
            youngest--;
        }
        // What an earlier checkpoint dropped was judged then, perhaps under a shorter retention.
        long droppedBefore = messageRecord
                .trimPoint(checkpoint.partition(), before.size())
                .map(ChainHead::height)
                .orElse(0L);
        if (youngest < droppedBefore
                || before.subList(youngest, trimHeight).stream()
                        .anyMatch(batch -> mayRepeatTrimTo(batch.head(), checkpoint))) {
            return;
        }
        Batch dropped = before.get(youngest);
        Retention retention = catalog.historyOf(checkpoint.partition())
                .map(history ->
                        history.at(checkpoint.header().governanceHeight()).retention())
                .orElse(Retention.FOREVER);
        long ageMillis = world.trueDateMillis() - messageRecord.firstSeenMillis(dropped);
        long bytesKept = bytesOf(before.subList(youngest + 1, before.size()));
        Invariant.NOTHING_IS_DROPPED_EARLY.require(
                ageMillis + greatestDateErrorMillis - leastDateErrorMillis >= retention.millis()
                        || (bytesKept >= retention.bytes()
                                && ageMillis + greatestDateErrorMillis - leastDateErrorMillis
                                        >= retention.leastMillis()),
                () -> TraceFormat.batch(checkpoint) + " drops " + TraceFormat.batch(dropped) + " after " + ageMillis
                        + " ms and " + bytesKept + " bytes, under " + retention);
        world.coverage().count(bytesKept >= retention.bytes() ? Milestone.TRIMMED_BY_SIZE : Milestone.TRIMMED_BY_AGE);
    }

    private static long bytesOf(List<Batch> batches) {
        return batches.stream()
                .filter(batch -> batch.checkpoint() == null)
                .mapToLong(Batch::sizeBytes)
                .sum();
    }
}
