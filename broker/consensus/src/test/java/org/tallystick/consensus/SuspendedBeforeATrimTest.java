package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;

/**
 * From level 3 a suspension ages no record, so it matters only to those that were about to expire. Their retention is lengthened then, and
 * the leader does not hear of it. The decision's grace has not passed by any monotonic clock when the machines wake.
 */
class SuspendedBeforeATrimTest {
    private static final int PARTITION = 1;
    private static final int LEADER = 1;

    @Test
    void nothingIsTrimmedUnderTheOldRetention() {
        MemoryExchange control = withOneRecord();
        assertThat(isTrimmedWithin(control, 700 * SECOND)).isTrue();
        MemoryExchange exchange = withOneRecord();
        assertThat(isTrimmedWithin(exchange, control.now - 3 * SECOND - exchange.now))
                .isFalse();
        exchange.network = (_, to, sent) -> to != LEADER || sent instanceof Heartbeat || sent instanceof Envelope;
        MissedDecisionsTest.decide(exchange, new SetRetention("topic", Retention.DEFAULT));

        IntStream.range(0, MEMBERS).forEach(member -> exchange.node(0, member).clockErrorMillis = 60_000);

        assertThat(isTrimmedWithin(exchange, 100 * SECOND)).isFalse();
    }

    /** Its retention is too long for a wary trim. */
    private static MemoryExchange withOneRecord() {
        var exchange = new MemoryExchange(1);
        exchange.govern(
                new CreateTopic("topic", 1, new Retention(Retention.BRIEF_MILLIS, Retention.UNLIMITED), false, 1));
        exchange.node(0, 0).submit(exchange.slice(0, PARTITION, exchange.app(0, "desk"), 0, 0, new byte[1]));
        return exchange;
    }

    private static boolean isTrimmedWithin(MemoryExchange exchange, long micros) {
        return exchange.happensWithin(micros, () -> exchange.node(0, 5).isTrimmed(PARTITION));
    }
}
