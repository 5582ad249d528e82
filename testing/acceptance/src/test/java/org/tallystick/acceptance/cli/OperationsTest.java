package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.faults.control.Fault;
import org.tallystick.ledger.roster.Address;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalColdStores;

/** What docs/guides/operations.md says, on real nodes watched by a real Prometheus. */
class OperationsTest {
    private static final int MEMBERS = 4;
    private static final int LIAR = 3;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @TempDir
    Path folder;

    @Test
    void anOperatorSeesAnExchangeGoFromWellToLiedToToStopped() throws Exception {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS);
        // The first member, whose series are counted, has the usual settings. The others also have those of cold
        // history.
        String usual = Files.readString(files.configFile(0));
        LocalColdStores.addTo(files, Map.of());
        Files.writeString(files.configFile(0), usual);
        List<Address> ports = httpPorts(files);
        try (var prometheus = new Prometheus(folder, ports);
                var exchange = FaultyExchange.start(ExchangePlan.of(folder.resolve("exchange"), MEMBERS))) {
            await(prometheus, "count(tallystick_ready == 1) == 4");
            trafficShowsButAddsNoSeries(prometheus, ports.getFirst());
            allThatTheRulesAndTheDashboardNameExists(prometheus);
            thePageOfMetricsIsAScrape(ports.get(1));
            statusAndDoctorFindNothingWrong(prometheus);
            aLiarIsNamedAndDoesNotFloodTheLog(prometheus, exchange);
            theLossOfMembersShows(prometheus, exchange, ports.getFirst());
        }
    }

    private void trafficShowsButAddsNoSeries(Prometheus prometheus, Address node) throws Exception {
        List<String> before = series(node);
        tally("topic create releases --partitions 200").succeeded();
        start("publish releases").type("release\n".repeat(50)).finish().succeeded();

        await(prometheus, "count(tallystick_partitions == 201) == 4");
        await(prometheus, "sum(tallystick_partitions_led{member='customs'}) == 201");
        await(prometheus, "sum(tallystick_clients_slices_acknowledged_total) > 0");
        await(prometheus, "sum(tallystick_stage_seconds_bucket{stage='total',le='+Inf'}) > 0");
        await(prometheus, "count(sum by (stage) (tallystick_stage_seconds_count{stage!='deliver'}) > 0) == 10");
        await(prometheus, "count(0.0001 < histogram_quantile(0.5, tallystick_disk_sync_seconds_bucket) < 3) == 4");
        await(prometheus, "abs(tallystick_clock_seconds - time()) < 60");
        assertThat(series(node)).isEqualTo(before);
        // Each of the eleven stages has six buckets, a count, a sum and a maximum.
        assertThat(before)
                .filteredOn(name -> name.startsWith("tallystick_stage_"))
                .hasSize(11 * 9);
        assertThat(before)
                .filteredOn(name -> !name.startsWith("tallystick_stage_"))
                .hasSizeLessThan(220);
    }

    private void allThatTheRulesAndTheDashboardNameExists(Prometheus prometheus) throws Exception {
        Path dashboard = Prometheus.SHIPPED.resolve("dashboard.json");
        var names = new TreeSet<String>();
        for (Path file : List.of(Prometheus.SHIPPED.resolve("alerts.yml"), dashboard)) {
            names.addAll(AlertRulesTest.find(file, "\\b((?:tallystick|process|jvm)_\\w+)"));
        }
        // GatewayMonitoringTest looks for those.
        names.removeIf(name -> name.startsWith("tallystick_gateway_"));
        assertThat(names)
                .hasSizeGreaterThan(30)
                .allSatisfy(name -> assertThat(prometheus.query(name)).as(name).isNotEmpty());

        List<String> queries = new ObjectMapper().readTree(dashboard.toFile()).findValuesAsText("expr");
        assertThat(queries).isNotEmpty();
        for (String query : queries) {
            await(prometheus, query.replace("$node", ".*").replace("$__rate_interval", "1m"));
        }
        await(
                "all rules are evaluated",
                () -> prometheus.healthOfRules().stream().distinct().toList().equals(List.of("ok")));
    }

    private static void thePageOfMetricsIsAScrape(Address node) throws Exception {
        String table = Pattern.compile("# HELP tallystick_(\\w+) (.*)\\n# TYPE \\w+ (\\w+)\\n\\w+\\{(.*)}")
                .matcher(Prometheus.get(node, "/metrics").body())
                .results()
                .filter(metric -> !metric.group(1).endsWith("_max"))
                .map(metric -> {
                    assertThat(metric.group(2))
                            .as("%s in meanings.properties", metric.group(1))
                            .isNotBlank();
                    String label = metric.group(4)
                            .replaceAll("\\b(group|member|le)=\"[^\"]*\"|=\"[^\"]*\"|,", " ")
                            .strip();
                    return "| `%s` | %s | %s | %s |\n"
                            .formatted(metric.group(1), label, metric.group(3), metric.group(2));
                })
                .collect(Collectors.joining("", "| `tallystick_` | Label | Type | Meaning |\n|---|---|---|---|\n", ""));

        GeneratedPage.mustEndWith("metrics.md", table);
    }

    private void statusAndDoctorFindNothingWrong(Prometheus prometheus) {
        assertThat(tally("status").succeeded().out()).doesNotContain("MISBEHAVED", "accused", "no answer");
        assertThat(tally("doctor exchange/customs/node.json").succeeded().out())
                .contains("It is running", "all 3 other members answer", "Every other node proves its key")
                .contains("agrees with the clocks of the 3 members", "GiB free of", "The node may open")
                .contains("authority.key lies beside the node")
                .doesNotContain("in use");
        assertThat(prometheus.query("ALERTS{alertstate='firing', alertname='TallystickPeerMisbehaving'}"))
                .isEmpty();
    }

    private void aLiarIsNamedAndDoesNotFloodTheLog(Prometheus prometheus, FaultyExchange exchange) throws Exception {
        long startNanos = System.nanoTime();
        try (ActiveFault _ = exchange.begin(Fault.FORGE, LIAR)) {
            await(
                    prometheus,
                    "count(ALERTS{alertstate='firing', alertname='TallystickPeerMisbehaving', peer='shipping-line'}) == 3");
            await(prometheus, "tallystick_peers_messages_rejected_total{member='customs'} > 20");
        }

        List<String> table = tally("status").lines();
        assertThat(table)
                .filteredOn(line -> line.contains("MISBEHAVED"))
                .singleElement()
                .asString()
                .startsWith("shipping-line");
        assertThat(table).anyMatch(line -> line.contains("according to customs, north-port, south-port."));
        long complaints = exchange.local()
                .node(0)
                .log()
                .lines()
                .filter(line -> line.contains("Rejected a message"))
                .count();
        assertThat(complaints)
                .isBetween(
                        1L, 1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 10);
    }

    private void theLossOfMembersShows(Prometheus prometheus, FaultyExchange exchange, Address node) throws Exception {
        exchange.begin(Fault.CRASH, LIAR);
        await(prometheus, "ALERTS{alertname='TallystickNodeDown'}");
        await(prometheus, "ALERTS{alertname='TallystickPeerDown', member='customs', peer='shipping-line'}");
        await(prometheus, "ALERTS{alertname='TallystickNoMemberToSpare', member='customs'}");
        await(
                "it is well without the liar, but no other member may stop",
                () -> Prometheus.get(node, "/ready").body().contains("no member to spare: 3 of 4"));
        assertThat(Prometheus.get(node, "/ready").body()).contains("\"ok\":false", "\"halted\":false");

        exchange.begin(Fault.CRASH, 2);
        await(prometheus, "ALERTS{alertname='TallystickNodeCutOff', member='customs'}");
        assertThat(Prometheus.get(node, "/health").statusCode()).isEqualTo(200);
        assertThat(Prometheus.get(node, "/ready").statusCode()).isEqualTo(503);
        tally("doctor exchange/customs/node.json")
                .failedSaying("cannot reach a quorum", "No answer from south-port", "too few");
    }

    @Test
    void doctorSaysWhatToDoAboutAMachineThatIsSetUpBadly() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("exchange"), MEMBERS);
        int port = NodeConfig.read(files.configFile(0)).clientListen().port();
        Files.writeString(files.dataFolder(0), "not a folder");
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            String doctor = "ulimit -n 1024 && exec \"$0\" doctor exchange/customs/node.json";
            TallyProcess.start(
                            folder,
                            Map.of(),
                            List.of(
                                    "sh",
                                    "-c",
                                    doctor,
                                    TallyProcess.ROOT.resolve("tally").toString()))
                    .finish()
                    .failedSaying(port + " is in use by another program", "Stop that program")
                    .failedSaying(
                            "cannot write to",
                            "may open 1024 files",
                            "Raise the limit",
                            "Pass --profile",
                            "4 problems");
        }

        Files.setPosixFilePermissions(files.keyFile(0), PosixFilePermissions.fromString("rw-r--r--"));
        tally("doctor exchange/customs/node.json").failedSaying("chmod 600");
    }

    @Test
    void aNodeWhoseHttpPortIsTakenRunsAllTheSameAndSaysSoInJson() throws IOException {
        int port = httpPorts(Founding.onLoopback(folder.resolve("exchange"), MEMBERS))
                .getFirst()
                .port();
        try (var taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                var node = TallyProcess.tally(
                        folder, Map.of("TALLY_LOG_FORMAT", "json"), "node exchange/customs/node.json")) {
            node.awaitOutput("Cannot serve metrics");
            taken.close();
            node.awaitOutput("Metrics and health are at");

            for (String line : node.stop().err().lines().toList()) {
                JsonNode event = new ObjectMapper().readTree(line);
                assertThat(event.path("member").asText()).as(line).isEqualTo("customs");
            }
        }
    }

    private static List<Address> httpPorts(ExchangeFolder files) {
        return IntStream.range(0, MEMBERS)
                .mapToObj(member -> Objects.requireNonNull(
                        NodeConfig.read(files.configFile(member)).httpListen()))
                .toList();
    }

    private static List<String> series(Address node) throws IOException {
        return Prometheus.get(node, "/metrics")
                .body()
                .lines()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.substring(0, line.lastIndexOf(' ')))
                .toList();
    }

    private TallyProcess start(String arguments) {
        return TallyProcess.tally(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), arguments);
    }

    private Result tally(String arguments) {
        return start(arguments).finish();
    }

    private static void await(Prometheus prometheus, String expression) throws Exception {
        await(
                "Prometheus has " + expression,
                () -> !prometheus.query(expression).isEmpty());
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
