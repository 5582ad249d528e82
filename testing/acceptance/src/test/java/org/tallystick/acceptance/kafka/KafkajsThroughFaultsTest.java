package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Idempotent kafkajs producers behind a proxy that cuts and delays. Each script compares what its app was told with the log. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
@Tag("split")
class KafkajsThroughFaultsTest {
    private static final String EXACTLY_ONCE = ": lost 0, doubled 0,";
    private static final String FLAWLESS = EXACTLY_ONCE + " failed sends {}";
    private static final String DOUBLED_ONCE = ": lost 0, doubled 1, failed sends {}";

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private final int port = GatewayRig.freePort();
    private final Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "8, 1", "8, 3"})
    void busyProducersLoseAndDoubleNothingAndNoSendWithKeysFails(int atOnce, int records) {
        String kind = "keys, " + atOnce + " at once, " + records + " a send";

        assertThat(play("soak.js", "plain", kind))
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("no " + kind + (atOnce == 1 ? FLAWLESS : EXACTLY_ONCE)),
                        line -> assertThat(line).startsWith(kind + FLAWLESS));
    }

    /** Six cuts without an answer between them would use up a send's tries, had the cuts not waited for it. */
    @Test
    void norDoesOneWhenAllConnectionsAreCutAgainAndAgain() {
        assertThat(play("cuts.js", "plain"))
                .hasSize(2)
                .allMatch(line -> line.contains(FLAWLESS) && line.matches(".* late: 0, silences: [0-5]"));
    }

    /** The guide names the two doubles as exceptions. Kafka's own broker has them too. */
    @Test
    void eachStoryEndsAsTheGuideSays() {
        assertThat(play("cases.js", "plain"))
                .contains(
                        "no key, connection closes in place of the answer" + FLAWLESS,
                        "two different records with keys under way, one answer lost" + FLAWLESS,
                        "no fault: heartbeat, then a key placed by position" + FLAWLESS + " the key's partitions: 5,5",
                        "no key, answer lost, then a key placed by position" + FLAWLESS + " the key's partition: 5",
                        "no fault: one value to two named partitions, 30 s apart" + FLAWLESS,
                        "no fault: equal records stamped 30 s apart" + FLAWLESS,
                        "no key, answer dropped, keys in use too" + DOUBLED_ONCE,
                        "key, partitioner deals in turn, answer dropped" + DOUBLED_ONCE,
                        "no key, first try of a connection arrives late" + FLAWLESS)
                .filteredOn(line -> line.contains(EXACTLY_ONCE))
                .hasSize(10);
    }

    @Test
    void withTheGuidesRemedyAllAreLoggedOnceAndNoSendFails() {
        assertThat(play("cases.js", "remedy"))
                .hasSize(12)
                .allMatch(line -> line.contains(FLAWLESS))
                .anyMatch(line -> line.endsWith("timestamps sent 0,7, logged 0,7"));
    }

    @Test
    void theRemedyAlsoHoldsWhenTheTopicGrowsBetweenTwoTries() {
        assertThat(play("growth.js", "remedy"))
                .filteredOn(line -> line.startsWith("remedy true"))
                .hasSize(2)
                .allMatch(line -> line.contains(FLAWLESS));
    }

    @Test
    void withoutItRecordsWithoutAKeyAreNotDoubledWhenATopicOfOnePartitionGrows() {
        assertThat(play("growth.js", "plain"))
                .anyMatch(line -> line.startsWith("no key, 1 a send" + FLAWLESS))
                .anyMatch(line -> line.startsWith("no key, 2 a send" + EXACTLY_ONCE));
    }

    @Test
    void aCommitOfAGroupsMemberThatArrivesLateUndoesNoLaterOne() {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertThat(play("commit.js", java, System.getProperty("java.class.path")))
                .contains("subscribed: 20 was confirmed, and the group is at 20");
    }

    private List<String> play(String script, String kindOfApp) {
        return play(script, kindOfApp, ".");
    }

    private List<String> play(String script, String kindOfApp, String pattern) {
        try (var _ = gatewayRig
                        .startGateway(port, app, "--advertise", LossyRelay.HOST)
                        .awaitOutput("ready:");
                var kafkajs = gatewayRig.kafkajs("faults/" + script, Integer.toString(port), kindOfApp, pattern)) {
            List<String> verdicts = kafkajs.finish().succeeded().lines().stream()
                    .map(String::strip)
                    .toList();
            verdicts.forEach(System.out::println);
            return verdicts;
        }
    }
}
