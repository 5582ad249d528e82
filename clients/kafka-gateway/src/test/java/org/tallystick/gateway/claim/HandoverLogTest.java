package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.wire.ServedElsewhereException;

class HandoverLogTest {
    /** Its batch would otherwise stay charged to its user for good. */
    @Test
    void anEntryThatComesAfterTheClaimIsLostFails() {
        var log = new HandoverLog(_ -> new CompletableFuture<>(), () -> {});
        log.fail(new ServedElsewhereException("replaced"));

        assertThat(log.append(new byte[1], Long.MAX_VALUE)).isCompletedExceptionally();
    }
}
