package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class AuditOfAllGroupsTest {
    @Test
    void aGroupThatIsDownIsAProblemThoughItHostsNoTopic(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.signACharter();
            exchange.tally("audit").succeeded();
            exchange.addTheGroupWithoutItsNodes();

            TallyProcess.Result audit = exchange.tally("audit");

            assertThat(audit.exitCode()).isOne();
            assertThat(audit.out()).contains("NOT SOUND", "in group 1 could not be audited");
        }
    }
}
