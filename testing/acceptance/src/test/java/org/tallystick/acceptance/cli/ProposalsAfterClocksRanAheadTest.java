package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** CHK-5. All nodes' clocks were a month ahead for one decision, and are right again. The governance log keeps that time. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class ProposalsAfterClocksRanAheadTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration LONGER_THAN_A_SAMPLE = Duration.ofSeconds(7);

    private final List<TallyProcess> nodes = new ArrayList<>();
    private Path folder;
    private ExchangeFolder files;

    @BeforeAll
    @Timeout(600)
    void dateTheLogAhead(@TempDir Path temporary) throws IOException {
        folder = temporary;
        files = Founding.onLoopback(folder.resolve("exchange"), 4);
        var clock = new WrongClock(folder, Duration.ZERO);
        var environment = new HashMap<>(clock.environment());
        environment.put("TALLY_JAVA_OPTS", "-Xms128m -Xmn64m -Xmx768m -XX:TieredStopAtLevel=1");
        for (int member = 0; member < 4; member++) {
            nodes.add(TallyProcess.launcher(folder, environment, "node " + files.configFile(member)));
        }
        nodes.forEach(node -> node.awaitOutput("This node is current"));
        tally("topic create orders");
        tally("propose delete-topic orders --authority " + files.authorityFile(1));

        clock.setError(Duration.ofDays(30));
        tally("topic create later");
        clock.setError(Duration.ZERO);
    }

    @AfterAll
    void stop() {
        nodes.forEach(TallyProcess::close);
    }

    @Test
    void aCommandsProposalPasses() {
        assertThat(tally("credential revoke stolen --authority " + files.authorityFile(0)))
                .contains("enacted");
    }

    @Test
    void aProgramsProposalPasses() {
        var revoke = new Revoke(files.roster().memberName(0), "lost", null);
        try (var client =
                TallyClient.connect(files.profileFile(), ClientOptions.DEFAULT.withRequestTimeout(PATIENCE))) {
            Decision decision = client.governance()
                    .propose(files.authority(0), "leaked", revoke)
                    .join();

            assertThat(decision.state()).isEqualTo(Decision.State.ENACTED);
        }
    }

    @Test
    void anEarlierOneThatCanNoLongerPassIsNotShownAsOpen() {
        assertThat(tally("proposal list --open")).doesNotContain("delete topic orders");
        assertThat(tally("proposal show 1")).containsIgnoringCase("expired");
    }

    /** CLIENT-1801. A node that shows the new proposal has the month's leap too. */
    @Test
    void norDoANodesConsoleAndGaugeShowItSo() throws IOException, InterruptedException {
        tally("propose delete-topic later --reason newest --authority " + files.authorityFile(1));
        while (!page("/console/governance").contains("newest") || awaitingVote() == 0) {
            Thread.sleep(250);
        }
        Thread.sleep(LONGER_THAN_A_SAMPLE);

        assertThat(page("/console/governance")).containsOnlyOnce("\"OPEN\"").contains("\"EXPIRED\"");
        assertThat(awaitingVote()).isLessThan(2);
    }

    private double awaitingVote() throws IOException {
        return page("/metrics")
                .lines()
                .filter(line -> line.startsWith("tallystick_proposals_awaiting_vote"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    private String page(String path) throws IOException {
        URI address =
                URI.create("http://" + NodeConfig.read(files.configFile(0)).httpListen() + path);
        try (InputStream in = address.toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private String tally(String arguments) {
        String options = " --profile " + files.profileFile() + " --timeout " + PATIENCE.toSeconds();
        return TallyProcess.tally(folder, Map.of(), arguments + options)
                .finish()
                .succeeded()
                .out();
    }
}
