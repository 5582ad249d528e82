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
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LogStart;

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
    @KnownBug("NEW-CORE-16")
    void checkpointsGoOnThoughALiarSuppliesThatTrimPoint() throws InvalidProofException {
        recover(List.of(new SuppliedRange(lost, kept.get((int) lost.snapshot().height()))));

        assertThatMessagesAndCheckpointsGoOn();
    }

    /** The control. */
    @Test
    void andIfNoneDoes() throws InvalidProofException {
        recover(List.of());

        assertThatMessagesAndCheckpointsGoOn();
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
            exchange.start(GROUP, disk.getKey(), rig.enact(disk.getKey(), disk.getValue(), outcome, folder));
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
