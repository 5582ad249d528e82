package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.GROUP;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.LYING_LEADER;
import static org.tallystick.consensus.LeakedKeys.PARTITION;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;

/** A recovery loses a checkpoint that trimmed a topic to its size limit. Two honest backups hold all of the log that is kept. */
class LostTrimPointTest {
    private static final List<Integer> RESTORED = List.of(HOME, 5);
    private static final List<Integer> WIPED = List.of(0, 1, 3);
    private static final int LARGE_BYTES = 10_000;

    private final LeakedKeys rig = new LeakedKeys(new Retention(Retention.DEFAULT.millis(), 65_536));
    private final MemoryExchange exchange = rig.exchange;
    private final Map<Integer, List<JournalRecord>> disks = new TreeMap<>();
    private final List<CertifiedRange> kept;
    private final LogStart lost;

    /** By member, a lower trim point that it is given in place of the lost one. */
    private Map<Integer, LogStart> lowerFor = Map.of();

    LostTrimPointTest() {
        publishLarge(0, 5);
        RESTORED.forEach(member -> disks.put(member, rig.node(member).journal()));
        WIPED.forEach(member -> disks.put(member, List.of()));
        kept = new ReplayedJournal(exchange.roster.exchange(), rig.node(HOME).journal())
                .logs()
                .getOrDefault(PARTITION, List.of());
        publishLarge(5, 9);
        lost = trimPointOf(CertifiedCheckpoint.of(rig.log().getLast(), 0));
        assertThat(lost.snapshot().height()).isBetween(1L, kept.getLast().last().height() - 1);
    }

    @Test
    void checkpointsGoOnThoughALiarSuppliesThatTrimPoint() throws InvalidProofException {
        recover(List.of(afterTheLostTrimPoint()));

        assertThatMessagesAndCheckpointsGoOn();
    }

    /** What they have learned is not stored. The log grows far past its limit, so every mark before their trim point gets its turn. */
    @Test
    void andTrimAsIfNobodyHadJumpedThoughThoseNodesRestart() throws InvalidProofException {
        recover(List.of(afterTheLostTrimPoint()));
        WIPED.forEach(member -> exchange.start(GROUP, member, rig.node(member).journal()));
        exchange.runFor(5 * SECOND);

        publishLarge(5, 8);
        assertThat(lastTrimHeight()).isBetween(1L, lost.snapshot().height() - 1);
        publishLarge(8, 12);
        assertThat(lastTrimHeight()).isGreaterThan(lost.snapshot().height());
    }

    /** Nobody honest has the marks, and a liar shows them to one member only. The log then takes over that trim point. */
    @Test
    void andIfEveryHonestNodeHasJumped() throws InvalidProofException {
        RESTORED.forEach(member -> disks.put(member, List.of()));
        recover(List.of(afterTheLostTrimPoint()));
        kept.forEach(range -> rig.show(HOME, range));

        Submission next = submit(5, LARGE_BYTES);
        exchange.runUntil(() -> rig.node(HOME).timesLogged(next) == 1);
        exchange.runUntil(() -> rig.log().getLast().last().checkpoint() != null);
        assertThat(lastTrimHeight()).isEqualTo(lost.snapshot().height());
    }

    /** The batch after it would have told the node which rows were removed, and which credentials are barred (P4). */
    @Test
    void aTrimPointIsNotTakenWithoutTheCheckpointThatFollowedIt() {
        Batch other = rig.rivalAfter(lost.snapshot().head(), 0);
        var range = new CertifiedRange(List.of(other), rig.proof(Phase.ATTEST, Leaf.of(0, other), LeakedKeys.LASTING));
        exchange.network = (from, to, _) -> from.seat.groupId() != GROUP || to != 0;
        exchange.start(GROUP, 0, List.of());
        exchange.runFor(SECOND);

        rig.node(LYING_LEADER)
                .deliver(0, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(range), List.of(lost)));
        exchange.runFor(SECOND);

