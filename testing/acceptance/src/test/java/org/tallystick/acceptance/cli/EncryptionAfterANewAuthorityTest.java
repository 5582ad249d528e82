package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.config.RosterFile;

/** "When an authority key changes" in docs/guides/encryption.md, for a reader of member 0's topic. */
@Timeout(300)
class EncryptionAfterANewAuthorityTest {
    @Test
    void noKeyIsWrappedForTheReaderUntilItsNewOneIsPinnedOrEndorsed(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            List<String> names = exchange.files.roster().memberNames();
            String readers = names.get(0) + "," + names.get(1);
            String restate = "topic readers payments " + readers;
            exchange.as(0, "keys announce").succeeded();
            exchange.as(1, "keys announce").succeeded();
            exchange.tally("topic create payments --encrypted --readers " + readers)
                    .succeeded();
            exchange.start("publish payments").type("before\n").finish().succeeded();

            exchange.rotateAuthorityKey(1);
            exchange.as(0, restate).failedSaying("no encryption key for its present authority key");
            exchange.as(1, "keys announce").failedSaying("--earlier-authority", "--trust-authority");

            String pin = " --trust-authority " + names.get(1) + "="
                    + RosterFile.readSigned(folder.resolve("latest.json"))
                            .members()
                            .get(1)
                            .authority();
            exchange.as(1, "keys announce" + pin).succeeded();
            exchange.as(0, restate).failedSaying("a quorum could have made it");
            exchange.as(0, restate + pin).succeeded();

            exchange.as(1, "keys announce --earlier-authority " + exchange.files.authorityFile(1))
                    .succeeded();
            exchange.as(0, restate).succeeded();
            exchange.start("publish payments").type("after\n").finish().succeeded();
            exchange.as(1, "credential issue renewed").succeeded();

            assertThat(exchange.tally("subscribe payments --from-beginning --max 2 --profile renewed.profile")
                            .succeeded()
                            .lines())
                    .containsExactly("before", "after");
        }
    }
}
