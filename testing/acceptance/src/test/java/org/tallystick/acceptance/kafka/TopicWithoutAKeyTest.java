package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Governance;
import org.tallystick.client.model.Message;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;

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

    @KnownBug("GW-1502")
    @Test
    void soItDoesIfTheOtherReaderIsTheOperatorsDefault(@TempDir Path folder) {
        try (var rig = GatewayRig.withNodesInThisJvm(folder)) {
            List.of(0, 1).forEach(rig::announceKey);
            String own = rig.exchange.roster().memberName(0);
            String other = rig.exchange.roster().memberName(1);
            String topic = createWithoutAKey(rig, own + ".shared", AppSet.of(own, other));
            int port = GatewayRig.freePort();
            try (var _ = rig.startGateway(port, rig.newProfile(0, "sharer"), "--readers", own + "," + other)
                            .awaitOutput("ready:");
                    var producer = rig.producer(
                            "bootstrap.servers=127.0.0.1:" + port,
                            "request.timeout.ms=10000",
                            "delivery.timeout.ms=15000")) {
                assertThat(producer.send(new ProducerRecord<>(topic, "pay"))).succeedsWithin(GatewayRig.PATIENCE);
            }
        }
    }

    private static String createWithoutAKey(GatewayRig rig, String name, AppSet users) {
        Governance governance = rig.client.governance();
        CreateTopic command =
                new CreateTopic(name, 1).with(new Access(users, users)).encrypted();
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
