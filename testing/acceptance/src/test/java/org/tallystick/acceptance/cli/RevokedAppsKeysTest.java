package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.keys.TopicKeys;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.NodeSecrets;

/** "Make one" and "Revoke an app" in docs/guides/encryption.md, from nodes that have yet to be given their members' secrets. */
@Timeout(300)
class RevokedAppsKeysTest {
    @Test
    void aRevokedAppsFilesOpenNoLaterMessageAndAnotherAppReadsItFromANodeThatIsNoReaders(@TempDir Path folder)
            throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            List<String> names = exchange.files.roster().memberNames();
            String create = "topic create payments --encrypted --readers " + names.get(0) + "," + names.get(1);
            String read = "subscribe payments --from-beginning --profile ";
            Path secret = NodeSecrets.fileBeside(exchange.files.keyFile(0));
            Files.delete(secret);
            exchange.nodes.node(0).stop();
            exchange.nodes.node(0).start();
            exchange.nodes.awaitCurrent(0);
            exchange.as(0, "keys announce").succeeded();
            exchange.as(1, "keys announce").succeeded();
            exchange.tally(create).failedSaying("Nothing was created", "tally keys secret");
            assertThat(exchange.tally("doctor " + exchange.files.configFile(0) + " --profile "
                                    + exchange.files.profileFile())
                            .out())
                    .contains("member.secret is missing");

            exchange.as(0, "keys secret --out " + secret).succeeded();
            exchange.tally(create).succeeded();
            exchange.as(1, "credential issue stolen").succeeded();
            exchange.as(1, "credential issue teller").succeeded();
            SealedRecord before = publish(exchange, "before");
            exchange.tally(read + "stolen.profile --max 1").succeeded();
            exchange.as(1, "credential revoke stolen").succeeded();
            SealedRecord after = publish(exchange, "after");

            TopicKeys stolen = keysInTheFilesOf(folder.resolve("stolen.profile"), exchange);
            assertThat(stolen.lacksKeyOf(before)).isFalse();
            assertThat(stolen.lacksKeyOf(after)).isTrue();
            exchange.tally(read + "teller.profile --max 2").succeeded();
            List.of(0, 1, 2).forEach(member -> exchange.nodes.node(member).kill());
            assertThat(exchange.tally(read + "teller.profile --max 2")
                            .succeeded()
                            .lines())
                    .containsExactly("before", "after");
        }
    }

    private static SealedRecord publish(SmallExchange exchange, String text) {
        try (TallyClient client = TallyClient.connect(exchange.files.profileFile(), ClientOptions.DEFAULT)) {
            byte[] record = client.newPublisher(PublisherOptions.DEFAULT)
                    .send(OutgoingMessage.ofText("payments", text))
                    .join()
                    .record();
            return SealedRecord.decode(ByteBuffer.wrap(record));
        }
    }

    /** With the whole governance log, as a liar would supply it. */
    private static TopicKeys keysInTheFilesOf(Path profile, SmallExchange exchange) {
        ClientProfile app = ClientProfile.read(profile);
        var holder = new KeyHolder(new Identity(app.roster(), app.credential(), app.keys(), app.keyring()));
        try (TallyClient client = TallyClient.connect(exchange.files.profileFile(), ClientOptions.DEFAULT)) {
            return client.governance()
                    .read(catalog -> new TopicKeys(catalog.topic("payments").orElseThrow(), catalog, holder))
                    .join()
                    .value();
        }
    }
}
