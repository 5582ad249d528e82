package org.tallystick.node.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.log.Limits;

class HeapWarmerTest {
    private static final long HEAP_BYTES = 1344L * Limits.MIB;

    private final HeapWarmer warmer = new HeapWarmer();

    @Test
    void aQuietNodeIsLeftSmallEvenAfterABurst() {
        assertThat(timesDue(HEAP_BYTES, 90, 91, 92, 150, 151, 20, 21, 22, 23, 24))
                .isZero();
    }

    @Test
    void aBusyNodesHeapIsWarmedOnceAndAgainWhenItHasGrown() {
        assertThat(timesDue(HEAP_BYTES, 100, 300, 500, 50, 250, 450, 650)).isOne();
        assertThat(timesDue(2 * HEAP_BYTES, 850, 100, 300)).isOne();
    }

    @Test
    void onlyAMappingThatLooksLikeTheHeapIsTouched() {
        String heap = "680000000-6d4000000 rw-p 00000000 00:00 0 ";
        String reserved = "6d4000000-7ffc00000 ---p 00000000 00:00 0 ";
        String file = "7f0000000000-7f0060000000 rw-p 00000000 fe:00 77     /data/large";
        String arena = "7f1000000000-7f1004000000 rw-p 00000000 00:00 0 ";

        assertThat(HeapWarmer.findHeap(List.of(heap, reserved, file, arena), HEAP_BYTES))
                .contains(new HeapWarmer.Mapping(0x680000000L, 0x6d4000000L));
        assertThat(HeapWarmer.findHeap(List.of(reserved, file, arena), HEAP_BYTES))
                .isEmpty();
    }

    private long timesDue(long heapBytes, long... usedMib) {
        return LongStream.of(usedMib)
                .filter(used -> warmer.isDue(heapBytes, used * Limits.MIB))
                .count();
    }
}
