package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.ledger.proof.CertifiedRange;

/** A subscriber takes a gap without a quorum, and the roster then changes. */
class UnconfirmedReadsTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final UnconfirmedReads reads = new UnconfirmedReads();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theChainThatHoldsItsCheckpointVouchesForTheGapAndNothingBefore(boolean hasReadBefore) {
        List.of("read", "trimmed", "kept").forEach(text -> exchange.write(FIRST_ID, text));
        exchange.checkpoint(FIRST_ID, 2);
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        if (hasReadBefore) {
            reads.onRange(log.get(0), true, 1);
        }
        reads.onJump(exchange.log.latestCheckpoint(FIRST_ID).orElseThrow(), true, 1);

        reads.onRange(log.get(2), false, 1);
        assertThat(reads.canNeverBeConfirmed(2)).isTrue();

        reads.onRange(log.get(3), false, 1);
        assertThat(reads.canNeverBeConfirmed(2)).isEqualTo(hasReadBefore);
    }
}
