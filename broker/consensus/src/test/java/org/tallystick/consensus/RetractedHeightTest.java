package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.ledger.governance.CreateTopic;

/** A peer that seems ahead is no witness that a lock with a retired key may be taken, so one lie must not count for ever (P8). */
class RetractedHeightTest {
    private static final int LIAR = 3;

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0"})
    void aNodeForgetsAHeightThatItsPeerNoLongerStates(int group, int partition) {
        var exchange = new MemoryExchange(group + 1);
        exchange.govern(new CreateTopic("topic", 1));
        exchange.network = (from, to, message) -> {
            if (from.seat.groupId() == group && from.member == LIAR && message instanceof Heartbeat real) {
                from.deliver(
                        to,
                        new Heartbeat(
                                real.boot(),
                                real.number(),
                                real.fitToLead(),
                                real.wantsSurvey(),
                                real.survey(),
                                real.opinion(),
                                List.of(new Height(partition, 1_000))));
                return false;
            }
            return true;
        };
        exchange.runFor(SECOND);
        var fetches = new ArrayList<HistoryQuery>();
        exchange.network = (_, to, message) -> {
            if (to == LIAR && message instanceof HistoryQuery query) {
                fetches.add(query);
            }
            return true;
        };
        exchange.runFor(50 * SECOND);
        assertThat(fetches).as("while the lie was believed").isNotEmpty();

        fetches.clear();
        exchange.runFor(10 * SECOND);

        assertThat(fetches).isEmpty();
    }
}
