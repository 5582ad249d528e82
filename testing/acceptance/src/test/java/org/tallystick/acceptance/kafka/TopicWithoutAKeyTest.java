package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Governance;
import org.tallystick.client.model.Message;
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
