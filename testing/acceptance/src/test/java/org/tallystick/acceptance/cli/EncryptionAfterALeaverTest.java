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
            exchange.as(3, "credential issue desk --out leaver.profile").succeeded();
            String legacy = leaver + ".legacy";
            exchange.tally("topic create " + legacy + " --encrypted --profile leaver.profile --readers " + owner + ","
                            + leaver)
                    .succeeded();
            exchange.start("publish " + legacy + " --profile leaver.profile")
                    .type("will\n")
                    .finish()
                    .succeeded();
            exchange.makeNodeKeys("rail-0");
            exchange.tally("keys authority --out rail.key").succeeded();
            exchange.tally("roster member railway rail-0.pub --authority rail.key --out rail.member")
                    .succeeded();
            exchange.as(3, "credential revoke teller").succeeded();
            exchange.as(0, "propose member " + leaver + " rail.member").succeeded();
            exchange.as(1, "proposal approve 2").succeeded();
            exchange.as(2, "proposal approve 2").succeeded();
            exchange.tally("roster enact 2").failedSaying("would stop: shared.", "--pause-topics");
            exchange.tally("roster enact 2 --pause-topics").succeeded();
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

            // Its own topic passes to a member that was no reader, and is none afterwards.
            String heir = exchange.files.roster().memberName(1);
            exchange.as(1, "propose owner shared " + heir).failedSaying("only a former member's topic");
            String number = exchange.as(1, "propose owner " + legacy + " " + heir)
                    .succeeded()
                    .out()
                    .split(" ", 3)[1];
            exchange.as(0, "proposal approve " + number).succeeded();
            exchange.as(2, "proposal approve " + number).succeeded();
            assertThat(exchange.tally("topic describe " + legacy).succeeded().out())
                    .contains("belongs to " + heir);
            exchange.as(1, "topic readers " + legacy + " " + heir).failedSaying("only " + leaver);
            exchange.as(1, "credential issue desk --out heir.profile").succeeded();
            exchange.tally("subscribe " + legacy + " --from-beginning --max 1 --profile heir.profile")
                    .failedSaying("may not read");
            assertThat(exchange.tally("subscribe " + legacy + " --from-beginning --max 1")
                            .succeeded()
                            .out())
                    .contains("will");
        }
    }
}
