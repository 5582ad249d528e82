package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.faults.control.Fault;
import org.tallystick.node.local.ExchangeFolder;

/** A gateway that keeps running while all members go back to their backups, which lack the last write of its claim. */
class GatewayAfterALossTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);

    @TempDir
    Path folder;

    private final int port = GatewayRig.freePort();

    @Test
    void itStopsAndSaysWhyAndTheNextOneServes() throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String topic = gatewayRig.topic(1);
            Path app = gatewayRig.newProfile(0, "app");
            try (TallyProcess gateway = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic, 1, "kept")).isEqualTo("0");
                backUp(gatewayRig);
                assertThat(produceUntilItIsAnswered(topic, 2, "lost")).isEqualTo("1");
                restoreAndRecover(gatewayRig);

                try {
                    assertThat(produce(topic, 3, "new")).isIn("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT");
                } catch (IOException e) {
                    // It has exited first. The outage alone can make it write its claim, and so find out.
                }
                gateway.awaitExit().failedSaying("A recovery has lost", "Restart");
            }

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produceUntilItIsAnswered(topic, 3, "new")).isEqualTo("1");
            }
            try (var reader = TallyClient.connect(app, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE))) {
                assertThat(GatewayRig.log(reader, topic)).map(Message::text).containsExactly("kept", "new");
            }
        }
    }

    private void backUp(GatewayRig gatewayRig) throws IOException {
        try (var _ = gatewayRig.exchange.begin(Fault.CRASH, ALL, 0)) {
            for (int member : ALL) {
                copy(gatewayRig.exchange.dataFolder(member), folder.resolve("backup-" + member));
            }
        }
        gatewayRig.exchange.awaitCurrent();
    }

    private void restoreAndRecover(GatewayRig gatewayRig) throws IOException {
        ExchangeFolder files = gatewayRig.exchange.folder();
        try (var _ = gatewayRig.exchange.begin(Fault.CRASH, ALL, 0)) {
            for (int member : ALL) {
                Files.move(gatewayRig.exchange.dataFolder(member), folder.resolve("lost-" + member));
                Files.move(folder.resolve("backup-" + member), gatewayRig.exchange.dataFolder(member));
            }
            recover(gatewayRig, ALL, member -> "report " + files.configFile(member) + " plan --number 1");
            recover(gatewayRig, ALL, member -> "supply " + files.configFile(member) + " plan");
            recover(
                    gatewayRig,
                    ALL.subList(0, 5),
                    member ->
                            "sign plan --roster " + files.rosterFile() + " --authority " + files.authorityFile(member));
            recover(gatewayRig, ALL, member -> "enact " + files.configFile(member) + " plan");
        }
        gatewayRig.exchange.awaitCurrent();
    }

    private static void recover(GatewayRig gatewayRig, List<Integer> members, IntFunction<String> step) {
        members.forEach(member ->
                gatewayRig.tally("recover " + step.apply(member)).finish().succeeded());
    }

    private static void copy(Path from, Path to) throws IOException {
        try (var files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    /** The gateway may not have reached the members again yet. */
    private String produceUntilItIsAnswered(String topic, long producer, String value) throws IOException {
        long deadline = System.nanoTime() + GatewayRig.PATIENCE.toNanos();
        String outcome;
        do {
            outcome = produce(topic, producer, value);
        } while (outcome.equals("REQUEST_TIMED_OUT") && System.nanoTime() - deadline < 0);
        return outcome;
    }

    private String produce(String topic, long producer, String value) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            return client.produce(topic, RawKafkaClient.records(Compression.NONE, producer, 0, 0, value));
        }
    }
}
