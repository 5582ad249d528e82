package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class PublishAtItsRateTest {
    @Test
    void anInputThatTakesLongerThanTheTimeoutIsPublishedWhole(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.as(0, "credential issue loader").succeeded();
            exchange.as(0, "propose app-rate loader 200KiB").succeeded();
            exchange.tally("topic create bulk --partitions 8").succeeded();

            exchange.start("publish bulk --timeout 15 --profile loader.profile")
                    .type(("x".repeat(1_000) + "\n").repeat(6_000))
                    .finish()
                    .succeeded();
        }
    }
}
