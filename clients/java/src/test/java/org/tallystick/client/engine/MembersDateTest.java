package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;

class MembersDateTest {
    @Test
    void oneMembersClockDoesNotPassForAQuorums() {
        var exchange = new ScriptedExchange();
        exchange.nodes.get(1).clockErrorMillis = 7_200_000;
        var confined = exchange.secondProcessOf(exchange.app(), ClientOptions.DEFAULT.withOnlyMember(1));

        assertThat(exchange.await(confined.engine.admin().clockLeadMillis(0))).isEmpty();
    }

    @Test
    void aConfirmedDateWaitsForAQuorumThatIsLate() {
        var exchange = new ScriptedExchange();
        var app = exchange.app();
        exchange.nodes.forEach(node -> node.clockErrorMillis = 7_200_000);
        exchange.nodes.stream().skip(2).forEach(node -> node.isDown = true);
        assertThat(exchange.await(app.engine.admin().clockLeadMillis(0))).isEmpty();

        var lead = app.engine.admin().confirmedClockLeadMillis(0);
        exchange.runFor(5_000);
        assertThat(lead).isNotDone();
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(exchange.await(lead)).isBetween(7_199_000L, 7_201_000L);
    }
}
