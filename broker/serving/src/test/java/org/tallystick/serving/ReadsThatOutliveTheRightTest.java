package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A node reads nothing for a client that has stopped reading its socket. So the client chooses when its questions are answered. */
class ReadsThatOutliveTheRightTest {
    private static final String TOPIC = "member-0.secrets";
    private static final int SECRETS = 9;
    private static final String BEFORE = "published while it could read";
    private static final String AFTER = "published after it lost the right";

    private final FakeNode node = new FakeNode();
    private final FakeClient reader = node.connect(node.customs);

    ReadsThatOutliveTheRightTest() {
        node.createTopic(TOPIC, 1);
        node.certify(node.slice(node.bank, SECRETS, 0, BEFORE));
        node.syncAndRun();
    }

    @Test
    void anAppThatKeepsReadingGetsNothingNewOnceItIsOffTheList() {
        fetchAround(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0/bank")));

        assertThat(fetched()).containsExactly(BEFORE);
    }

    @Test
    void anAppThatStallsGetsNothingNewOnceItIsOffTheList() {
        reader.setReading(false);
        fetchAround(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0/bank")));

        assertThat(fetched()).doesNotContain(AFTER);
    }

    @Test
    void anAppThatStallsGetsNothingNewOnceItIsRevoked() {
        reader.setReading(false);
        fetchAround(new Revoke("member-0", "customs", null));

        assertThat(fetched()).doesNotContain(AFTER);
    }

    @Test
    void norDoesItLearnHowFarTheLogHasComeSince() {
        reader.setReading(false);
        reader.ask(new ToNode.CheckpointQuery(2, SECRETS, 0));
        reader.ask(new ToNode.LocateTime(3, SECRETS, 0));
        reader.ask(new ToNode.SequenceQuery(4, node.bank.publisher(), SECRETS));
        fetchAround(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0/bank")));

        assertThat(reader.received(ToClient.Answer.class)).hasSize(4).allMatch(ToClient.Failed.class::isInstance);
    }

    /** The batch names the height of the decision that took the reader off the list, which this node has yet to get. */
    @Test
    void norFromANodeThatHasTheMessageBeforeTheDecision() {
        node.namedHeight = node.height(Catalog.GOVERNANCE_PARTITION) + 1;
        node.certify(node.slice(node.bank, SECRETS, 1, AFTER));
        node.syncAndRun();

        reader.ask(new ToNode.Fetch(1, SECRETS, 0, Retention.UNLIMITED, Integer.MAX_VALUE));
        node.syncAndRun();

        assertThat(fetched()).doesNotContain(AFTER);
    }

    @Test
    void suchANodeStillServesAllThatCameBefore() {
        certifyUnderAMissingDecision();
        node.restart();
        node.serving.standingChanged(Standing.CUT_OFF);
        node.run();
        FakeClient late = node.connect(node.customs).withCredit();

        late.subscribe(SECRETS, 0);
        late.ask(new ToNode.Fetch(1, SECRETS, 0, Retention.UNLIMITED, Integer.MAX_VALUE));
        late.ask(new ToNode.Fetch(2, SECRETS, 1, Retention.UNLIMITED, Integer.MAX_VALUE));
        node.syncAndRun();

        assertThat(late.heightsDelivered(SECRETS)).containsExactly(1L);
        assertThat(late.received(ToClient.Fetched.class))
                .map(answer ->
                        answer.range() == null ? 0 : answer.range().last().height())
                .containsExactly(1L, 0L);
    }

    @Test
    void itShowsNoHashOfTheMessageEither() {
        certifyUnderAMissingDecision();
        node.checkpoint(SECRETS, 0);

        reader.ask(new ToNode.HeadProofQuery(1, SECRETS));
        reader.ask(new ToNode.SequenceQuery(2, node.bank.publisher(), SECRETS));
        reader.ask(new ToNode.CheckpointQuery(3, SECRETS, 0));
        node.syncAndRun();

        assertThat(reader.received(ToClient.HeadProof.class))
                .singleElement()
                .matches(head -> head.possiblyStale()
                        && head.proof() != null
                        && head.proof().chain().getLast().height() == 1);
        assertThat(reader.received(ToClient.Failed.class))
                .map(ToClient.Failed::id)
                .containsExactlyInAnyOrder(2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onceItHasTheDecisionItGoesOnForThoseWhoStillMayRead(boolean comesInTheSameTurn) {
        FakeClient entitled = node.connect(node.bank).withCredit();
        entitled.subscribe(SECRETS, 0);
        reader.withCredit().subscribe(SECRETS, 0);
        node.syncAndRun();

        if (comesInTheSameTurn) {
            node.enact(new Revoke("member-0", "customs", null));
            node.namedHeight = node.height(Catalog.GOVERNANCE_PARTITION);
            node.certify(node.slice(node.bank, SECRETS, 1, AFTER));
        } else {
            certifyUnderAMissingDecision();
            assertThat(entitled.heightsDelivered(SECRETS)).containsExactly(1L);
            node.namedHeight = 0;
            node.enact(new Revoke("member-0", "customs", null));
        }
        node.syncAndRun();

        assertThat(entitled.heightsDelivered(SECRETS)).containsExactly(1L, 2L);
        assertThat(reader.heightsDelivered(SECRETS)).containsExactly(1L);
    }

    private void certifyUnderAMissingDecision() {
        node.namedHeight = node.height(Catalog.GOVERNANCE_PARTITION) + 1;
        node.certify(node.slice(node.bank, SECRETS, 1, AFTER));
        node.syncAndRun();
    }

    private void fetchAround(Change endOfTheRight) {
        reader.ask(new ToNode.Fetch(1, SECRETS, 0, Retention.UNLIMITED, Integer.MAX_VALUE));
        node.syncAndRun();
        node.enact(endOfTheRight);
        node.syncAndRun();
        node.certify(node.slice(node.bank, SECRETS, 1, AFTER));
        node.syncAndRun();
        reader.setReading(true);
        node.syncAndRun();
    }

    private List<String> fetched() {
        return reader.received(ToClient.Fetched.class).stream()
                .flatMap(answer -> Stream.ofNullable(answer.range()))
                .flatMap(range -> range.batches().stream())
                .flatMap(batch -> batch.slices().stream())
                .flatMap(slice -> slice.records().toList().stream())
                .map(record -> new String(record, StandardCharsets.UTF_8))
                .toList();
    }
}
