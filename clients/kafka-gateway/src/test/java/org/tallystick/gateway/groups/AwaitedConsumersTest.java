package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AwaitedConsumersTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();

    AwaitedConsumersTest() {
        awaited.add(new ConsumerTrace(1, ConsumerTrace.hashOf("one"), ConsumerTrace.hashOf("desk"), 10, 25), 0);
    }

    @Test
    void aSilentConsumerIsAwaitedForItsSession() {
        awaited.onTime(10);
        assertThat(awaited.contains("one")).isTrue();
        awaited.onTime(11);
        assertThat(awaited.isEmpty()).isTrue();
    }

    @Test
    void oneThatSendsHeartbeatsIsAwaitedForItsRebalanceTimeout() {
        awaited.onHeard("one", 24);
        awaited.onTime(25);
        assertThat(awaited.contains("one")).isTrue();
        awaited.onTime(26);
        assertThat(awaited.isEmpty()).isTrue();
    }

    @Test
    void aNewcomerTakesThePlaceOnlyOfItsOwnInstance() {
        assertThat(awaited.remove("", null)).isFalse();
        assertThat(awaited.remove("", "another desk")).isFalse();
        assertThat(awaited.remove("", "desk")).isTrue();
    }
}
