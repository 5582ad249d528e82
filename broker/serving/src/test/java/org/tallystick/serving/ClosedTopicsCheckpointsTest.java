package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * The right to read "covers messages, headers, heights and others' sequence numbers". The stranger here has never had the right to
 * read the topic or to publish to it, so it has no sequence number of its own there.
 */
class ClosedTopicsCheckpointsTest {
    private static final String TOPIC = "member-0.secrets";
    private static final int SECRETS = 9;
    private static final long FIRST_MILLIS = 60_000;
    private static final long SECOND_MILLIS = 120_000;

    private final FakeNode node = new FakeNode();
    private final FakeClient stranger;

    ClosedTopicsCheckpointsTest() {
        node.createTopic(TOPIC, 1);
        node.enact(new SetAccess(TOPIC, Right.READ, AppSet.of("member-0/bank")));
        node.enact(new SetAccess(TOPIC, Right.PUBLISH, AppSet.of("member-0/bank")));
        node.certify(node.slice(node.bank, SECRETS, 0, "one", "two"));
        node.timeMillis = FIRST_MILLIS;
        node.checkpoint(SECRETS, 0);
        node.certify(node.slice(node.bank, SECRETS, 2, "three", "four", "five"));
        node.timeMillis = SECOND_MILLIS;
        node.checkpoint(SECRETS, 0);
        node.syncAndRun();
        stranger = node.connect(node.customs);
    }

    @Test
    void aStrangerThatAsksForACheckpointGetsNone() {
        stranger.ask(new ToNode.CheckpointQuery(1, SECRETS, 0));
        node.syncAndRun();

        assertThat(stranger.received(ToClient.LatestCheckpoint.class)).isEmpty();
    }

    @Test
    void aStrangerThatAsksAboutIdsThatItHasMadeUpGetsNoneEither() {
        for (long expiry : List.of(FIRST_MILLIS, SECOND_MILLIS)) {
            var madeUp = new PublisherId(node.customs.credential().app(), 0, expiry);
            stranger.ask(new ToNode.FinalSequenceQuery(expiry, madeUp, SECRETS));
        }
        node.syncAndRun();

        assertThat(stranger.received(ToClient.FinalSequence.class).stream()
                        .flatMap(answer -> Stream.ofNullable(answer.proof()))
                        .map(proof -> "height "
                                + proof.checkpoint().batch().header().height() + ", "
                                + proof.checkpoint().batch().header().firstOffset() + " messages by time "
                                + proof.checkpoint().batch().header().timeMillis() + ", the bank's sequence number "
                                + proof.rows()
                                        .entryOf(node.bank.publisher())
                                        .orElseThrow()
                                        .nextSequence()))
                .isEmpty();
    }

    /** Once its own messages are trimmed, the proof of its last number is the latest checkpoint, for as long as the topic lives. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFormerPublisherCannotFollowTheTopicByAskingAboutItself(boolean hasLostItsRight) {
        int inbox = SECRETS + 1;
        node.createTopic("member-0.inbox", 1);
        var resent = node.slice(node.customs, inbox, 0, "one");
        node.certify(resent);
        node.enact(new SetAccess("member-0.inbox", Right.READ, AppSet.of("member-0/bank")));
        if (hasLostItsRight) {
            node.enact(new SetAccess("member-0.inbox", Right.PUBLISH, AppSet.of("member-0/bank")));
        }
        node.checkpoint(inbox, 1);
        node.syncAndRun();
        FakeClient former = node.connect(node.customs);

        former.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), inbox));
        former.publish(resent);
        node.syncAndRun();
        node.serving.passed(resent.header());
        node.syncAndRun();

        assertThat(former.received(ToClient.Latest.class)).hasSize(hasLostItsRight ? 0 : 1);
        assertThat(former.received(ToClient.SliceTrimmed.class).isEmpty()).isEqualTo(hasLostItsRight);
    }

    @Test
    void anAppThatMayOnlyPublishStillGetsItsProof() {
        node.createTopic("member-0.inbox", 1);
        node.enact(new SetAccess("member-0.inbox", Right.READ, AppSet.of("member-0/bank")));
        node.checkpoint(SECRETS + 1, 0);
        node.syncAndRun();

        var own = new PublisherId(node.customs.credential().app(), 0, SECOND_MILLIS);
        stranger.ask(new ToNode.FinalSequenceQuery(1, own, SECRETS + 1));
        node.syncAndRun();

        assertThat(stranger.received(ToClient.FinalSequence.class).getFirst().proof())
                .isNotNull();
    }

    /** A client would take one for a lie, since such an ID has not expired. */
    @Test
    void aboutANamedIdItGetsItsRowAndNoProofOfAbsence() {
        FakeClient bank = node.connect(node.bank);

        bank.ask(new ToNode.FinalSequenceQuery(1, node.bank.publisher(), SECRETS));
        node.syncAndRun();

        assertThat(bank.received(ToClient.FinalSequence.class)).isEmpty();
        assertThat(bank.received(ToClient.Latest.class))
                .singleElement()
                .extracting("expired.entry.nextSequence")
                .isEqualTo(5L);
    }

    @Test
    void theRowsOfACheckpointAreWorkedOutOnceAndThoseOfTheNextAnew() {
        var log = new LogReader(node.history, node.inspector::roster, Long.MAX_VALUE);
        var shown = new CheckpointRows();
        SequenceProof first = log.unchangedRow(SECRETS, node.bank.publisher(), shown);
        assertThat(log.unchangedRow(SECRETS, node.bank.publisher(), shown))
                .extracting(SequenceProof::rows)
                .isSameAs(Objects.requireNonNull(first).rows());

        node.certify(node.slice(node.bank, SECRETS, 5, "six"));
        node.checkpoint(SECRETS, 0);
        node.syncAndRun();

        assertThat(log.unchangedRow(SECRETS, node.bank.publisher(), shown))
                .extracting("entry.nextSequence")
                .isEqualTo(6L);
    }
}
