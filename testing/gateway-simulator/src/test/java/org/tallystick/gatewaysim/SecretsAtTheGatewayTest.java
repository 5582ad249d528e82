package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.tallystick.client.TallyClient;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.MemberSecret;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.roster.Roster;

/** What the gateway says of records that may be secret, and does without their key. */
class SecretsAtTheGatewayTest extends GatewayStory {
    @Test
    void aRecordOfAPlainTopicIsServedAsSuch() {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        assertThat(produce(gateway, plainBatch("pay"))).isEqualTo(Errors.NONE);

        FetchResponseData answer = await(ask(gateway, SimulatedConsumer.fetchOf(TOPIC, 0, 0), 12));

        assertThat(FetchResponse.recordsOrFail(
                                answer.responses().getFirst().partitions().getFirst())
                        .records())
                .singleElement()
                .satisfies(record ->
                        assertThat(record.headers()).extracting(Header::key).contains("tallystick.plain"));
    }

    /** The simulated gateways' own profile has no secret. */
    @Test
    void aBatchThatCannotBeSealedIsRefusedForGood() {
        SimulatedGateway gateway = startGateway(0);
        SigningKey authority = exchange.context().founders().authority(0);
        Roster roster = simulation.profile.roster();
        TallyClient owner = in(
                gateway,
                () -> CompletableFuture.completedFuture(
                        gateway.connect(ClientProfile.issue(roster, 0, authority, "owner"))));
        var _ = in(
                gateway,
                () -> owner.governance()
                        .announce(MemberSecret.announcement(
                                roster.exchange(), roster.memberName(0), List.of(authority))));
        var _ = in(gateway, () -> owner.createTopic(new CreateTopic(TOPIC, 1).encrypted()));

        assertThat(produce(gateway, plainBatch("pay"))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(produce(gateway, batch(newProducer(gateway), 0, 0, "pay")))
                .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        assertThat(log()).isEmpty();
    }
}
