package org.tallystick.consensus;

import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Phase;

/** Writes the log of one topic as the release of level 2 did, while the exchange's nodes are down. */
final class LevelTwoLog {
    private final MemoryExchange exchange;
    private final int partition;
    private final List<JournalRecord> journal = new ArrayList<>();
    private final SequenceTable rows = new SequenceTable(List.of());
    private final LogSummary summary;
    private ChainHead head;
    private Retention retention = Retention.FOREVER;
    private long sequence;

    LevelTwoLog(MemoryExchange exchange, int partition) {
        this.exchange = exchange;
        this.partition = partition;
        head = ChainHead.genesis(exchange.roster.exchange(), partition);
        summary = LogSummary.empty(head);
        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).isUp = false);
    }

    void create(Retention kept) {
        retention = kept;
        byte[] command = new CreateTopic("topic", 1, kept, false, 1).encode();
        int log = Catalog.GOVERNANCE_PARTITION;
        Slice slice = exchange.slice(0, log, exchange.app(0, "founder"), 0, 0, command)
                .slice();
        certify(Batch.after(ChainHead.genesis(exchange.roster.exchange(), log), 0, 0, dateMillis(), 0, List.of(slice)));
    }

    void publish(int bytes) {
        Slice slice = exchange.slice(0, partition, exchange.app(0, "desk"), 0, sequence++, new byte[bytes])
                .slice();
        Batch batch = Batch.after(head, 0, 0, dateMillis(), 1, List.of(slice));
        rows.add(batch);
        append(batch);
    }

    /** Logs each checkpoint as it falls due. */
    void runFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            exchange.happensWithin(SECOND, () -> false);
            if (dateMillis() >= summary.checkpointDueAtMillis(retention)) {
                var checkpoint = summary.checkpointAt(dateMillis(), head, rows, retention, RowRemoval.NONE);
                append(Batch.checkpointAfter(head, 0, 0, dateMillis(), 1, checkpoint));
            }
        }
    }

    /** Starts every node of this release from that log, with the same clock. */
    void upgrade() {
        journal.add(new JournalRecord.Counter(Statement.Progress.counterAt(0, dateMillis() + 1)));
        long errorMillis = exchange.node(0, 0).clockErrorMillis;
        for (int member = 0; member < MEMBERS; member++) {
            exchange.start(0, member, journal);
            exchange.node(0, member).clockErrorMillis = errorMillis;
        }
        exchange.runUntil(() -> exchange.node(0, 0).height(Catalog.GOVERNANCE_PARTITION) > 1);
    }

    private void append(Batch latest) {
        Batch batch = certify(latest);
        summary.add(batch);
        head = batch.head();
    }

    private Batch certify(Batch latest) {
        Batch batch = latest.atLevel(FormatLevel.SECOND);
        journal.add(new JournalRecord.Held(batch));
        journal.add(new JournalRecord.Adopted(exchange.proof(Phase.ATTEST, batch)));
        return batch;
    }

    private long dateMillis() {
        return exchange.wallMillis() + exchange.node(0, 0).clockErrorMillis;
    }
}
