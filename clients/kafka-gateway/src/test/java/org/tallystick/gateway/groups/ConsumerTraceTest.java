package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteWriter;

class ConsumerTraceTest {
    @Test
    void aClaimOfLevelThreeKeepsItsConsumersAndGenerationsButNoWaitingClient() {
        var consumer = new ConsumerTrace(77, 5, 0, 45_000, 300_000);
        ConsumerTrace generation = ConsumerTrace.ofGeneration(77, 3);
        var waitingClient = new ConsumerTrace(0, 8, 9, 0, 0);

        byte[] note = new ByteWriter()
                .put(consumer)
                .put(generation)
                .put(waitingClient)
                .toArray();

        assertThat(ConsumerTrace.allIn(note)).containsExactly(consumer, generation);
    }
}
