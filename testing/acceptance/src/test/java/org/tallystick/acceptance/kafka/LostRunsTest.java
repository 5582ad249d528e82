package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Register;
import org.tallystick.client.model.Message;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** Group 1 holds a gateway's claim and goes back to its backups. Group 0 keeps a batch whose run is lost with that. */
@Tag("split")
class LostRunsTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3);
    private static final int OWNER = 1;

    @TempDir
    Path folder;

    private final int port = GatewayRig.freePort();

    @Test
    void aGatewayStoresItsRunsAgainBeforeItStops() throws Exception {
        assertThat(logAfterARetry(true)).containsExactly("a", "new");
    }

    @Test
    void ifItHasDiedItsSuccessorsFailItsProducersAndServeNewOnes() throws Exception {
        assertThat(logAfterARetry(false)).containsExactly("a", "new");
    }

    private List<String> logAfterARetry(boolean survives) throws Exception {
        Founding.onLoopback(folder.resolve("exchange"), ALL.size(), 2);
        try (var gatewayRig = new GatewayRig(folder)) {
            Path app = gatewayRig.newProfile(OWNER, "app");
            String topic;
            try (TallyProcess gateway = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                topic = gatewayRig.topic(1);
                String registers = Register.topicOf(gatewayRig.exchange.roster().memberName(OWNER));
                assertThat(List.of(topic, registers))
                        .flatMap(name -> gatewayRig.client.topic(name).join().groups())
                        .containsExactly(0, 1);
                backUp(gatewayRig);
                assertThat(produce(topic)).isEqualTo("0");
                if (!survives) {
                    gateway.close();
                }
                restoreAndRecover(gatewayRig);
                if (survives) {
                    gateway.awaitExit().failedSaying("A recovery has lost");
                }
            }
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic)).isEqualTo(survives ? "0" : "UNKNOWN_SERVER_ERROR");
            }
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:");
                    var producer = gatewayRig.producer("bootstrap.servers=127.0.0.1:" + port)) {
                assertThat(produce(topic))
                        .as("at the gateway after that")
                        .isEqualTo(survives ? "0" : "UNKNOWN_SERVER_ERROR");
                producer.send(new ProducerRecord<>(topic, "new")).get();
            }
            return gatewayRig.log(topic).stream().map(Message::text).toList();
        }
    }

    private String produce(String topic) throws IOException {
        long deadline = System.nanoTime() + GatewayRig.PATIENCE.toNanos();
        try (var client = new RawKafkaClient(port)) {
            String outcome;
            do {
                outcome = client.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "a"));
            } while (List.of("REQUEST_TIMED_OUT", "NOT_ENOUGH_REPLICAS").contains(outcome)
                    && System.nanoTime() - deadline < 0);
            return outcome;
        }
    }

    private void backUp(GatewayRig gatewayRig) throws IOException {
        kill(gatewayRig);
        for (int member : ALL) {
            GatewayAfterALossTest.copy(
                    gatewayRig.exchange.folder().dataFolder(member, 1), folder.resolve("backup-" + member));
        }
        gatewayRig.exchange.local().startAll();
    }

    private void restoreAndRecover(GatewayRig gatewayRig) throws IOException {
        ExchangeFolder files = gatewayRig.exchange.folder();
        kill(gatewayRig);
        for (int member : ALL) {
            Files.move(files.dataFolder(member, 1), folder.resolve("lost-" + member));
            Files.move(folder.resolve("backup-" + member), files.dataFolder(member, 1));
        }
        List<IntFunction<String>> steps = List.of(
                member -> "report " + files.configFile(member, 1) + " plan --number 1",
                member -> "supply " + files.configFile(member, 1) + " plan",
                member -> "sign plan --roster " + files.rosterFile() + " --authority " + files.authorityFile(member),
                member -> "enact " + files.configFile(member, 1) + " plan");
        steps.forEach(step -> GatewayAfterALossTest.recover(gatewayRig, ALL, step));
        gatewayRig.exchange.local().startAll();
    }

    private static void kill(GatewayRig gatewayRig) {
        ALL.forEach(member -> gatewayRig
                .exchange
                .local()
                .node(gatewayRig.exchange.folder().nodeNumber(member, 1))
                .kill());
    }
}
