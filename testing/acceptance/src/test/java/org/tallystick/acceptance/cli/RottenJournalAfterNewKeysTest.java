package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Only an old folder has the batch that has rotted in the last journal, and only retired keys have certified it there. */
@Timeout(600)
class RottenJournalAfterNewKeysTest {
    private static final int SURVIVOR = 3;

    @Test
    void theJournalsOwnHashesVouchForIt(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            exchange.tally("topic create rotten --partitions 1").succeeded();
            log(exchange, "rotten message", 1, 0);
            exchange.nodes.node(0).stop();
            Path data = exchange.files.dataFolder(0);
            Path old = Files.move(data, folder.resolve("old"));
            exchange.nodes.node(0).start();
            exchange.nodes.awaitCurrent(0);
            for (int member : List.of(0, 1, 2)) {
                exchange.rotateNodeKeys(member, "next-" + member);
            }
            log(exchange, "last message", 2, SURVIVOR);
            exchange.nodes.killAll();
            RecoveryFromARottenDiskTest.rot(exchange.files.dataFolder(SURVIVOR), "journal-", "rotten message");
            for (int member : List.of(0, 1, 2)) {
                exchange.nodes.node(member).wipe();
                Files.write(exchange.files.rosterFile(), Files.readAllBytes(folder.resolve("latest.json")));
                onNode(exchange, "report --number 1", member).succeeded();
            }
            onNode(exchange, "report --number 1", SURVIVOR).failedSaying("journal was damaged");

            Files.move(data, folder.resolve("empty"));
            Files.move(old, data);
            List.of(0, 1, 2)
                    .forEach(member -> onNode(exchange, "supply", member).succeeded());
            onNode(exchange, "supply", SURVIVOR).succeeded();

            assertThat(exchange.as(1, "recover sign recovery").succeeded().out())
                    .doesNotContain("LOSS");
        }
    }

    private static void log(SmallExchange exchange, String text, int count, int holder) {
        exchange.start("publish rotten --timeout 120")
                .type(text + "\n")
                .finish()
                .succeeded();
        exchange.tally("subscribe rotten --from-beginning --max " + count + " --only-member "
                        + exchange.files.roster().memberName(holder))
                .succeeded();
    }

    private static TallyProcess.Result onNode(SmallExchange exchange, String step, int member) {
        return exchange.tally("recover " + step + " " + exchange.files.configFile(member) + " recovery");
    }
}
