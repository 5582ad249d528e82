package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class KeyQueueTest {
    private final Queue<Runnable> worker = new ArrayDeque<>();
    private final KeyQueue queue = new KeyQueue(worker::add);
    private final List<Integer> served = new ArrayList<>();

    @Test
    void aMemberThatFloodsItIsRefusedAndDelaysAnotherByOneRequest() {
        for (int i = 0; i < KeyQueue.MAX_WAITING_PER_MEMBER; i++) {
            assertThat(offer(1)).isTrue();
        }
        assertThat(offer(1)).isFalse();
        assertThat(offer(2)).isTrue();

        while (!worker.isEmpty()) {
            worker.remove().run();
        }

        assertThat(served).startsWith(1, 2, 1).hasSize(KeyQueue.MAX_WAITING_PER_MEMBER + 1);
        assertThat(offer(1)).isTrue();
        assertThat(worker).hasSize(1);
    }

    private boolean offer(int member) {
        return queue.offer(member, () -> served.add(member));
    }
}
