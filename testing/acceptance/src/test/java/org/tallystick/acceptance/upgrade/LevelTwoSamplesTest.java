package org.tallystick.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.acceptance.upgrade.OldFoldersTest.releases;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.web.SecondVerifier;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.Gateway;
import org.tallystick.gateway.GatewayOptions;
import org.tallystick.node.local.LocalNode;

/** The present code goes on from the kinds of data that commit e5fc271fd was the first to store, as each release since has left them. */
@Tag("split")
class LevelTwoSamplesTest {
    @TempDir
    Path folder;

    @Test
    void anEncryptedTopicOpensUnderBothOfItsKeysForItsReadersAlone() throws Exception {
        OldSample.fromLevel(2, "apps", folder, sample -> {
            sample.exchange.startAll();

            sample.start("publish customs.sealed --instance 7 --profile customs.profile")
                    .type("release 10\n")
                    .finish()
                    .succeeded();

            assertThat(sample.tally("subscribe customs.sealed --from-beginning --max 11 --profile south-port.profile")
                            .succeeded()
                            .lines())
                    .isEqualTo(releases(0, 10));
            sample.tally("subscribe customs.sealed --offset 10 --max 1 --profile north-port.profile")
                    .failedSaying("customs.sealed");
            assertThat(sample.tally("verify opened.receipt --roster roster.json")
                            .succeeded()
                            .out())
                    .contains("release 7");
            assertThat(sample.tally("verify sealed.receipt --roster roster.json")
                            .succeeded()
                            .out())
                    .doesNotContain("release 7");
            SecondVerifier.check(sample.folder, "roster.json", List.of("sealed.receipt", "opened.receipt"))
                    .succeeded();
        });
    }

    @Test
    void aSharedGroupGoesOnInATopicThatGrewWhileItWasStopped() throws Exception {
        OldSample.fromLevel(2, "apps", folder, sample -> {
            sample.exchange.startAll();

            assertThat(sample.tally("subscribe customs.grown --group sharers --share --max 3")
                            .succeeded()
                            .lines())
                    .containsExactlyInAnyOrder("order 0-3", "order 2-0", "order 2-1");
            sample.tally("topic grow customs.grown --partitions 4").succeeded();
            sample.start("publish customs.grown --partition 3")
                    .type("order 3-0\n")
                    .finish()
                    .succeeded();
            assertThat(sample.tally("subscribe customs.grown --group sharers --share --max 1")
                            .succeeded()
                            .lines())
                    .containsExactly("order 3-0");
        });
    }

    @Test
    void aGatewayTakesOverAClaimWithRuns() throws Exception {
        OldSample.fromLevel(2, "apps", folder, sample -> {
            sample.exchange.startAll();

            try (var gateway = new Gateway(
                            GatewayOptions.onLoopback(0, ClientProfile.read(sample.folder.resolve("client.profile"))));
                    var producer = new KafkaProducer<>(
                            Map.<String, Object>of("bootstrap.servers", String.valueOf(gateway.address())),
                            new StringSerializer(),
                            new StringSerializer())) {
                assertThat(producer.send(new ProducerRecord<>("customs.runs", "run 24"))
                                .get()
                                .offset())
                        .isEqualTo(24);
            }

            assertThat(sample.tally("subscribe customs.runs --from-beginning --max 25")
                            .succeeded()
                            .lines())
                    .isEqualTo(IntStream.range(0, 25)
                            .mapToObj(number -> "run " + number)
                            .toList());
        });
    }

    /** OPS-405. That release never stored the record that created the topic, so nothing can give the messages their name back. */
    @Test
    void afterTheLossOfEveryDiskColdHistoryIsShownAsALossAndAllItsMessagesAreRescued() throws Exception {
        try (var sample = new OldSample(2, "cold", folder)) {
            List<String> members = List.of("customs", "north-port", "south-port", "shipping-line");
            sample.exchange.nodes().forEach(LocalNode::wipe);
            members.forEach(member -> sample.tally("recover report " + member + "/node.json recovery --number 1")
                    .succeeded());
            members.forEach(member -> sample.tally("recover supply " + member + "/node.json recovery")
                    .succeeded());
            members.forEach(member -> assertThat(sample.tally("recover sign recovery --roster roster.json --authority "
                                    + member + "/authority.key")
                            .succeeded()
                            .out())
                    .contains("LOSS"));

            sample.tally("recover rescue customs/node.json recovery --out lost.jsonl")
                    .succeeded();

            assertThat(Files.readAllLines(sample.folder.resolve("lost.jsonl")))
                    .filteredOn(line -> line.contains("\"partitionId\":12,"))
                    .allMatch(line -> line.contains("\"certified\":true"))
                    .map(line -> line.replaceFirst(".*\"value\":\"([^\"]*)\".*", "$1"))
                    .isEqualTo(releases(0, 2999));
        }
    }

    @Test
    void coldHistoryIsAuditedReadAndResumedFrom() throws Exception {
        OldSample.fromLevel(2, "cold", folder, sample -> {
            assertThat(sample.tally("audit customs/data --roster roster.json").exitCode())
                    .as("without the store")
                    .isNotZero();
            sample.tally("audit customs/data --roster roster.json --node customs/node.json")
                    .succeeded();
            sample.exchange.node(1).wipe();
            sample.exchange.startAll();

            sample.start("publish customs.archive --partition 0 --instance 7")
                    .type("release 3000\n")
                    .finish()
                    .succeeded();

            for (String member : List.of("customs", "north-port")) {
                assertThat(sample.tally(
                                        "subscribe customs.archive --partition 0 --from-beginning --max 3001 --only-member "
                                                + member)
                                .succeeded()
                                .lines())
                        .isEqualTo(releases(0, 3000));
            }
        });
    }
}
