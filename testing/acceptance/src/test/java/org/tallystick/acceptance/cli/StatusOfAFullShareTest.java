package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The group is well, but it refuses one member's messages. */
@Timeout(600)
class StatusOfAFullShareTest {
    @Test
    void statusFailsForThatMemberAloneUntilItHasRoomAgain(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.as(1, "credential issue other --out other.profile").succeeded();
            exchange.tally("topic create debug").succeeded();
            setShares(exchange, 1, "1MiB");
            exchange.start("publish debug")
                    .type(("x".repeat(600_000) + "\n").repeat(2))
                    .finish()
                    .succeeded();
            awaitShare(exchange, true);

            exchange.tally("status").failedSaying("SHARE FULL. customs has used up its share");
            assertThat(exchange.tally("status --profile other.profile")
                            .succeeded()
                            .err())
                    .contains("SHARE FULL. customs");

            setShares(exchange, 2, "8MiB");
            awaitShare(exchange, false);
            assertThat(exchange.tally("status").succeeded().err()).doesNotContain("SHARE FULL");
        }
    }

    @Test
    void aShareOfNothingIsFull(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            setShares(exchange, 1, "0B");
            awaitShare(exchange, true);

            exchange.tally("status").failedSaying("SHARE FULL. customs has used up its share");
        }
    }

    private static void setShares(SmallExchange exchange, int proposal, String size) {
        exchange.as(0, "propose limit retained-bytes " + size).succeeded();
        exchange.as(1, "proposal approve " + proposal).succeeded();
        exchange.as(2, "proposal approve " + proposal).succeeded();
    }

    /** The nodes' counters are up to a second old. */
    private static void awaitShare(SmallExchange exchange, boolean isFull) {
        for (int node = 0; node < SmallExchange.MEMBERS; node++) {
            exchange.nodes.await(node, "aware of the share", status -> {
                long usedBytes = status.counters().getOrDefault("shares.disk.used-bytes.0", 0L);
                return isFull
                        == (usedBytes >= status.counters().getOrDefault("shares.disk.limit-bytes.0", Long.MAX_VALUE));
            });
        }
    }
}
