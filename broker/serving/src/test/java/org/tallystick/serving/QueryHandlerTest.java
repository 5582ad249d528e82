package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class QueryHandlerTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient client = node.connect(node.customs);

    @Test
    void answersCoverWhatWasAnnouncedButNotYetStored() {
        node.certify(node.slice(node.customs, 1, 0, "a", "b"));
        node.sync();
        node.certify(node.slice(node.customs, 1, 2, "c"));
        node.run();
        client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), 1));
        client.ask(new ToNode.Locate(2, 1, 2));
        client.ask(new ToNode.HeadProofQuery(3, 1));
        client.ask(new ToNode.HeadQuery(4, List.of(1, 2, 77)));
        node.run();
        node.syncAndRun();

        assertThat(client.received(ToClient.Latest.class))
                .extracting(latest ->
                        Objects.requireNonNull(latest.proof()).header().nextSequence())
                .containsExactly(3L);
        assertThat(client.received(ToClient.Located.class)).containsExactly(new ToClient.Located(2, 1, 2));
        assertThat(client.received(ToClient.HeadProof.class))
                .extracting(
                        head -> Objects.requireNonNull(head.proof()).header().height())
                .containsExactly(2L);
        assertThat(client.received(ToClient.Heads.class).getFirst().heights())
                .extracting(PartitionHeight::height)
                .containsExactly(2L, 0L, 0L);
    }

    @Test
    void whatTheLogLacksIsAnsweredAsNone() {
        node.certifyEach(1, 1);
        node.syncAndRun();
        client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), 1));
        client.ask(new ToNode.Locate(2, 1, 1));
        client.ask(new ToNode.HeadProofQuery(3, 2));
        client.ask(new ToNode.Locate(4, 9, 0));
        node.run();

        assertThat(client.received())
                .contains(
                        new ToClient.Latest(1, 1, null),
                        new ToClient.Located(2, 1, 0),
                        new ToClient.HeadProof(3, 2, null),
                        new ToClient.Failed(4, 9, QueryError.UNKNOWN_PARTITION));
    }

    @Test
    void headsAndCheckpointsNameTheLastRecovery() {
        node.serving.recoveryLearned(new JournalRecord.RecoveryStatus(0, 0, new RecoveryBases(3, List.of())));
        client.ask(new ToNode.HeadProofQuery(1, 1));
        client.ask(new ToNode.CheckpointQuery(2, 1, 0));
        node.run();

        assertThat(client.received())
                .contains(new ToClient.HeadProof(1, 1, null, 3), new ToClient.LatestCheckpoint(2, 1, null, null, 3));
    }

    @Test
    void oldAndNewConnectionsHearOfARecoveryAndOfWhatTheOneBeforeKept() {
        var hash = new Digest(1, 2, 3, 4);
        long view = LeaderSchedule.firstViewOf(1, 4);
        var first = new RecoveryBases(1, List.of(new RecoveryBases.Base(1, 0, 2, hash)));
        var bases = new RecoveryBases(3, List.of(new RecoveryBases.Base(1, view, 7, hash)), List.of(first));
        var plan = new RecoveryPlan(0, 3, List.of(), bases.digest(), 0, List.of());
        var signed = new SignedRecovery(new ApprovedRecovery(plan, List.of()), bases);
        node.serving.recoveryLearned(JournalRecord.RecoveryStatus.NONE.withEnacted(signed));
        node.syncAndRun();
        FakeClient later = node.connect(node.bank);
        later.ask(new ToNode.RecoveryQuery(1));
        node.run();

        var news = new ToClient.StandingIs(Standing.CURRENT, 3);
        assertThat(client.received()).contains(news);
        assertThat(later.received()).containsExactly(news, new ToClient.RecoveryProof(1, signed));
    }

    @Test
    void aRestartedNodeSaysNothingAboutTheLogUntilItHasCaughtUp() {
        node.certifyEach(1, 2);
        node.syncAndRun();
        node.restart();
        FakeClient early = node.connect(node.customs).withCredit();
        early.subscribe(1, 0);
        early.ask(new ToNode.HeadQuery(1, List.of(1)));
        early.ask(new ToNode.SequenceQuery(2, node.bank.publisher(), 1));
        early.publish(node.slice(node.customs, 1, 0, "release"));
        early.ask(new ToNode.Ping(3));
        node.run();

        assertThat(early.received())
                .containsExactly(
                        new ToClient.StandingIs(Standing.CATCHING_UP),
                        new ToClient.Subscribed(0),
                        new ToClient.Failed(0, 1, QueryError.UNAVAILABLE),
                        new ToClient.Failed(1, 1, QueryError.UNAVAILABLE),
                        new ToClient.Failed(2, 1, QueryError.UNAVAILABLE),
                        new ToClient.Refused(node.customs.publisher(), 1, 0, Refusal.UNAVAILABLE),
                        new ToClient.Pong(3));

        node.serving.standingChanged(Standing.CURRENT);
        node.run();
        early.subscribe(1, 0);
        node.run();
        assertThat(early.heightsDelivered(1)).containsExactly(1L, 2L);
    }

    @Test
    void aNodeThatIsCutOffSaysSoRefusesPublishesAndStillServes() {
        node.certifyEach(1, 1);
        node.serving.standingChanged(Standing.CUT_OFF);
        node.syncAndRun();
        client.publish(node.slice(node.customs, 1, 0, "release"));
        client.withCredit().subscribe(1, 0);
        node.run();

        assertThat(client.received().get(1)).isEqualTo(new ToClient.StandingIs(Standing.CUT_OFF));
        assertThat(client.refusals()).containsExactly(Refusal.UNAVAILABLE);
        assertThat(client.heightsDelivered(1)).containsExactly(1L);
    }

    @Test
    void anAnswerFoundWhileCutOffNeverGoesOutUnderABetterStanding() {
        for (boolean hasCaughtUp : List.of(false, true)) {
            int partition = hasCaughtUp ? 1 : 2;
            node.certify(node.slice(node.customs, partition, 0, "a"));
            node.serving.standingChanged(Standing.CUT_OFF);
            node.syncAndRun();
            client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), partition));

            node.serving.standingChanged(Standing.CATCHING_UP);
            if (hasCaughtUp) {
                node.certify(node.slice(node.customs, partition, 1, "b"));
                node.serving.standingChanged(Standing.CURRENT);
            }
            node.run();
            node.syncAndRun();
        }

        assertThat(client.received(ToClient.Failed.class))
                .containsExactly(new ToClient.Failed(1, 2, QueryError.UNAVAILABLE));
        assertThat(client.received(ToClient.Latest.class))
                .extracting(latest ->
                        Objects.requireNonNull(latest.proof()).header().nextSequence())
                .containsExactly(2L);
    }

    @Test
    void trueEvidenceIsAcknowledged() {
        var evidence = new Evidence(
                0,
                node.attestation(node.slice(node.customs, 1, 0, "a")),
                node.attestation(node.slice(node.customs, 1, 0, "b")),
                List.of());

        client.ask(new ToNode.Accuse(7, evidence));
        node.run();

        assertThat(client.received()).endsWith(new ToClient.EvidenceAccepted(7));
    }

    @Test
    void anAnswerWaitsForTheCertificateOfWhatTheNodeHasAttested() {
        node.heightsOwed.put(1, 1L);
        client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), 1));
        client.ask(new ToNode.HeadProofQuery(2, 1));
        node.runFor(5_000);
        assertThat(client.received(ToClient.Answer.class)).isEmpty();

        node.certify(node.slice(node.customs, 1, 0, "a"));
        node.syncAndRun();

        assertThat(client.received(ToClient.Latest.class).getFirst().proof()).isNotNull();
        assertThat(client.received(ToClient.HeadProof.class).getFirst().proof()).isNotNull();
        assertThat(client.received(ToClient.Answer.class)).noneMatch(ToClient.Answer::possiblyStale);
    }

    @Test
    void itIsMarkedIfThatCertificateDoesNotComeOrTheNodeHasForgottenWhatItAttested() {
        node.heightsOwed.put(1, 1L);
        node.heightsOwed.put(2, Long.MAX_VALUE);
        client.ask(new ToNode.SequenceQuery(1, node.customs.publisher(), 1));
        client.ask(new ToNode.HeadProofQuery(2, 2));
        node.runFor(30_000);

        assertThat(client.received(ToClient.Answer.class))
                .containsExactly(
                        new ToClient.HeadProof(2, 2, null, 0, true), new ToClient.Latest(1, 1, null, null, true));
    }

    @Test
    void theWordOnATopicsEndsCoversWhatIsAttestedAndIsWithheldByANodeThatHasForgotten() {
        node.certify(node.slice(node.customs, 2, 0, "a"));
        node.syncAndRun();
        node.heightsOwed.put(1, 3L);
        client.ask(new ToNode.EndsQuery(1, "cargo", Accumulator.EMPTY_ROOT));
        client.ask(new ToNode.EndsQuery(2, "cargo", Accumulator.EMPTY_ROOT));
        client.ask(new ToNode.EndsQuery(3, "unheard-of", Accumulator.EMPTY_ROOT));
        node.run();
        node.heightsOwed.put(2, Long.MAX_VALUE);
        client.ask(new ToNode.EndsQuery(4, "cargo", Accumulator.EMPTY_ROOT));
        node.run();

        assertThat(client.received(ToClient.Ends.class))
                .extracting(answer -> answer.ends().heights())
                .containsExactly(List.of(3L, 1L, 0L, 0L, 0L, 0L, 0L, 0L));
        assertThat(client.received(ToClient.Failed.class))
                .extracting(ToClient.Failed::problem)
                .containsExactly(QueryError.BUSY, QueryError.UNKNOWN_PARTITION, QueryError.UNAVAILABLE);
    }

    @Test
    void theWordOnATopicsEndsAlsoCoversWhatIsOnlyPrepared() {
        node.heightsBacked.put(2, 4L);
        client.ask(new ToNode.EndsQuery(1, "cargo", Accumulator.EMPTY_ROOT));
        node.run();

        assertThat(client.received(ToClient.Ends.class))
                .extracting(answer -> answer.ends().heights())
                .containsExactly(List.of(0L, 4L, 0L, 0L, 0L, 0L, 0L, 0L));
    }

    @Test
    void noWordLeavesOutAGrowthThatTheNodeHasAttested() {
        String topic = "member-0.cargo";
        node.createTopic(topic, 8);
        node.govern(node.bank, new GrowTopic(topic, 9));
        node.syncAndRun();
        node.heightsOwed.put(Catalog.GOVERNANCE_PARTITION, node.height(Catalog.GOVERNANCE_PARTITION) + 1);
        client.ask(new ToNode.EndsQuery(1, topic, Accumulator.EMPTY_ROOT));
        node.runFor(30_000);
        client.ask(new ToNode.EndsQuery(2, topic, Accumulator.EMPTY_ROOT));
        node.run();
        node.placeTopics();
        node.syncAndRun();
        client.ask(new ToNode.EndsQuery(3, topic, Accumulator.EMPTY_ROOT));
        node.run();

        assertThat(client.received(ToClient.Ends.class))
                .extracting(answer -> answer.ends().partitionCount())
                .containsExactly(9);
        assertThat(client.received(ToClient.Failed.class))
                .extracting(ToClient.Failed::problem)
                .containsExactly(QueryError.UNAVAILABLE, QueryError.UNAVAILABLE);
    }

    @Test
    void aWordWaitsForOtherDecisionsAndIsWithheldIfThoseMayBeForgotten() {
        node.heightsOwed.put(Catalog.GOVERNANCE_PARTITION, node.height(Catalog.GOVERNANCE_PARTITION) + 1);
        client.ask(new ToNode.EndsQuery(1, "cargo", Accumulator.EMPTY_ROOT));
        node.run();
        assertThat(client.received(ToClient.Answer.class)).isEmpty();

        node.createTopic("berths", 1);
        node.syncAndRun();
        node.heightsOwed.put(Catalog.GOVERNANCE_PARTITION, Long.MAX_VALUE);
        client.ask(new ToNode.EndsQuery(2, "cargo", Accumulator.EMPTY_ROOT));
        node.run();

        assertThat(client.received(ToClient.Ends.class))
                .extracting(ToClient.Ends::id)
                .containsExactly(1L);
        assertThat(client.received(ToClient.Failed.class))
                .containsExactly(new ToClient.Failed(2, 0, QueryError.UNAVAILABLE));
    }

    /** CORE-1404. */
    @Test
    void theHeightsOwedComeAtOnceAndAreMarkedIfTheNodeHasForgottenThem() {
        node.certify(node.slice(node.customs, 2, 0, "a"));
        node.syncAndRun();
        node.heightsOwed.put(1, 3L);
        node.heightsOwed.put(2, Long.MAX_VALUE);

        client.ask(new ToNode.OwedHeadQuery(1, List.of(1, 77)));
        client.ask(new ToNode.OwedHeadQuery(2, List.of(2, 1)));
        node.run();

        var owed = new PartitionHeight(1, 3);
        assertThat(client.received(ToClient.Answer.class))
                .containsExactly(
                        new ToClient.Heads(1, List.of(owed, new PartitionHeight(77, 0))),
                        new ToClient.UnsureHeads(2, List.of(new PartitionHeight(2, 1), owed)));
    }

    /** While nothing is certified every question waits, and each is put again for as long as its caller has time. */
    @Test
    void aQuestionTakesNoReaderWhileItWaitsForACertificate() {
        int questions = 1_000;
        node.heightsOwed.put(1, 1L);
        for (int id = 1; id <= questions; id++) {
            client.ask(new ToNode.SequenceQuery(id, node.customs.publisher(), 1));
        }
        node.runFor(5_000);
        assertThat(node.history.looksAtHeights).isZero();

        node.runFor(25_000);
        assertThat(client.received(ToClient.Latest.class)).hasSize(questions).allMatch(ToClient.Latest::possiblyStale);
        assertThat(node.history.looksAtHeights).isLessThanOrEqualTo(3 * questions);
    }

    @Test
    void eachWaitingQuestionIsAnsweredOnceWhatWasOwedToItIsCertified() {
        for (long owed = 1; owed <= 2; owed++) {
            node.heightsOwed.put(1, owed);
            client.ask(new ToNode.SequenceQuery(owed, node.customs.publisher(), 1));
            node.run();
        }

        for (int certified = 1; certified <= 2; certified++) {
            node.certify(node.slice(node.customs, 1, certified - 1, "a"));
            node.syncAndRun();
            assertThat(client.received(ToClient.Latest.class))
                    .hasSize(certified)
                    .noneMatch(ToClient.Latest::possiblyStale);
        }
    }
}
