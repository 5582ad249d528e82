package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.proof.Phase;

/** A batch is prepared, and then no vote gets through. It keeps its date however late it is certified, so no word may leave it out. */
class HeightBackedTest {
    private static final int PARTITION = 1;

    private final MemoryExchange exchange = new MemoryExchange(1);

    HeightBackedTest() {
        exchange.govern(new CreateTopic("topic", 1));
        exchange.runFor(SECOND);
    }

    @Test
    void aLockedBatchCountsUntilItIsCertified() {
        stallAt(Phase.COMMIT);
    }

    @Test
    void aBatchThatWasLetGoCountsUntilACertificateMakesItVoid() {
        stallAt(Phase.PREPARE);
    }

    private void stallAt(Phase phase) {
        exchange.network = (_, _, sent) -> !votes(sent, phase);
        exchange.node(0, 0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        exchange.runFor(SECOND / 10);
        exchange.network = (_, _, _) -> false;
        exchange.runFor(45 * SECOND);

        assertThat(replicas())
                .allSatisfy(replica -> assertThat(replica.heightOwed(PARTITION)).isZero());
        assertThat(replicas())
                .filteredOn(replica -> replica.gauges().heightBacked(PARTITION) > 0)
                .as("so many that every quorum has one")
                .hasSizeGreaterThan(2);

        exchange.network = (_, _, _) -> true;
        exchange.runFor(45 * SECOND);
        exchange.runFor(45 * SECOND);
        assertThat(replicas())
                .allSatisfy(replica -> assertThat(replica.gauges().heightBacked(PARTITION))
                        .isPositive()
                        .isEqualTo(replica.heightOwed(PARTITION)));
    }

    private List<Replica> replicas() {
        return IntStream.range(0, MEMBERS)
                .mapToObj(member -> exchange.node(0, member).replica)
                .toList();
    }

    private static boolean votes(PeerMessage sent, Phase phase) {
        return sent instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(said -> said instanceof Statement.Vote vote && vote.phase() == phase);
    }
}
