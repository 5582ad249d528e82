package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Phase;

/** The power fails everywhere when a decision has been acknowledged, and no disk has its certificate yet. It comes back 40 s later. */
class UncertifiedDecisionTest {
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = new MemoryExchange(1);

    UncertifiedDecisionTest() {
        exchange.govern(new CreateTopic("topic", 1, new Retention(25_000, Retention.UNLIMITED), false, 1));
        node(0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.runUntil(() -> node(0).height(PARTITION) == 2);
    }

    @Test
    void nothingIsTrimmedIfItLengthenedTheRetention() {
        decide(Retention.DEFAULT);

        cutThePower();

        assertThat(exchange.happensWithin(30 * SECOND, this::isTrimmed)).isFalse();
    }

    @Test
    void whatHasExpiredAllTheSameIsTrimmed() {
        decide(new Retention(26_000, Retention.UNLIMITED));

        cutThePower();

        assertThat(exchange.happensWithin(10 * SECOND, this::isTrimmed)).isTrue();
    }

    private void decide(Retention retention) {
        var motion = new Motion(0, 0, Retention.UNLIMITED, "", List.of(new SetRetention("topic", retention)));
        exchange.govern(OpenMotion.sign(exchange.roster.exchange(), exchange.authorityOf(0), motion));
        for (int voter = 1; voter < 5; voter++) {
            exchange.govern(MotionVote.sign(
                    exchange.roster.exchange(), exchange.authorityOf(voter), motion.digest(), voter, true));
        }
    }

    private void cutThePower() {
        long decidedAt = node(0).height(Catalog.GOVERNANCE_PARTITION);
        IntStream.range(0, MEMBERS).forEach(member -> node(member).isUp = false);
        exchange.runFor(40 * SECOND);
        for (int member = 0; member < MEMBERS; member++) {
            exchange.start(0, member, beforeTheLastCertificate(node(member).journal()));
            assertThat(node(member).height(Catalog.GOVERNANCE_PARTITION)).isEqualTo(decidedAt - 1);
        }
    }

    private static List<JournalRecord> beforeTheLastCertificate(List<JournalRecord> journal) {
        int end = journal.size() - 1;
        while (!(journal.get(end) instanceof JournalRecord.Proven proven
                && proven.quorum().phase() == Phase.ATTEST)) {
            end--;
        }
        return journal.subList(0, end);
    }

    private boolean isTrimmed() {
        return node(0).log(PARTITION).stream()
                .flatMap(range -> range.batches().stream())
                .map(Batch::checkpoint)
                .filter(Objects::nonNull)
                .anyMatch(checkpoint -> checkpoint.start().height() > 0);
    }

    private Node node(int member) {
        return exchange.node(0, member);
    }
}
