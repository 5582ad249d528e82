package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.node.local.LocalNode;

/** The members vote in a level that these nodes lack. `tally` would refuse to sign that, so the votes go through the library. */
class UnknownLevelTest {
    @Test
    void aNodeStopsWithAnExitCodeThatAsksForNoRestartAndSaysWhy(@TempDir Path folder) throws Exception {
        try (var sample = new OldSample(1, "clean", folder)) {
            sample.exchange.startAll();
            sample.awaitLevel(FormatLevel.LOWEST_RUN);
            List<LocalNode> nodes = sample.exchange.nodes();
            List<Process> processes =
                    nodes.stream().map(node -> node.process().orElseThrow()).toList();
            ExchangeFolder files = sample.exchange.folder();
            Digest exchange = files.roster().exchange();
            try (var client = TallyClient.connect(files.profileFile(), ClientOptions.DEFAULT)) {
                for (int level = FormatLevel.LOWEST_RUN + 1; level <= FormatLevel.LATEST + 1; level++) {
                    var motion = new Motion(0, level, Retention.UNLIMITED, "", List.of(new SetLevel(level, true)));
                    client.governance()
                            .submit(OpenMotion.sign(exchange, files.authority(0), motion))
                            .join();
                    client.governance()
                            .submit(MotionVote.sign(exchange, files.authority(1), motion.digest(), 1, true))
                            .join();
                    var last = client.governance()
                            .submit(MotionVote.sign(exchange, files.authority(2), motion.digest(), 2, true));
                    if (level <= FormatLevel.LATEST) {
                        last.join();
                    }
                    if (level == FormatLevel.LATEST) {
                        sample.tally("propose level 6 --authority customs/authority.key --roster roster.json")
                                .failedSaying("knows format levels up to 5");
                    }
                }

                // A node that stops may take the certificate with it. The rest make another while they are a quorum.
                var tooFewAreLeft = new CountDownLatch(2);
                processes.forEach(process -> process.onExit().thenRun(tooFewAreLeft::countDown));
                assertThat(tooFewAreLeft.await(2, TimeUnit.MINUTES)).isTrue();
            }
            for (LocalNode node : nodes) {
                if (!isStillAtTheLatestLevel(sample.exchange, nodes.indexOf(node))) {
                    Process ended = processes.get(nodes.indexOf(node)).onExit().get(2, TimeUnit.MINUTES);
                    assertThat(ended.exitValue()).isEqualTo(NodeMain.EXIT_MISCONFIGURED);
                    assertThat(node.log()).contains("the members voted in format level 6");
                }
                assertThat(node.log()).doesNotContain("\tat ");
            }
        }
    }

    private static boolean isStillAtTheLatestLevel(LocalExchange exchange, int node) {
        try {
            return exchange.await(node, "heard", _ -> true).counters().getOrDefault("format.level", 0L)
                    == FormatLevel.LATEST;
        } catch (IllegalStateException hasEnded) {
            return false;
        }
    }
}
