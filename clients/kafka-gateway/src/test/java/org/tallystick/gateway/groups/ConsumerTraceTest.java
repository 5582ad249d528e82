package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.ByteWriter;

class ConsumerTraceTest {
    @Test
    void aClaimOfLevelThreeKeepsItsConsumersAndGenerationsButNoWaitingClient() {
        var consumer = new ConsumerTrace(77, 5, 0, 45_000, 300_000);
        var generation = new ConsumerTrace(1, 77, 3, 0, 0);
        var waitingClient = new ConsumerTrace(0, 8, 9, 0, 0);

        byte[] note = new ByteWriter()
                .put(consumer)
                .put(generation)
                .put(waitingClient)
                .toArray();

        assertThat(ConsumersNote.decode(note)).isEqualTo(new ConsumersNote(List.of(consumer), Map.of(77L, 3)));
        assertThat(ConsumersNote.decode(note).encode(3))
                .isEqualTo(new ByteWriter().put(consumer).put(generation).toArray());
    }
}
