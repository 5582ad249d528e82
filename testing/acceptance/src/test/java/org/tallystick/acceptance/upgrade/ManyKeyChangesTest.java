package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.NodeEntry;

/** An upgraded exchange of two groups changes several keys at once, and changes its roster often. */
class ManyKeyChangesTest {
    private static final List<String> NODES = List.of("shipping-line", "shipping-line-g1");

    @Test
    void oneChangeRotatesAllOfAMembersNodesAndASmallReceiptLeavesItOut(@TempDir Path folder) throws Exception {
        try (var sample = new OldSample(1, "two-groups", folder)) {
            Files.copy(sample.folder.resolve("roster.json"), sample.folder.resolve("founding.json"));
            sample.exchange
                    .folder()
                    .issue(3, "ships")
                    .write(sample.folder.resolve("ships.profile"), sample.folder.resolve("founding.json"));
            prepareNextKeys(sample);
            sample.exchange.startAll();
            String both =
                    "propose node shipping-line-g1/next.pub shipping-line/next.pub --member shipping-line --group ";
            sample.tally(both + "1" + as("customs")).failedSaying("a different group for each file");

            change(sample, 1, both + "1,0");

            for (int group = 0; group < NODES.size(); group++) {
                assertThat(RosterFile.read(sample.folder.resolve("roster.json")).keyEpoch(group, 3))
                        .isEqualTo(1);
                sample.exchange.awaitCurrent(sample.exchange.folder().nodeNumber(3, group));
            }
            for (int epoch = 2; epoch <= 9; epoch++) {
                change(sample, epoch, both + "1,0");
            }
            String fetch = "receipt customs.releases --offset 9 --profile ships.profile --out ";
            sample.tally(fetch + "small --small").succeeded();
            sample.tally(fetch + "whole").succeeded();
            sample.tally("verify small whole --roster roster.json").succeeded();
            SecondVerifier.check(sample.folder, "roster.json", List.of("small", "whole"))
                    .succeeded();
            sample.tally("verify whole --roster founding.json").succeeded();
            assertThat(sample.tally("verify small --roster founding.json")
                            .failedSaying("roster of epoch 9 or later")
                            .err())
                    .doesNotContain("altered");
            SecondVerifier.check(sample.folder, "founding.json", List.of("small"))
                    .failedSaying("roster of epoch 9 or later");
        }
    }

    private static void prepareNextKeys(OldSample sample) throws IOException {
        for (int group = 0; group < NODES.size(); group++) {
            NodeEntry node = sample.exchange.roster().group(group).node(3);
            sample.tally("keys node --out " + NODES.get(group) + "/next.key --peer-address " + node.peerAddress()
                            + " --client-address " + node.clientAddress())
                    .succeeded();
            Path config = sample.exchange.folder().configFile(3, group);
            Files.writeString(
                    config, Files.readString(config).replace("\"keys\"", "\"nextKeys\": \"next.key\", \"keys\""));
        }
    }

    private static void change(OldSample sample, int number, String proposal) {
        sample.tally(proposal + as("customs")).succeeded();
        sample.tally("proposal approve " + number + as("north-port")).succeeded();
        sample.tally("proposal approve " + number + as("south-port")).succeeded();
        sample.tally("roster enact " + number).succeeded();
        sample.tally("roster status --wait 120").succeeded();
        sample.tally("roster update roster.json").succeeded();
    }

    private static String as(String member) {
        return " --authority " + member + "/authority.key --roster roster.json";
    }
}
