package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.promises.RawCommands;
import org.tallystick.client.Governance;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.Message;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Topic;

/** A motion leaves an encrypted topic as a creator does that dies halfway. */
class TopicWithoutAKeyTest {
    @Test
    void aGatewayHandsOutItsFirstKeyUnlessOnlyTheLogNamesAnotherReader(@TempDir Path folder) {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            rig.announceKey();
            rig.announceKey(1);
            String own = rig.exchange.roster().memberName(0);
            String secrets = createWithoutAKey(rig, own + ".secrets", AppSet.of(own));
            String shared = createWithoutAKey(
                    rig, own + ".shared", AppSet.of(own, rig.exchange.roster().memberName(1)));
            var sharer = rig.producer();
            try (var producer = rig.producer()) {
                var leak = sharer.send(new ProducerRecord<>(shared, "pay"));

                assertThat(producer.send(new ProducerRecord<>(secrets, "pay"))).succeedsWithin(GatewayRig.PATIENCE);

                assertThat(rig.log(secrets)).map(Message::text).containsExactly("pay");
                assertThat(leak).failsWithin(Duration.ofSeconds(5));
            } finally {
                sharer.close(Duration.ZERO);
            }
        }
    }

    /** Without the key it cannot tell where a batch belongs, or what a consumer has asked for. */
    @Test
    void batchesKeepTheirOrderAndConsumersWaitIfTheTopicHasSeveralPartitions(@TempDir Path folder) {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            rig.announceKey();
            String own = rig.exchange.roster().memberName(0);
            String secrets = createWithoutAKey(rig, own + ".secrets", 8, AppSet.of(own));
            try (var producer = rig.producer("batch.size=1");
                    var consumer = rig.consumer()) {
                var partition = new TopicPartition(secrets, 3);
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                assertThat(consumer.poll(Duration.ofSeconds(8))).isEmpty();

                GatewayRig.messages(0, 20)
                        .forEach(value -> producer.send(new ProducerRecord<>(secrets, 3, null, value)));

                assertThat(GatewayRig.poll(consumer, 20))
                        .map(ConsumerRecord::value)
                        .isEqualTo(GatewayRig.messages(0, 20));
            }
        }
    }

    @Test
    void soItDoesIfItsOwnAppHasSignedTheListOfReaders(@TempDir Path folder) throws IOException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            List.of(0, 1).forEach(rig::announceKey);
            String own = rig.exchange.roster().memberName(0);
            AppSet both = AppSet.of(own, rig.exchange.roster().memberName(1));
            Path app = rig.newProfile(0, "sharer");
            String signed = logCreationBy(app, own + ".signed", both);
            String ofAnother = logCreationBy(rig.newProfile(0, "another"), own + ".another", both);
            String moved = createWithoutAKey(rig, own + ".moved", both);
            int port = GatewayRig.freePort();

            try (var _ = rig.startGateway(
                            port,
                            app,
                            "--readers",
                            own + "," + rig.exchange.roster().memberName(1))
                    .awaitOutput("ready:")) {
                assertThatOnlyOneGetsAKey(rig, port, signed, List.of(ofAnother, moved));
            }
        }
    }

    /** On first use, such a topic is for the app alone. */
    @Test
    void theOperatorsReadersDoNotCountForATopicOfConnectors(@TempDir Path folder) {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            List.of(0, 1).forEach(rig::announceKey);
            String own = rig.exchange.roster().memberName(0);
            String other = rig.exchange.roster().memberName(1);
            String usual = createWithoutAKey(rig, own + ".orders", AppSet.of(own, other));
            String settings = createWithoutAKey(rig, own + ".connect-configs", AppSet.of(own, other));
            int port = GatewayRig.freePort();

            try (var _ = rig.startGateway(
                            port, rig.newProfile(0, "worker"), "--auto-create-topics=1 --readers", own + "," + other)
                    .awaitOutput("ready:")) {
                assertThatOnlyOneGetsAKey(rig, port, usual, List.of(settings));
            }
        }
    }

    @Test
    void aGatewayThatCannotGetTheKeyRefusesEachBatchAndSaysWhy(@TempDir Path folder) throws IOException {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            rig.announceKey();
            String own = rig.exchange.roster().memberName(0);
            String secrets = own + ".secrets";
            rig.client.createTopic(new CreateTopic(secrets, 1).encrypted()).join();
            rig.tally("credential issue keyless --no-member-secret --out keyless.profile --authority exchange/" + own
                            + "/authority.key --roster " + rig.exchange.folder().rosterFile())
                    .finish()
                    .succeeded();
            int port = GatewayRig.freePort();

            try (var gateway = rig.startGateway(port, folder.resolve("keyless.profile"), "")
                    .awaitOutput("ready:")) {
                for (boolean isIdempotent : List.of(false, true)) {
                    try (var producer = rig.producer(
                            "bootstrap.servers=127.0.0.1:" + port, "enable.idempotence=" + isIdempotent, "retries=1")) {
                        assertThatThrownBy(() -> producer.send(new ProducerRecord<>(secrets, "pay"))
                                        .get())
                                .hasCauseInstanceOf(TopicAuthorizationException.class);
                        assertThat(producer.send(new ProducerRecord<>(rig.topic(1), "plain")))
                                .succeedsWithin(GatewayRig.PATIENCE);
                    }
                }
                gateway.awaitOutput(secrets);
            }
            assertThat(rig.log(secrets)).isEmpty();
        }
    }

    private static void assertThatOnlyOneGetsAKey(GatewayRig rig, int port, String topic, List<String> others) {
        String server = "bootstrap.servers=127.0.0.1:" + port;
        var leaking = rig.producer(server);
        try (var producer = rig.producer(server, "request.timeout.ms=10000", "delivery.timeout.ms=15000")) {
            // The time is for the key, and not for the gateway's first batch.
            assertThat(leaking.send(new ProducerRecord<>(rig.topic(1), "first")))
                    .succeedsWithin(GatewayRig.PATIENCE);
            var leaks = others.stream()
                    .map(other -> leaking.send(new ProducerRecord<>(other, "pay")))
                    .toList();

            assertThat(producer.send(new ProducerRecord<>(topic, "pay"))).succeedsWithin(GatewayRig.PATIENCE);

            leaks.forEach(leak -> assertThat(leak).failsWithin(Duration.ofSeconds(5)));
            assertThat(rig.client
                            .governance()
                            .read(catalog -> catalog.topics().stream()
                                    .filter(one -> !catalog.keys().grantsOf(one).isEmpty())
                                    .map(Topic::name)
                                    .toList())
                            .join()
                            .value())
                    .containsExactly(topic);
        } finally {
            leaking.close(Duration.ZERO);
        }
    }

    /** That is all that an app leaves which dies halfway. */
    private static String logCreationBy(Path app, String name, AppSet users) throws IOException {
        CreateTopic command =
                new CreateTopic(name, 1).with(new Access(users, users)).encrypted();
        ClientProfile profile = ClientProfile.read(app);
        RawCommands.log(
                new Identity(profile.roster(), profile.credential(), profile.keys()), List.of(command.encode()));
        return name;
    }

    private static String createWithoutAKey(GatewayRig rig, String name, AppSet users) {
        return createWithoutAKey(rig, name, 1, users);
    }

    private static String createWithoutAKey(GatewayRig rig, String name, int partitions, AppSet users) {
        Governance governance = rig.client.governance();
        CreateTopic command =
                new CreateTopic(name, partitions).with(new Access(users, users)).encrypted();
        Decision motion =
                governance.propose(rig.exchange.authority(0), name, command).join();
        for (int voter = 1; motion.state() == Decision.State.OPEN; voter++) {
            motion = governance
                    .vote(rig.exchange.authority(voter), motion.motion().digest(), true)
                    .join();
        }
        return name;
    }
}
