package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Start;

class CatchUpSpellTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    @Test
    void aQuietPartitionMayWaitItsTurnForAsLongAsHistoryComes() {
        for (int i = 0; i < 14; i++) {
            exchange.write(FIRST_ID, "old");
        }
        exchange.runFor(5_000);
        exchange.write(FIRST_ID, "new");
        exchange.write(SECOND_ID, "waiting");
        exchange.home().hidesTheLast(SECOND_ID, 1);
        app.subscriber().subscribe(TOPIC, Start.beginning());
        for (int left = 14; left >= 0; left--) {
            exchange.home().hidesTheLast(FIRST_ID, left);
            exchange.runFor(400);
        }
        assertThat(app.changes).isEmpty();

        assertThat(exchange.runUntil(() -> app.texts().contains("waiting"))).isLessThan(2_000);
        assertThat(app.reasons()).containsExactly("0 STALE");
    }

    @Test
    void misdatedBatchesBuyAMemberNoTimeWithALiveSubscriber() {
        long longAgoMillis = exchange.wallMillis() - 20_000;
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.runFor(3_000);
        exchange.home().hidesNewBatchesOf(SECOND_ID);
        exchange.write(SECOND_ID, "withheld");
        byte[] record = ScriptedExchange.text("misdated").content().encode(Compression.NONE);
        for (int i = 0; i < 15; i++) {
            exchange.log.append(exchange.sliceOf(FIRST_ID, List.of(record)), longAgoMillis);
            exchange.runFor(100);
        }

        assertThat(app.texts()).contains("misdated", "withheld");
    }
}
