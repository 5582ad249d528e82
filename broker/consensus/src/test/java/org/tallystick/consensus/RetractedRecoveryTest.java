package org.tallystick.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Retention;

/** A wiped node of a following group needs five others to rejoin. Two of its six peers each tell it one lie, and then behave. */
class RetractedRecoveryTest {
    private static final int GROUP = 1;
    private static final int WIPED = 4;

    @Test
    void itRejoinsOnceTheyNoLongerStateAMadeUpRecovery() {
        var exchange = new MemoryExchange(2);
        var boots = new HashMap<MemoryExchange.Node, Long>();
        exchange.network = (from, _, message) -> {
            if (message instanceof Heartbeat beat) {
                boots.put(from, beat.boot());
            }
            return true;
        };
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        exchange.runFor(5 * SECOND);
        exchange.start(GROUP, WIPED, List.of());
        MemoryExchange.Node wiped = exchange.node(GROUP, WIPED);
        exchange.runUntil(() -> boots.containsKey(wiped));

        var survey =
                new Heartbeat.Survey(requireNonNull(boots.get(wiped)), null, new RecoveryBases(1, List.of()), null);
        var lie = new Heartbeat(1, 1, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of());
        List.of(1, 6).forEach(liar -> wiped.hearUnderFoundingKey(liar, lie));
        exchange.runFor(30 * SECOND);

        assertThat(wiped.replica.status().abstaining()).isZero();
    }
}
