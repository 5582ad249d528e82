package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

class GatewayMonitoringTest {
    private final int port = GatewayRig.freePort();
    private final String http = "127.0.0.1:" + GatewayRig.freePort();

    @Test
    void itsMetricsAndReadinessShowAnOutage(@TempDir Path folder) throws Exception {
        try (var gatewayRig = new GatewayRig(folder);
                var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(0, "desk"), "--http", http)
                        .awaitOutput("ready:")
                        .awaitOutput("Metrics and health are at");
                var client = new RawKafkaClient(port)) {
            String topic = gatewayRig.topic(1);
            String app = "app=\"" + gatewayRig.exchange.roster().memberName(0) + "/desk\"";
            client.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "logged"));
            GatewayRig.until("it was ready", () -> get("/ready").statusCode() == 200);

            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                Thread.sleep(4_000);
                client.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 1, "refused"));

                assertThat(get("/health").statusCode()).isEqualTo(200);
                assertThat(get("/ready").statusCode()).isEqualTo(503);
                assertThat(get("/ready").body()).contains("/desk");
                assertThat(get("/metrics").body().lines())
                        .contains(
                                "tallystick_gateway_batches_total{" + app + ",error=\"NONE\"} 1.0",
                                "tallystick_gateway_batches_total{" + app + ",error=\"NOT_ENOUGH_REPLICAS\"} 1.0",
                                "tallystick_gateway_request_seconds_count{" + app + ",request=\"Produce\"} 2",
                                "tallystick_gateway_claim_held{" + app + "} 0.0",
                                "tallystick_gateway_connections 1.0");
            } finally {
                outage.end();
            }
            GatewayRig.until("it was ready again", () -> get("/ready").statusCode() == 200);
        }
    }

    @Test
    void itsMetricsShowEachGroupsLag(@TempDir Path folder) {
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(0, "desk"), "--http", http)
                        .awaitOutput("Metrics and health are at");
                var consumer = gatewayRig.consumer("bootstrap.servers=127.0.0.1:" + port, "group.id=billing")) {
            var partition = new TopicPartition(gatewayRig.topic(1), 0);
            gatewayRig.produce(partition.topic(), 0, 10);
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(3)));

            assertThat(get("/metrics").body().lines())
                    .contains("tallystick_gateway_lag_records{app=\"customs/desk\",group=\"billing\"} 7.0");
        }
    }

    private HttpResponse<String> get(String path) {
        try (var client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            return client.sendAsync(
                            HttpRequest.newBuilder(URI.create("http://" + http + path))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .join();
        }
    }
}
