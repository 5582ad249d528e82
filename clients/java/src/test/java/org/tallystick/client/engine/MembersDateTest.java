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
}
