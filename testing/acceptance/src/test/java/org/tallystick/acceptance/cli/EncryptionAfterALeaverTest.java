package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class EncryptionAfterALeaverTest {
    @Test
    void nothingIsSealedUnderAKeyThatAFormerMemberHas(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            String owner = exchange.files.roster().memberName(0);
            String leaver = exchange.files.roster().memberName(3);
            exchange.as(0, "keys announce").succeeded();
            exchange.as(3, "keys announce").succeeded();
            exchange.tally("topic create shared --encrypted --readers " + owner + "," + leaver)
                    .succeeded();
            exchange.tally("topic create private --encrypted").succeeded();
            exchange.makeNodeKeys("rail-0");
            exchange.tally("keys authority --out rail.key").succeeded();
            exchange.tally("roster member railway rail-0.pub --authority rail.key --out rail.member")
                    .succeeded();
            exchange.as(3, "credential revoke teller").succeeded();
            exchange.as(0, "propose member " + leaver + " rail.member").succeeded();
            exchange.as(1, "proposal approve 2").succeeded();
            exchange.as(2, "proposal approve 2").succeeded();
            exchange.tally("roster enact 2").succeeded();
            exchange.tally("roster update latest.json").succeeded();

            String asNewcomer = " --authority rail.key --roster latest.json";
            exchange.tally("credential issue teller" + asNewcomer).succeeded();
            assertThat(exchange.tally("credential list" + asNewcomer)
                            .succeeded()
                            .out())
                    .containsPattern("teller +revoked");
            assertThat(exchange.as(0, "credential revoke clerk").succeeded().err())
                    .doesNotContain("does not take back");
            exchange.start("publish private").type("secret\n").finish().succeeded();
            exchange.start("publish shared --timeout 15")
                    .type("secret\n")
                    .finish()
                    .failedSaying("has left the exchange with " + leaver);

            exchange.as(0, "topic readers shared " + owner).succeeded();
            exchange.start("publish shared").type("secret\n").finish().succeeded();
        }
    }
}
