package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class TrimmingTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient client = node.connect(node.customs).withCredit();

    private List<Long> trimPoints() {
        return client.received(ToClient.Trimmed.class).stream()
                .map(trimmed -> trimmed.proof().checkpoint().start().height())
                .toList();
    }

    private void resend(long sequence) {
        Submission slice = node.slice(node.customs, 1, sequence, "again");
        client.publish(slice);
        node.serving.passed(slice.header());
        node.run();
    }

    @Test
    void aCheckpointIsDeliveredLikeAnyBatch() {
        client.subscribe(1, 0);
        node.certifyEach(1, 2);
        node.checkpoint(1, 0);
        node.certifyEach(1, 1);
        node.run();

        assertThat(client.heightsDelivered(1)).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void aSubscriberThatWasAwayTooLongGetsTheProofAndCanGoOnFromIt() {
        node.certifyEach(1, 5);
        node.checkpoint(1, 3);
        node.syncAndRun();
        client.subscribe(1, 2);
        node.run();
        node.certifyEach(1, 1);
        node.syncAndRun();
        assertThat(trimPoints()).containsExactly(3L);
        assertThat(client.heightsDelivered(1)).isEmpty();

        client.subscribe(1, 3);
        node.run();

        assertThat(client.heightsDelivered(1)).containsExactly(4L, 5L, 6L, 7L);
        assertThat(node.damageReports).isEmpty();
    }

    @Test
    void whatWasKeptInMemoryForASlowReaderIsNotServedOnceItIsTrimmed() {
        node.connect(node.bank).subscribe(1, 0);
        node.certifyEach(1, 5);
        node.checkpoint(1, 3);
        node.syncAndRun();

        client.subscribe(1, 2);
        node.run();

        assertThat(client.heightsDelivered(1)).isEmpty();
        assertThat(trimPoints()).containsExactly(3L);
    }

    @Test
    void trimmingThatOvertakesAReaderIsAProvenGapAndNotDamage() {
        node.certifyRange(1, 200, 10);
        node.certifyRange(1, 200, 10);
        node.age();
        client.subscribe(1, 0);
        node.backlogReads.remove().run();
        node.checkpoint(1, 300);
        node.history.beforeNextRead = node::sync;
        node.run();

        assertThat(client.heightsDelivered(1)).hasSize(200);
        assertThat(trimPoints()).containsExactly(300L);
        assertThat(node.damageReports).isEmpty();
    }

    @Test
    void whenTheReplicaJumpsToATrimPointALiveSubscriberIsToldAndNotJustMovedOn() {
        client.subscribe(1, 0);
        node.certifyEach(1, 1);
        node.syncAndRun();
        node.isSkipping = true;
        node.certifyEach(1, 4);
        node.isSkipping = false;
        node.checkpoint(1, 5);
        node.run();
        node.syncAndRun();

        assertThat(client.heightsDelivered(1)).containsExactly(1L);
        assertThat(trimPoints()).containsExactly(5L);
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatLevel.THIRD, FormatLevel.FOURTH})
    void aFetchGetsOneRangeTheProofOfAGapOrNothing(int level) {
        node.certifyEach(1, 5);
        node.checkpoint(1, 2);
        node.syncAndRun();
        FakeClient fetcher = node.connect(node.bank, level);
        fetcher.ask(new ToNode.Fetch(1, 1, 3, 4, 1));
        fetcher.ask(new ToNode.Fetch(2, 1, 1, 4, 1));
        fetcher.ask(new ToNode.Fetch(3, 1, 6, 9, 1));
        node.run();

        assertThat(fetcher.received(ToClient.Fetched.class))
                .extracting(fetched -> fetched.id() + ": "
                        + Optional.ofNullable(fetched.range())
                                .map(range -> range.last().height())
                                .orElse(0L))
                .containsExactlyInAnyOrder("1: 4", "3: 0");
        assertThat(fetcher.received(ToClient.Trimmed.class))
                .extracting(ToClient.Trimmed::id)
                .containsExactly(2L);
        assertThat(fetcher.replies)
                .as("only the one range is slim, and only for a client that can read that")
                .filteredOn(reply -> !Arrays.equals(reply.messages().getFirst().encode(), reply.bytes()))
                .hasSize(level == FormatLevel.FOURTH ? 1 : 0);
    }

    @Test
    void aTrimmedOffsetOrTimeIsLocatedAtTheFirstKeptBatch() {
        for (int i = 1; i <= 5; i++) {
            node.timeMillis = 1000L * i;
            node.certifyEach(1, 1);
        }
        node.checkpoint(1, 2);
        node.syncAndRun();
        client.ask(new ToNode.Locate(1, 1, 0));
        client.ask(new ToNode.Locate(2, 1, 5));
        client.ask(new ToNode.LocateTime(3, 1, 0));
        client.ask(new ToNode.LocateTime(4, 1, 3001));
        client.ask(new ToNode.LocateTime(5, 1, 5001));
        node.run();

        assertThat(client.received(ToClient.Located.class))
                .extracting(ToClient.Located::height)
                .containsExactly(3L, 0L, 3L, 4L, 0L);
    }

    @Test
    void theLatestCheckpointIsShownToExtendASavedPosition() {
        client.subscribe(1, 0);
        node.certifyEach(1, 7);
        node.checkpoint(1, 2);
        node.syncAndRun();
        Digest saved =
                client.received(ToClient.Deliver.class).get(4).range().last().hash();
        List.of(5L, 0L, 2L, 8L).forEach(height -> client.ask(new ToNode.CheckpointQuery(height, 1, height)));
        node.run();

        List<ToClient.LatestCheckpoint> answers = client.received(ToClient.LatestCheckpoint.class);
        assertThat(Objects.requireNonNull(answers.getFirst().path()).rootFrom(saved))
                .isEqualTo(Objects.requireNonNull(answers.getFirst().proof())
                        .checkpoint()
                        .here()
                        .historyRoot());
        assertThat(answers.subList(1, 4)).allMatch(answer -> answer.proof() != null && answer.path() == null);
    }

    @Test
    void aPublisherWhoseSlicesAreAllGoneStillGetsProofOfItsSequenceNumber() {
        node.certify(node.slice(node.customs, 1, 0, "a", "b"), node.slice(node.bank, 1, 0, "x"));
        node.checkpoint(1, 1);
        node.syncAndRun();
        client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), 1));
        resend(1);

        SequenceProof proof =
                client.received(ToClient.SliceTrimmed.class).getFirst().proof();
        assertThat(proof.entry()).isEqualTo(new SequenceEntry(node.customs.publisher(), 0, 2));
        assertThat(proof.rows()
                        .areAllOf(
                                node.customs.publisher().app().member(),
                                proof.trim().checkpoint().start()))
                .isTrue();
        assertThat(proof.rows().entries()).contains(proof.entry());
        assertThat(client.received(ToClient.Latest.class))
                .extracting(latest -> Objects.requireNonNull(latest.expired()).entry())
                .containsExactly(proof.entry());
    }

    @Test
    void aResendWhoseSliceIsTrimmedDuringTheLookUpGetsExpiredAndTheLatestSlice() {
        node.certify(node.slice(node.customs, 1, 0, "a"));
        node.certify(node.slice(node.customs, 1, 1, "b"));
        node.syncAndRun();
        node.history.beforeNextRead = () -> {
            node.checkpoint(1, 1);
            node.sync();
        };
        resend(0);

        assertThat(client.received(ToClient.SliceTrimmed.class)).hasSize(1);
        assertThat(client.offsetsLogged()).containsExactly(1L);
        assertThat(node.damageReports).isEmpty();
    }
}
