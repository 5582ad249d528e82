package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.roster.Address;

/** In a cluster a holder is replaced before its claim has run out, so a recent look does not show that it has no successor. */
@Tag("slow")
@Timeout(200)
class ReplacedClaimTest {
    /** It would acknowledge a batch of kafkajs for another that the successor has logged under its numbers, and the topic has trimmed. */
    @Test
    void aHolderThatWakesAtOnceDoesNotTakeTrimmedNumbersForItsOwn(@TempDir Path folder) {
        List<Address> cluster = List.of(
                new Address("127.0.0.1", GatewayRig.freePort()), new Address("127.0.0.1", GatewayRig.freePort()));
        var firstThread = Executors.newSingleThreadScheduledExecutor();
        var secondThread = Executors.newSingleThreadScheduledExecutor();
        try (var rig = GatewayRig.withNodesInThisJvm(folder);
                var firstClient = TallyClient.connect(rig.newProfile(0, "desk"), ClientOptions.DEFAULT);
                var secondClient = TallyClient.connect(folder.resolve("desk.profile"), ClientOptions.DEFAULT)) {
            var firstPeers = new PeerGateways(cluster.get(0), cluster, () -> {});
            var secondPeers = new PeerGateways(cluster.get(1), cluster, () -> {});
            var first = new ServingClaim(appOf(firstClient, folder), firstThread, "first", firstPeers);
            var second = new ServingClaim(appOf(secondClient, folder), secondThread, "second", secondPeers);

            CompletableFuture<Void> leaveToAcknowledge = first.confirmed()
                    .thenApplyAsync(
                            _ -> {
                                // The first's thread stands still meanwhile, as in a freeze.
                                second.confirmed().join();
                                return first.whenRecoveriesAreKnown();
                            },
                            firstThread)
                    .join();

            assertThatThrownBy(leaveToAcknowledge::join).hasCauseInstanceOf(ServedElsewhereException.class);
        } finally {
            firstThread.shutdownNow();
            secondThread.shutdownNow();
        }
    }

    private static GatewayApp appOf(TallyClient client, Path folder) {
        return new GatewayApp(
                client,
                client.roster().memberName(0),
                ClientProfile.read(folder.resolve("desk.profile")).credential().app());
    }
}
