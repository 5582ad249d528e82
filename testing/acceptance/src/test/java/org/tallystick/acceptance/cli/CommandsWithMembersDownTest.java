package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.wire.Standing;

/** While members are down, a command's verdict and exit code claim what it knows, and no more or less. */
@Timeout(900)
class CommandsWithMembersDownTest {
    @Test
    void anExportWithoutAQuorumDeniesNoAcknowledgedMessage(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create releases").succeeded();
            exchange.start("publish releases").type("first\n").finish().succeeded();
            exchange.tally("subscribe releases --from-beginning --max 1 --only-member shipping-line")
                    .succeeded();
            // A reader may be served a batch before the next flush has its certificate, so this stop is a clean one.
            exchange.nodes.node(3).stop();
            exchange.start("publish releases").type("second\n").finish().succeeded();
            exchange.tally("export releases --from 1 --out control.export").succeeded();
            exchange.nodes.killAll();
            exchange.nodes.node(3).start();
            exchange.nodes.await(3, "cut off", status -> status.standing() == Standing.CUT_OFF);

            exchange.tally("export releases --out all.export").failedSaying("No quorum confirmed");
            for (String offsets : new String[] {"--from 1 --out second.export", "--to 1 --out both.export"}) {
                assertThat(exchange.tally("export releases " + offsets)
                                .failedSaying("No quorum confirmed")
                                .err())
                        .doesNotContain("has not reached");
            }
        }
    }

    @Test
    void statusSucceedsThoughTheTopicOfItsTestMessageHasBeenDeleted(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.nodes.node(3).kill();
            assertThat(exchange.tally("status").succeeded().err()).contains("in customs.status-1.");
            exchange.as(0, "propose delete-topic customs.status-1").succeeded();
            exchange.as(1, "proposal approve 1").succeeded();
            exchange.as(2, "proposal approve 1").succeeded();

            for (int run = 0; run < 2; run++) {
                assertThat(exchange.tally("status").succeeded().err()).contains("in customs.status-1-2.");
            }
        }
    }
}
