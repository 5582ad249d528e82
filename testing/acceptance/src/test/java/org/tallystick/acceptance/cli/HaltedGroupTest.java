package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.acceptance.web.Chromium;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalNode;

/** Every node is up and current, and yet nothing can be published. Each tool must say so, whatever two liars say. */
@Tag("split")
class HaltedGroupTest {
    private static final List<String> NODE_OPTIONS =
            List.of("-Xms256m", "-Xmn128m", "-Xmx768m", "-XX:TieredStopAtLevel=1");
    private static final List<Integer> ALL = IntStream.range(0, 7).boxed().toList();
    private static final List<Integer> LIARS = List.of(2, 3);
    private static final String DOCTOR = "doctor exchange/customs/node.json";
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @TempDir
    Path folder;

    @Test
    void threeRestoredBackupsShowInEveryToolBeforeAnybodyPublishes() throws Exception {
        try (var exchange = start(7, 1);
                var prometheus = new Prometheus(folder, List.of(httpPortOfCustoms(exchange)))) {
            Address node = httpPortOfCustoms(exchange);
            restoreBackups(exchange, List.of(4, 5, 6));
            ActiveFault lie = exchange.begin(Fault.FEIGN_HEALTH, LIARS, 0);

            tally("status").failedSaying("HALTED. 4 of 7 members can vote", "tally recover", "docs/guides/recovery.md");
            assertThat(lie.fired()).isPositive();
            everyOtherToolSays("Only 4 of 7 members can vote", node, prometheus);
            assertThat(Chromium.awaitText(node, "overview", "[data-member=insurer]", "does not vote"))
                    .contains("4 of 7", "tally recover");
            publish().failedSaying("not acknowledged");
        }
    }

    /** No peer remembers more than another, so each node must see it for itself. */
    @Test
    void aGroupWhoseFoldersWereAllRestoredHaltsUntilItIsRecoveredAndARestartHaltsNothing() throws Exception {
        try (var exchange = start(4, 1)) {
            ExchangeFolder files = exchange.folder();
            List<Integer> all = List.of(0, 1, 2, 3);
            restoreBackups(exchange, all);

            publish().failedSaying("not acknowledged");
            tally("status").failedSaying("HALTED. 0 of 4 members can vote", "tally recover");
            assertThat(exchange.local().node(0).log()).contains("older than its last vote", ".count shows");

            exchange.local().killAll();
            all.forEach(node -> tally("recover report " + files.configFile(node) + " recovery --number 1")
                    .succeeded());
            all.forEach(node -> tally("recover sign recovery --roster exchange/roster.json --authority "
                            + files.configFile(node).resolveSibling("authority.key"))
                    .succeeded());
            all.forEach(node -> tally("recover enact " + files.configFile(node) + " recovery")
                    .succeeded());
            exchange.local().startAll();
            start("publish releases").type("after the recovery\n").finish().succeeded();

            exchange.local().killAll();
            exchange.local().startAll();
            start("publish releases").type("after the restart\n").finish().succeeded();
        }
    }

    @Test
    void aGroupThatHasLostEveryDiskAndMarkIsNotFoundedAgain() throws Exception {
        try (var exchange = start(4, 1)) {
            start("publish releases").type("release\n").finish().succeeded();

            exchange.local().nodes().forEach(LocalNode::wipe);
            exchange.local().startAll();

            tally("status").failedSaying("HALTED. 0 of 4 members can vote", "tally recover");
        }
    }

    @Test
    void twoLiarsNeitherFeignAHaltNorHideOneInWhichProposalsAreLost() throws Exception {
        try (var exchange = start(7, 1);
                var prometheus = new Prometheus(folder, List.of(httpPortOfCustoms(exchange)))) {
            Address node = httpPortOfCustoms(exchange);
            try (ActiveFault lie = exchange.begin(Fault.FEIGN_TROUBLE, LIARS, 0)) {
                Result status = tally("status").succeeded();
                assertThat(status.out() + status.err()).doesNotContain("MISBEHAVED", "shunned", "HALTED", "recover");
                assertThat(tally(DOCTOR).out()).containsPattern("ok +group +5 of 7 members can vote");
                assertThat(lie.fired()).isPositive();
            }
            await("it is ready", () -> Prometheus.get(node, "/ready").statusCode() == 200);
            assertThat(prometheus.query("ALERTS{alertname='TallystickGroupHalted'}"))
                    .isEmpty();

            exchange.begin(Fault.FEIGN_HEALTH, LIARS, 0);
            exchange.begin(Fault.DRAG, ALL, Duration.ofHours(1).toMillis());
            try (TallyProcess publisher = start("publish releases --timeout 15").type("release\n")) {
                exchange.local().await(0, "kept waiting", status -> status.longestWaitMillis() > 2000);
                tally("status").failedSaying("HALTED. 7 of 7 members can vote", "a publish has waited");
                publisher.finish().failedSaying("not acknowledged");
            }

            tally("status").failedSaying("HALTED. 7 of 7 members can vote", "a publish has waited");
            everyOtherToolSays("A publish has waited", node, prometheus);
        }
    }

    @Test
    void twoLiarsThatAreSilentAmongTheirPeersCannotHideThatALostDiskHasHaltedTheGroup() throws Exception {
        try (var exchange = start(7, 1)) {
            start("publish releases").type("release\n").finish().succeeded();
            exchange.begin(Fault.FEIGN_HEALTH, LIARS, 0);
            exchange.begin(Fault.ISOLATE, LIARS, 0);
            exchange.begin(Fault.WIPE, 6).end();
            exchange.local().awaitCurrent(6);

            tally("status").failedSaying("HALTED. 6 of 7", "tally recover");
            publish().failedSaying("not acknowledged");
        }
    }

