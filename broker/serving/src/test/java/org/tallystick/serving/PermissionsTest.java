package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.KeyPass;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.wire.KeyRefusal;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A client with no library to hold it back asks in every way that the protocol has. */
class PermissionsTest {
    private static final String TOPIC = "member-0.secrets";
    private static final int SECRETS = 9;

    private final FakeNode node = new FakeNode();
    private final FakeClient guest = node.connect(node.guest).withCredit();

    PermissionsTest() {
        node.createTopic(TOPIC, 1);
        node.certify(node.slice(node.customs, SECRETS, 0, "secret"));
        node.certify(node.slice(node.guest, SECRETS, 0, "the guest's own"));
        node.syncAndRun();
    }

    @Test
    void whoMayNotReadLearnsNothingButItsOwnSequenceNumberEvenAfterARestart() {
        node.enact(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0")));
        node.syncAndRun();
        assertAllIsRefused(guest);
        guest.ask(new ToNode.SequenceQuery(9, node.guest.publisher(), SECRETS));
        node.syncAndRun();
        assertThat(guest.received(ToClient.Latest.class)).hasSize(1);

        node.restart();
        node.serving.standingChanged(Standing.CURRENT);
        node.run();
        assertAllIsRefused(node.connect(node.guest).withCredit());
    }

    @Test
    void aSuccessorInheritsNoRightToReadWhileTheGovernanceLogLags() {
        node.enact(new SetAccess(TOPIC, Right.READ, AppSet.of("member-1")));
        node.syncAndRun();

        node.hearOfSuccessor(1, "newcomer");

        assertAllIsRefused(node.connect(node.newApp(1, "guest")).withCredit());
    }

    @Test
    void norIsItShownItsPredecessorsLastSliceUnderAnAppWideId() {
        closeATopicAfterAnAppWideSlice();
        node.hearOfSuccessor(1, "newcomer");

        FakeClient successor = askForTheLastAppWideSlice(node.newApp(1, "guest"));

        assertThat(successor.received(ToClient.Latest.class)).isEmpty();
        assertThat(successor.received(ToClient.Failed.class))
                .extracting(ToClient.Failed::problem)
                .containsExactly(QueryError.FORBIDDEN);
    }

    @Test
    void butAnotherKeyOfTheSameMembersAppIs() {
        closeATopicAfterAnAppWideSlice();

        FakeClient renewed = askForTheLastAppWideSlice(node.newApp(1, "guest"));

        assertThat(renewed.received(ToClient.Latest.class)).singleElement().matches(latest -> latest.proof() != null);
    }

    private void closeATopicAfterAnAppWideSlice() {
        node.certify(node.firstSlice(node.guest, SECRETS, PublisherId.APP_WIDE));
        node.enact(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0")));
        node.syncAndRun();
    }

    private FakeClient askForTheLastAppWideSlice(FakeNode.App app) {
        FakeClient client = node.connect(app);
        client.ask(
                new ToNode.SequenceQuery(1, new PublisherId(app.credential().app(), 0, PublisherId.APP_WIDE), SECRETS));
        node.syncAndRun();
        return client;
    }

    @Test
    void aLiveSubscriptionEndsWithTheRightAndOthersGoOn() {
        FakeClient bank = node.connect(node.bank).withCredit();
        guest.subscribe(SECRETS, 2);
        bank.subscribe(SECRETS, 2);
        node.enact(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0/bank")));
        node.syncAndRun();
        node.certify(node.slice(node.customs, SECRETS, 1, "news"));
        node.syncAndRun();

        assertThat(bank.heightsDelivered(SECRETS)).containsExactly(3L);
        assertThat(guest.heightsDelivered(SECRETS)).isEmpty();
        assertThat(guest.received(ToClient.Failed.class))
                .extracting(ToClient.Failed::problem)
                .containsExactly(QueryError.FORBIDDEN);
    }

    @Test
    void aRevokedAppGetsTheProofOfThatAndNoMore() {
        FakeClient customs = node.connect(node.customs).withCredit();
        customs.subscribe(Catalog.GOVERNANCE_PARTITION, 4);
        node.enact(new Revoke("member-0", "customs", null));
        node.syncAndRun();
        node.createTopic("later", 1);
        node.syncAndRun();
        customs.publish(node.slice(node.customs, SECRETS, 1, "more"));

        assertAllIsRefused(customs);
        assertThat(customs.heightsDelivered(Catalog.GOVERNANCE_PARTITION)).containsExactly(5L);
        assertThat(customs.refusals()).containsExactly(Refusal.FORBIDDEN);
        assertThat(node.submitted).isEmpty();
    }

    /** P9: its requests would otherwise fill its member's queue, just when all the other apps need the next key. */
    @Test
    void aRevokedAppsRequestForAKeyNeverReachesTheKeeper() {
        FakeClient customs = node.connect(node.customs);
        var request = new ToNode.GrantQuery(1, node.customs.credential(), KeyPass.NONE, 0, AppSet.of("member-0"));
        customs.ask(request);
        node.enact(new Revoke("member-0", "customs", null));
        node.syncAndRun();
        customs.ask(request);
        node.run();

        assertThat(customs.received(ToClient.KeyRefused.class))
                .extracting(ToClient.KeyRefused::reason)
                .as("this node's keeper says to all that it lacks the secret")
                .containsExactly(KeyRefusal.LACKS_SECRET, KeyRefusal.FORBIDDEN);
    }

    private void assertAllIsRefused(FakeClient client) {
        List<ToNode> questions = List.of(
                new ToNode.Subscribe(1, List.of(new PartitionHeight(SECRETS, 0))),
                new ToNode.Fetch(2, SECRETS, 0, 2, 1 << 20),
                new ToNode.HeadProofQuery(3, SECRETS),
                new ToNode.CheckpointQuery(4, SECRETS, 0),
                new ToNode.Locate(5, SECRETS, 0),
                new ToNode.LocateTime(6, SECRETS, 0),
                new ToNode.EndsQuery(10, TOPIC, Accumulator.EMPTY_ROOT),
                new ToNode.SequenceQuery(7, node.customs.publisher(), SECRETS));
        questions.forEach(client::ask);
        client.ask(new ToNode.HeadQuery(8, List.of(SECRETS)));
        client.ask(new ToNode.OwedHeadQuery(9, List.of(SECRETS)));
        node.syncAndRun();

        assertThat(client.received(ToClient.Failed.class))
                .hasSameSizeAs(questions)
                .allMatch(failed -> failed.problem() == QueryError.FORBIDDEN);
        assertThat(client.received(ToClient.Heads.class))
                .hasSize(2)
                .allMatch(heads -> heads.heights().equals(List.of(new PartitionHeight(SECRETS, 0))));
        assertThat(client.heightsDelivered(SECRETS)).isEmpty();
    }
}
