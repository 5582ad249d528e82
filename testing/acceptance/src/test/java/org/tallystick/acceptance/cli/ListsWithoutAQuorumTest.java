package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ListsWithoutAQuorumTest {
    @Test
    void theyShowWhatTheyCanAndThenFail(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.nodes.node(2).kill();
            exchange.nodes.node(3).kill();

            for (String command : List.of("topic list", "limit list", "proposal verify --out history")) {
                TallyProcess.Result result = exchange.tally(command);
                result.failedSaying("Too few members answered to be sure");
                assertThat(result.out()).isNotBlank();
            }
            assertThat(folder.resolve("history")).doesNotExist();
            exchange.tally("proposal show 1").failedSaying("no proposal 1", "Too few members answered to be sure");
        }
    }
}