    @Test
    void twoLiarsThatWillNotVoteCannotHideThatAnIdleGroupWithAMemberOutIsHalted() throws Exception {
        try (var exchange = start(7, 1)) {
            exchange.local().node(6).kill();
            tally("status").succeeded();

            exchange.begin(Fault.FEIGN_HEALTH, LIARS, 0);
            try (ActiveFault lie = exchange.begin(Fault.WITHHOLD_VOTES, LIARS, 0)) {
                tally("status --timeout 8").failedSaying("6 of 7 members can vote", "not acknowledged");
                publish().failedSaying("not acknowledged");
                assertThat(lie.fired()).isPositive();
            }
        }
    }

    @Test
    void statusPublishesOnlyWhileAMemberIsOutAndUsesUpNoBudget() throws Exception {
        try (var exchange = start(4, 2)) {
            ExchangeFolder files = exchange.folder();
            tally("status").succeeded();
            assertThat(tally("topic list").succeeded().out()).doesNotContain("status");

            exchange.local().node(files.nodeNumber(3, 1)).kill();
            assertThat(tally("status").succeeded().err()).contains("Group 1: 3 of 4", "was acknowledged");
            long governanceHeight = exchange.local().awaitCurrent(0).governanceHeight();
            List<TallyProcess> together =
                    IntStream.range(0, 4).mapToObj(_ -> start("status")).toList();
            together.forEach(status -> status.finish().succeeded());
            for (int run = 0; run < 3; run++) {
                tally("status").succeeded();
            }

            assertThat(exchange.local().awaitCurrent(0).governanceHeight()).isEqualTo(governanceHeight);
            assertThat(tally("topic list").succeeded().out()).containsOnlyOnce(".status-2");
            assertThat(tally("subscribe customs.status-2 --from-beginning --max 4 --json")
                            .succeeded()
                            .out())
                    .as("later runs go on under an earlier one's publisher ID")
                    .containsPattern("\"sequence\":[1-9]");
        }
    }

    @Test
    void oneHaltedGroupOfTwoFailsTheStatus() throws Exception {
        try (var exchange = start(4, 2)) {
            ExchangeFolder files = exchange.folder();
            restoreBackups(exchange, List.of(files.nodeNumber(2, 1), files.nodeNumber(3, 1)));

            tally("status").failedSaying("Group 0: 4 of 4 members can vote", "Group 1: HALTED. 2 of 4");
        }
        try (TallyProcess dev = start("dev --dir exchange").awaitOutput("ready:")) {
            assertThat(dev.stop().err()).contains("does not vote yet. `tally status` says");
        }
    }

    private void everyOtherToolSays(String why, Address node, Prometheus prometheus) throws Exception {
        await("it is not ready", () -> Prometheus.get(node, "/ready").body().contains(why));
        assertThat(Prometheus.get(node, "/ready").statusCode()).isEqualTo(503);
        assertThat(Prometheus.get(node, "/health").statusCode())
                .as("an orchestrator must neither restart the node nor cut it off")
                .isEqualTo(200);
        assertThat(tally(DOCTOR).failedSaying(why).out())
                .containsPattern("PROBLEM +node ")
                .containsPattern("PROBLEM +group +HALTED");
        assertThat(Chromium.awaitText(node, "overview", ".notice.bad", "This group is halted. " + why))
                .doesNotContain("healthy");
        await(
                "the alert is raised",
                () -> !prometheus
                        .query("ALERTS{alertname='TallystickGroupHalted', member='customs'}")
                        .isEmpty());
    }

    private FaultyExchange start(int members, int groups) throws Exception {
        Path path =
                Founding.onLoopback(folder.resolve("exchange"), members, groups).path();
        var exchange = FaultyExchange.start(ExchangePlan.of(path, members).withJvmOptions(NODE_OPTIONS));
        tally("topic create releases --partitions 7 --spread " + groups).succeeded();
        return exchange;
    }

    /** The backups lack votes that were cast afterwards. */
    private void restoreBackups(FaultyExchange exchange, List<Integer> nodes) throws Exception {
        for (int node : nodes) {
            exchange.local().node(node).stop();
            var copy = List.of("cp", "-R", exchange.dataFolder(node).toString(), "backup-" + node);
            TallyProcess.start(folder, Map.of(), copy).finish().succeeded();
        }
        exchange.local().startAll();
        List<Long> before = nodes.stream()
                .map(node -> exchange.local().awaitCurrent(node).certifiedBatches())
                .toList();
        for (int partition = 0; partition < 2; partition++) {
            start("publish releases --partition " + partition)
                    .type("release\n")
                    .finish()
                    .succeeded();
        }
        tally("status").succeeded();
        for (int node : nodes) {
            exchange.local().await(node, "up to date", now -> now.certifiedBatches() > before.get(nodes.indexOf(node)));
        }
        nodes.forEach(node -> exchange.local().node(node).kill());
        for (int node : nodes) {
            Files.move(exchange.dataFolder(node), folder.resolve("lost-" + node));
            Files.move(folder.resolve("backup-" + node), exchange.dataFolder(node));
        }
        exchange.local().startAll();
    }

    private static Address httpPortOfCustoms(FaultyExchange exchange) {
        return Objects.requireNonNull(
                NodeConfig.read(exchange.folder().configFile(0)).httpListen());
    }

    private Result publish() {
        return start("publish releases --timeout 8").type("release\n").finish();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }

    private static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadline)
                    .as("waiting until %s", what)
                    .isNegative();
            Thread.sleep(100);
        }
    }
}
