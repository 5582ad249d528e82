package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.inspect.SliceVerdict;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

class PublishHandlerTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient customs = node.connect(node.customs);

    @Test
    void aSliceIsAcknowledgedWhenCertifiedWithoutWaitingForThisNodesDisk() {
        FakeClient bystander = node.connect(node.bank);
        Submission release = node.slice(node.customs, 1, 0, "release 4711", "release 4712");
        customs.publish(release);
        node.runShard();
        assertThat(node.submitted).hasSize(1);
        assertThat(customs.offsetsLogged()).isEmpty();

        node.certify(node.slice(node.bank, 1, 0, "a", "b", "c"), release);
        node.runShard();

        assertThat(customs.offsetsLogged()).containsExactly(3L);
        assertThat(customs.received(ToClient.Logged.class).getFirst().recordHashes())
                .isEqualTo(release.slice().records().hashes());
        assertThat(bystander.offsetsLogged()).isEmpty();
        assertThat(node.reads).isEmpty();
    }

    @Test
    void aConnectionOutlivesAnyNumberOfRenewedIds() {
        publishUnderMoreIdsThanAreKept(id -> node.expiringSlice(node.customs, id));
    }

    @Test
    void aConnectionOutlivesAnyNumberOfNamedIds() {
        publishUnderMoreIdsThanAreKept(id -> node.firstSlice(
                node.customs, 1, new PublisherId(node.customs.credential().app(), id)));
    }

    private void publishUnderMoreIdsThanAreKept(IntFunction<Submission> firstSliceOf) {
        UnaryOperator<Submission> tagger = node.tagger(node.customs);
        int ids = PublishHandler.MAX_PUBLISHERS + 10;

        for (int id = 1; id <= ids; id++) {
            Submission slice = tagger.apply(firstSliceOf.apply(id));
            customs.publish(slice);
            node.runShard();
            node.certify(slice);
            node.runShard();
        }

        assertThat(customs.refusals()).isEmpty();
        assertThat(customs.offsetsLogged()).hasSize(ids);
    }

    @Test
    void anotherAppsSliceIsRefusedEvenIfItIsGenuine() {
        Submission banks = node.slice(node.bank, 1, 0, "pay");
        customs.publish(banks);
        node.certify(banks);
        node.run();

        assertThat(customs.refusals()).containsExactly(Refusal.NOT_AUTHENTIC);
        assertThat(customs.offsetsLogged()).isEmpty();
        assertThat(node.submitted).isEmpty();
    }

    @Test
    void aWrongSignatureEndsTheWorkOnItsMessage() {
        Submission forged = node.slice(node.customs, node.bank.keys().signing(), 1, 0, List.of(new byte[1]));
        customs.publish(forged, node.slice(node.customs, 2, 0, "genuine"));

        assertThat(customs.refusals()).containsExactly(Refusal.NOT_AUTHENTIC, Refusal.BUSY);
        assertThat(node.submitted).isEmpty();
    }

    @Test
    void aClientThatKeepsForgingIsDropped() {
        Submission forged = node.slice(node.customs, node.bank.keys().signing(), 1, 0, List.of(new byte[1]));
        for (int i = 0; i < PublishHandler.MAX_FORGERIES; i++) {
            customs.publish(forged);
        }
        assertThat(customs.closedBecause).isNull();

        customs.publish(forged);

        assertThat(customs.closedBecause).contains("not authentic");
    }

    @Test
    void slicesTurnedAwayUncheckedAreNoForgeries() {
        // The clock stands still, so this uses up the signature checks that the member's apps share.
        Submission untagged = node.slice(node.customs, 1, 0, "release");
        assertThat(IntStream.range(0, 2_000).mapToObj(_ -> node.inspector.inspect(untagged, false)))
                .contains(SliceVerdict.Declined.UNCHECKED);

        for (int i = 0; i <= PublishHandler.MAX_FORGERIES; i++) {
            customs.publish(untagged);
        }

        assertThat(customs.closedBecause).isNull();
        assertThat(customs.refusals()).hasSize(PublishHandler.MAX_FORGERIES + 1).containsOnly(Refusal.BUSY);
    }

    @Test
    void aFullReplicaAsksForAResend() {
        node.isReplicaFull = true;
        customs.publish(node.slice(node.customs, 1, 0, "release"));

        assertThat(customs.refusals()).containsExactly(Refusal.BUSY);
    }

    @Test
    void aResendCutDifferentlyGetsTheOriginalSliceAndThenTheLatest() {
        node.certify(
                node.slice(node.customs, 1, 0, "a"),
                node.slice(node.customs, 1, 1, "b", "c"),
                node.slice(node.customs, 1, 3, "d"));
        node.certify(node.slice(node.customs, 1, 4, "e"), node.slice(node.bank, 1, 0, "x"));
        node.syncAndRun();

        Submission resend = node.slice(node.customs, 1, 2, "c", "d");
        customs.publish(resend);
        node.serving.passed(resend.header());
        node.run();

        assertThat(customs.offsetsLogged()).containsExactly(1L, 4L);
    }

    @Test
    void aResendOfWhatThisNodeHasAcknowledgedNeedsNoSearch() {
        Submission first = node.slice(node.customs, 1, 0, "a", "b");
        customs.publish(first);
        node.certify(first);
        node.certify(node.slice(node.customs, 1, 2, "c"));
        node.syncAndRun();

        Submission resend = node.slice(node.customs, 1, 1, "b");
        customs.publish(resend);
        node.serving.passed(resend.header());
        node.run();

        assertThat(customs.offsetsLogged()).containsExactly(0L, 2L, 0L, 2L);
        assertThat(node.history.searches).isZero();
    }

    @Test
    void aWrongHintOfWhereASliceLiesOnlyCostsTheSearch() {
        Submission second = node.slice(node.customs, 1, 1, "b");
        node.certify(node.slice(node.customs, 1, 0, "a"));
        node.certify(second);
        node.syncAndRun();
        var log = new LogReader(node.history, node.inspector::roster, Long.MAX_VALUE);

        for (long hint : List.of(1L, 3L)) {
            assertThat(log.whatPassed(second.header(), hint))
                    .extracting(found -> ((ToClient.Logged) found).proof().header())
                    .containsExactly(second.header());
        }
    }

    @Test
    void aResendWaitsForTheStoredLogToCatchUpWithTheAnnouncements() {
        Submission release = node.slice(node.customs, 1, 0, "release");
        node.certify(release);
        node.run();
        customs.publish(release);
        node.serving.passed(release.header());
        node.run();
        node.run();
        assertThat(customs.received()).as("only the standing").hasSize(1);

        node.syncAndRun();

        assertThat(customs.offsetsLogged()).containsExactly(0L);
    }

    @Test
    void aResendIsRefusedInTheEndIfTheDiskNeverCatchesUp() {
        Submission release = node.slice(node.customs, 1, 0, "release");
        node.certify(release);
        node.run();
        customs.publish(release);
        node.serving.passed(release.header());
        for (int i = 0; i < 1000; i++) {
            node.run();
        }

        assertThat(customs.refusals()).containsExactly(Refusal.UNAVAILABLE);
        assertThat(node.timers).isEmpty();
    }

    @Test
    void aGapComesWithProofOfWhereTheLogStands() {
        node.certify(node.slice(node.customs, 1, 0, "a", "b"));
        node.syncAndRun();
        Submission early = node.slice(node.customs, 1, 5, "f");
        customs.publish(early);
        node.serving.refused(early.header(), Refusal.SEQUENCE_GAP);
        node.run();

        assertThat(customs.refusals()).containsExactly(Refusal.SEQUENCE_GAP);
        assertThat(customs.received(ToClient.Logged.class))
                .extracting(logged -> logged.proof().header().nextSequence())
                .containsExactly(2L);
    }

    @Test
    void everyOpenConnectionOfAPublisherHearsAndAClosedOneDoesNot() {
        FakeClient second = node.connect(node.customs);
        FakeClient gone = node.connect(node.customs);
        Submission release = node.slice(node.customs, 1, 0, "release");
        List.of(customs, second, gone).forEach(client -> client.publish(release));
        gone.hangUp();
        node.certify(release);
        node.run();

        assertThat(customs.offsetsLogged()).containsExactly(0L);
        assertThat(second.offsetsLogged()).containsExactly(0L);
        assertThat(gone.offsetsLogged()).isEmpty();
    }
}
