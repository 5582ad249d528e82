package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.ledger.governance.Revoke;

/** The clients of a gateway whose credential has been revoked are told TOPIC_AUTHORIZATION_FAILED, and do not wait in vain. */
@SuppressWarnings("NullAway.Init")
class RevokedGatewayTest {
    private static final int MEMBER = 3;
    private static final Duration WAIT = Duration.ofSeconds(75);

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private final String app = gatewayRig.name("stolen");
    private final int port = GatewayRig.freePort();
    private final String bootstrap = "bootstrap.servers=127.0.0.1:" + port;
    private final TopicPartition partition = new TopicPartition(gatewayRig.topic(1), 0);

    private TallyProcess startGateway() {
        gatewayRig.produce(partition.topic(), 0, 1);
        return gatewayRig.startGateway(port, gatewayRig.newProfile(MEMBER, app)).awaitOutput("ready:");
    }

    private void revoke() throws InterruptedException {
        var revocation = new Revoke(gatewayRig.exchange.roster().memberName(MEMBER), app, null);
        gatewayRig
                .client
                .governance()
                .propose(gatewayRig.exchange.authority(MEMBER), "stolen", revocation)
                .join();
        // The members learn of it one by one.
        Thread.sleep(5_000);
    }

    @Test
    void aConsumerThatWasReadingIsTold() throws InterruptedException {
        try (var _ = startGateway();
                var consumer = gatewayRig.consumer(bootstrap, "auto.offset.reset=earliest")) {
            consumer.assign(List.of(partition));
            GatewayRig.poll(consumer, 1);
            revoke();

            assertThatThrownBy(() -> consumer.poll(WAIT)).isInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void aGroupIsTold() throws InterruptedException {
        try (var _ = startGateway();
                var consumer = gatewayRig.consumer(bootstrap, "group.id=billing", "enable.auto.commit=false")) {
            revoke();
            assertThatThrownBy(() -> consumer.committed(Set.of(partition), WAIT))
                    .isInstanceOf(AuthorizationException.class);
        }
    }

    @Test
    void aNewIdempotentProducerIsTold() throws Exception {
        try (var _ = startGateway()) {
            send("before");
            revoke();

            assertThatThrownBy(() -> send("after")).hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    private void send(String value) throws InterruptedException, ExecutionException {
        try (var producer = gatewayRig.producer(bootstrap, "delivery.timeout.ms=" + WAIT.toMillis())) {
            producer.send(new ProducerRecord<>(partition.topic(), value)).get();
        }
    }
}
