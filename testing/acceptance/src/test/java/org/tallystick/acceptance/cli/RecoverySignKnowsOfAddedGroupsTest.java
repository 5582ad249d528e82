package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A group has been added since the founding, and the authority that signs for group 0 does not pass its charter. */
@Timeout(900)
class RecoverySignKnowsOfAddedGroupsTest {
    @Test
    void itStillAsksForThatGroupsCopiesOfTheGovernanceLog(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.signACharter();
            exchange.tally("group add charters/group-1.json").succeeded();
            // A later decision is voted on only by nodes that have certified this one, and stored it.
            exchange.tally("topic create releases --partitions 1").succeeded();
            exchange.nodes.killAll();
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                exchange.tally("recover report " + exchange.files.configFile(member) + " recovery --number 1")
                        .succeeded();
            }

            exchange.as(0, "recover sign recovery").failedSaying("decisions that other groups have acted on");
        }
    }
}
