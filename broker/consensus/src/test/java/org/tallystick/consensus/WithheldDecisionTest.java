package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;

/** A topic of group 0 has had its retention lengthened, and its leader lacks that decision when the old one runs out. */
class WithheldDecisionTest {
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final int PARTITION = 1;
    private static final int LEADER = 1;

    private final MemoryExchange exchange;

    /** No outage or leap ages a record, so the retention and the wary minute have yet to pass after one. */
    private static final long UNCOUNTED_MICROS = 90 * SECOND;

    WithheldDecisionTest() {
        exchange = new MemoryExchange(1);
        exchange.govern(new CreateTopic("topic", 1, new Retention(25_000, Retention.UNLIMITED), false, 1));
        node(0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.runUntil(() -> node(0).height(PARTITION) == 2);
    }

    /** Members 0 and 1 hold it and are cut off, 2 has attested it and lost its disk, 3 and 4 lie, and 5 and 6 were down. */
    @Test
    void aTrickleOfOlderDecisionsDoesNotEndAVotersDoubt() {
        long expiry = exchange.now + 29 * SECOND;
        exchange.runFor(SECOND);
        long before = node(0).height(LOG);
        List<JournalRecord> third = node(3).journal();
        List<JournalRecord> fourth = node(4).journal();
        List.of(5, 6).forEach(member -> node(member).isUp = false);
        IntStream.range(0, 4).forEach(i -> exchange.govern(new CreateTopic("other" + i, 1)));
        lengthen();
        exchange.network = (from, _, sent) -> from.member > 1 || sent instanceof Heartbeat || sent instanceof Envelope;
        exchange.startLiar(0, 3, third);
        exchange.startLiar(0, 4, fourth);
        List.of(5, 6).forEach(member -> exchange.start(0, member, node(member).journal()));
        exchange.start(0, 2, List.of());
        exchange.runFor(expiry - 4 * SECOND - exchange.now);
        List.of(0, 1).forEach(member -> node(member).isUp = false);

        List<CertifiedRange> log = node(0).log(LOG);
        for (CertifiedRange older : log.subList((int) before, log.size() - 1)) {
            node(0).deliver(2, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(older)));
            exchange.runFor(1_800_000);
        }

        assertThat(node(2).height(LOG)).isEqualTo(log.size() - 1);
        // It cannot rejoin either, which alone would hold the trim back. So only this shows its doubt.
        assertThat(node(2).replica).extracting("owedDecisions.inDoubt").isEqualTo(true);
        assertThat(exchange.happensWithin(20 * SECOND, this::isTrimmed)).isFalse();
    }

    /** Their monotonic clocks stand still meanwhile, so the decision's grace has not passed. */
    @Test
    void nothingIsTrimmedIfAllMachinesAreSuspendedJustAfterIt() {
        exchange.runFor(5 * SECOND);
        exchange.network = (_, to, sent) -> to != LEADER || sent instanceof Heartbeat || sent instanceof Envelope;
        lengthen();
        assertThat(node(LEADER).height(LOG)).isLessThan(node(0).height(LOG));

        IntStream.range(0, MEMBERS).forEach(member -> node(member).clockErrorMillis = 60_000);

        assertThat(exchange.happensWithin(10 * SECOND + UNCOUNTED_MICROS, this::isTrimmed))
                .isFalse();
    }

    /** The retention that stays is the control. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIfTheyHaveBeenSuspendedBefore(boolean isLengthened) {
        IntStream.range(0, MEMBERS).forEach(member -> node(member).clockErrorMillis = 110_000);
        exchange.runFor(8 * SECOND);
        exchange.network = (_, to, sent) -> to != LEADER || sent instanceof Heartbeat || sent instanceof Envelope;
        if (isLengthened) {
            lengthen();
        }
        assertThat(isTrimmed()).isFalse();

        IntStream.range(0, MEMBERS).forEach(member -> node(member).clockErrorMillis += 100_000);

        assertThat(exchange.happensWithin(10 * SECOND + UNCOUNTED_MICROS, this::isTrimmed))
                .isEqualTo(!isLengthened);
    }

    private void lengthen() {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new SetRetention("topic", Retention.DEFAULT)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < 5; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    private boolean isTrimmed() {
        return node(5).log(PARTITION).stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .anyMatch(checkpoint -> checkpoint.start().height() > 0);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