        assertThat(rig.node(0).journal()).noneMatch(JournalRecord.Skipped.class::isInstance);
    }

    /** The peers that have more marks may have no whole log either. */
    @Test
    void theMarksAreAlsoLearnedFromALogThatIsTrimmed() throws InvalidProofException {
        LogStart lower = rig.log().stream()
                .filter(range -> range.last().checkpoint() != null)
                .map(range -> CertifiedCheckpoint.of(range, 0))
                .filter(trim -> trim.checkpoint().start().height() > 0)
                .map(this::trimPointOf)
                .findFirst()
                .orElseThrow();
        assertThat(lower.snapshot().height()).isLessThan(lost.snapshot().height());
        RESTORED.forEach(member -> disks.put(member, List.of()));
        lowerFor = Map.of(HOME, lower, 5, lower);
        exchange.network = (from, to, sent) -> {
            if (RESTORED.contains(from.member)
                    && sent instanceof HistoryReply reply
                    && reply.ranges().contains(kept.get((int) lower.snapshot().height()))) {
                from.deliver(to, new HistoryReply(reply.purpose(), reply.id(), reply.ranges(), List.of(lower)));
            }
            return true;
        };
        recover(List.of(afterTheLostTrimPoint()));

        Submission next = submit(5, LARGE_BYTES);
        exchange.runUntil(() -> rig.node(HOME).timesLogged(next) == 1);
        exchange.runUntil(() -> rig.log().getLast().last().checkpoint() != null);
        assertThat(lastTrimHeight()).isEqualTo(lower.snapshot().height());
    }

    /** The control. */
    @Test
    void andIfNoneDoes() throws InvalidProofException {
        recover(List.of());

        assertThatMessagesAndCheckpointsGoOn();
    }

    @Test
    @KnownBug("NEW-CORE-16")
    void nodesThatTookUpTheLogAtTheLostTrimPointGetTheOlderBatchesBack() throws InvalidProofException {
        recover(List.of(afterTheLostTrimPoint()));
        exchange.runFor(50 * SECOND);

        assertThat(WIPED)
                .as("members that should store the first batch")
                .allMatch(member -> rig.node(member).journal().stream()
                        .anyMatch(record -> record instanceof JournalRecord.Held(Batch batch)
                                && batch.hash().equals(kept.getFirst().first().hash())));
    }

    private SuppliedRange afterTheLostTrimPoint() {
        return after(lost);
    }

    private SuppliedRange after(LogStart start) {
        return new SuppliedRange(start, kept.get((int) start.snapshot().height()));
    }

    private long lastTrimHeight() {
        return rig.log().reversed().stream()
                .map(range -> range.last().checkpoint())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()
                .start()
                .height();
    }

    /** The liars' file comes first in the folder, and their nodes stay down. */
    private void recover(List<SuppliedRange> ofTheLiar) throws InvalidProofException {
        var claim = new NodeReport.Claim(PARTITION, CertifiedHeader.of(kept.getLast(), 0), null);
        RecoveryPlanner planner = rig.planner(1, RecoveryBases.NONE, Map.of(HOME, claim, 5, claim));
        var folder = new ArrayList<>(ofTheLiar);
        kept.forEach(range -> folder.add(new SuppliedRange(null, range)));
        for (int i = 0; i < folder.size(); i++) {
            planner.addSupplied(i < ofTheLiar.size() ? LYING_LEADER : HOME, folder.get(i));
        }
        RecoveryPlanner.Outcome outcome = planner.plan();
        List.of(LYING_LEADER, 6).forEach(liar -> rig.node(liar).isUp = false);
        for (Map.Entry<Integer, List<JournalRecord>> disk : disks.entrySet()) {
            var own = new ArrayList<>(folder);
            if (lowerFor.containsKey(disk.getKey())) {
                own.set(0, after(lowerFor.get(disk.getKey())));
            }
            exchange.start(GROUP, disk.getKey(), rig.enact(disk.getKey(), disk.getValue(), outcome, own));
        }
        exchange.runFor(5 * SECOND);
    }

    /** The first message is large enough to make a checkpoint due, and too small to make it trim as far as the lost one. */
    private void assertThatMessagesAndCheckpointsGoOn() {
        for (int sequence = 5; sequence < 8; sequence++) {
            Submission next = submit(sequence, sequence == 5 ? LARGE_BYTES : 1);
            assertThat(exchange.happensWithin(60 * SECOND, () -> rig.node(HOME).timesLogged(next) == 1))
                    .as("message %d is logged within a minute", sequence)
                    .isTrue();
            exchange.runFor(2 * SECOND);
        }
        assertThat(rig.log().stream().skip(kept.size()))
                .as("a new checkpoint")
                .anyMatch(range -> range.batches().stream().anyMatch(batch -> batch.checkpoint() != null));
    }

    private void publishLarge(int from, int to) {
        for (int sequence = from; sequence < to; sequence++) {
            Submission message = submit(sequence, LARGE_BYTES);
            exchange.runUntil(() -> rig.node(HOME).timesLogged(message) == 1);
            exchange.runFor(2 * SECOND);
        }
    }

    private Submission submit(long sequence, int bytes) {
        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, sequence, new byte[bytes]);
        rig.node(HOME).submit(message);
        return message;
    }

    private LogStart trimPointOf(CertifiedCheckpoint trim) {
        LogSummary summary = LogSummary.empty(ChainHead.genesis(exchange.roster.exchange(), PARTITION));
        var sequences = new SequenceTable(List.of());
        for (CertifiedRange range : rig.log()) {
            for (Batch batch : range.batches()) {
                if (batch.height() <= trim.checkpoint().start().height()) {
                    summary.add(batch);
                    sequences.add(batch);
                }
            }
        }
        return new LogStart(trim, summary.history(), sequences.entries());
    }
}
