package org.tallystick.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BatchMemoryTest {
    private final AtomicLong freeBytes = new AtomicLong(900);
    private final MemoryShare share = new MemoryShare("ana", freeBytes);
    private final BatchMemory memory = share.batches();

    @Test
    void batchesWaitInTurnAndGoBeforeRequestsThatAreYetToBeRead() {
        assertThat(memory.take(200)).isCompletedWithValue(true);
        CompletableFuture<Boolean> request = memory.reserve(150);
        CompletableFuture<Boolean> large = memory.take(200);
        CompletableFuture<Boolean> small = memory.take(1);
        assertThat(List.of(request, large, small)).noneMatch(CompletableFuture::isDone);

        memory.give(200);

        assertThat(List.of(large, small)).allMatch(CompletableFuture::resultNow);
        assertThat(request).isNotDone();
    }

    @Test
    void oneThatStopsWaitingTakesNothing() {
        var _ = memory.take(300);
        memory.take(300).complete(false);

        memory.give(300);

        assertThat(freeBytes).hasValue(900);
    }

    @Test
    void oneAtATimeGetsThroughThoughRequestsHoldTheWholeShare() {
        assertThat(share.take(450)).isTrue();

        assertThat(memory.take(100)).isCompletedWithValue(true);
        assertThat(memory.take(100)).isNotDone();
    }

    @Test
    void oneForWhichWaitingWouldNotHelpIsRefused() {
        assertThat(memory.take(301)).isCompletedWithValue(false);
        assertThat(freeBytes).hasValue(900);
    }
}
