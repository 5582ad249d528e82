package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/** A recovery gives up all but the first batch. The home member has kept their certificates. */
class ReadingAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    ReadingAfterALossTest() {
        exchange.write(FIRST_ID, "kept");
    }

    @Test
    void theEndIsThatOfTheNewLogThoughTheLostOneWasLonger() {
        exchange.write(FIRST_ID, "lost");
        exchange.write(FIRST_ID, "lost too");
        CertifiedHeader lost = CertifiedHeader.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.home().says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                ? new ToClient.HeadProof(head.id(), FIRST_ID, lost)
                : message;

        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(3000);

        assertThat(app.texts()).containsExactly("next");
    }

    /** A register is read in the same way, at the offset that its last slice proves. */
    @Test
    void aMessageThatIsLookedUpByItsOffsetIsThatOfTheNewLog() {
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.home().says = message ->
                message instanceof ToClient.Fetched real ? new ToClient.Fetched(real.id(), FIRST_ID, lost) : message;

        var found = exchange.await(app.engine.queries().receiptAt(FIRST, 1));
        var logged = exchange.await(app.engine.queries().receiptOfLogged(FIRST, 1));

        assertThat(List.of(found.orElseThrow().chainHash(), logged.orElseThrow().chainHash()))
                .containsOnly(last().last().hash());
    }

    @Test
    void aSubscriberThatStartsBeyondTheEndDoesNotWaitAtALostHead() {
        exchange.write(FIRST_ID, "lost");
        exchange.write(FIRST_ID, "lost too");
        CertifiedHeader lost = CertifiedHeader.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.home().says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                ? new ToClient.HeadProof(head.id(), FIRST_ID, lost)
                : message;

        app.subscriber().seek(FIRST, Start.offset(3));
        exchange.runFor(3000);
        exchange.write(FIRST_ID, "first", "second", "wanted");
        exchange.runFor(30_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("wanted");
    }

    /** Its app has read the lost message. A bare offset does not say so, and is also what a reader of the new log would give. */
    @Test
    void aBareOffsetIsTakenInTheNewLogWhereAPositionStopsTheSubscriber() {
        exchange.write(FIRST_ID, "lost");
        Position saved = Position.after(FIRST, last().last().head());
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "at the lost offset");
        exchange.write(FIRST_ID, "next");
        ScriptedExchange.App pinned = exchange.appOf(0, "pinned");

        app.subscriber().seek(FIRST, Start.offset(2));
        pinned.subscriber().seek(FIRST, saved);
        exchange.runFor(30_000);

        assertThat(app.texts()).containsExactly("next");
        assertThat(app.errors).isEmpty();
        assertThat(pinned.texts()).isEmpty();
        assertThat(pinned.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    @Test
    void aLostPositionIsNoticedThoughTheNewLogIsTrimmedAtThatVeryOffset() {
        exchange.write(FIRST_ID, "lost", "lost too");
        Position saved = Position.after(FIRST, last().last().head());
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.write(FIRST_ID, "newer");
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "next");

        app.subscriber().seek(FIRST, saved);
        exchange.runFor(3000);

        assertThat(app.errors.size() + app.gaps.size())
                .as("errors and gaps, before %s", app.texts())
                .isPositive();
    }

    @Test
    void theLatestCheckpointIsThatOfTheNewLogToo() {
        exchange.write(FIRST_ID, "lost");
        exchange.checkpoint(FIRST_ID, 0);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.checkpoint(FIRST_ID, 0);
        exchange.write(FIRST_ID, "new");
        exchange.home().says = message -> message instanceof ToClient.LatestCheckpoint real
                ? new ToClient.LatestCheckpoint(real.id(), FIRST_ID, lost, null)
                : message;

        app.subscriber().seek(FIRST, Start.latestCheckpoint());
        exchange.runFor(3000);

        assertThat(app.texts()).containsExactly("new");
    }

    @Test
    void aSubscriberThatReadLostMessagesDoesNotJumpToTheNewLogsTrimPointInSilence() {
        exchange.write(FIRST_ID, "lost", "lost too", "and lost");
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(100);
        app.engine.disconnect();
        exchange.runFor(100);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.write(FIRST_ID, "newer");
        exchange.trimEverything(FIRST_ID);

        app.engine.reconnect();
        exchange.runFor(3000);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    @Test
    void aLostCheckpointDoesNotTakeASubscriberOffTheNewLog() {
        for (int i = 0; i < 3; i++) {
            exchange.write(FIRST_ID, "lost");
        }
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(100);
        app.engine.disconnect();
        exchange.runFor(100);
        exchange.write(FIRST_ID, "next");
        answerWithTrimPoint(lost);

        app.engine.reconnect();
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("kept", "new", "next");
    }

    @Test
    void theEndIsTheKeptOneBeforeThePartitionHasANewBatch() {
        exchange.write(FIRST_ID, "lost");
        exchange.checkpoint(FIRST_ID, 1);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                    ? new ToClient.HeadProof(head.id(), FIRST_ID, lost.batch())
                    : message instanceof ToClient.LatestCheckpoint real
                            ? new ToClient.LatestCheckpoint(real.id(), FIRST_ID, lost, null)
                            : message;
        }

        LogSpan span = exchange.await(app.engine.queries().span(FIRST));
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(3000);

        assertThat(List.of(span.start().nextOffset(), span.end().nextOffset())).containsExactly(0L, 1L);
        assertThat(app.texts()).containsExactly("next");
    }

    /** The third has a retired node key, and reaches a client that has not heard of the change. */
    @Test
    void threeThatInventARecoveryDoNotMakeARunningSubscriberGiveUpWhatItHasRead() {
        assertThatASubscriberReadsOnPast(3, 3);
    }

    /** Three honest members had signed a plan before all gave it up. The liars add their own signatures. */
    @Test
    void norDoTwoThatShowAPlanWhichNobodyHasEnacted() {
        assertThatASubscriberReadsOnPast(2, 5);
    }

    /** The plan was dropped. It has the true one's number, and would give up the whole log. */
    @Test
    void aRivalPlanThatRetiredKeysCompleteDoesNotTakeTheEnactedOnesPlace() {
        exchange.log.recover(FIRST_ID, 1);
        Roster roster = exchange.latestRoster;
        var holder = new Member(
                roster.memberName(4),
                SigningKey.generate(new SplittableRandom(4711)).verifyingKey());
        CertifiedRange any = exchange.log.of(Catalog.GOVERNANCE_PARTITION).get(0);
        exchange.latestRoster = roster.with(new Amendment(
                new SeatChange(1, 4, holder, true, List.of()),
                1_000,
                new EpochProof(1, any.first(), any.certificate())));
        inventARecoveryAt(2, 5);

        var reader = exchange.app();
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(20_000);

        assertThat(reader.errors).isEmpty();
        assertThat(reader.texts()).containsExactly("kept");
        assertThat(reader.messages.get(0).possiblyStale()).isFalse();
    }

    @Test
    void aHomeThatNamesARecoveryAndNeverProvesItHoldsUpNoLookUp() {
        exchange.home().says = message -> message instanceof ToClient.StandingIs real
                ? new ToClient.StandingIs(real.standing(), 1)
                : message instanceof ToClient.RecoveryProof ? new ToClient.Pong(0) : message;
        var topic = exchange.app().engine.topic(ScriptedExchange.TOPIC);
        exchange.runFor(3_000);

        assertThat(topic).isCompleted();
    }

    private void assertThatASubscriberReadsOnPast(int liars, int signers) {
        var reader = exchange.app();
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1_000);
        inventARecoveryAt(liars, signers);
        exchange.runFor(20_000);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(5_000);

        assertThat(reader.errors).isEmpty();
        assertThat(reader.texts()).hasSize(2).endsWith("next");
    }

    private void inventARecoveryAt(int liars, int signers) {
        var invented = exchange.log.sign(new RecoveryBases(1, List.of()), signers);
        for (ScriptedNode liar : exchange.nodes.subList(0, liars)) {
            liar.says = message -> {
                if (message instanceof ToClient.StandingIs real) {
                    return new ToClient.StandingIs(real.standing(), 1);
                } else if (message instanceof ToClient.RecoveryProof real) {
                    return new ToClient.RecoveryProof(real.id(), invented);
                }
                return message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                        ? new ToClient.HeadProof(head.id(), FIRST_ID, null, 1)
                        : message;
            };
            liar.becomes(Standing.CURRENT);
        }
    }

    @Test
    void twoLiarsCannotHideBatchesByInventingARecovery() {
        inventARecoveryAt(2, 2);

        assertThat(exchange.await(app.engine.queries().span(FIRST)).end().nextOffset())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(
            value = Start.Landmark.class,
            names = {"END", "LATEST_CHECKPOINT"})
    void aSubscriberFromALandmarkTakesNoLostBatchThatContinuesIt(Start.Landmark start) {
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.await(app.subscriber().seek(FIRST, start));
        exchange.runFor(100);

        homeDelivers(lost);
        exchange.write(FIRST_ID, "new");
        exchange.runFor(3000);

        assertThat(app.texts()).endsWith("new").doesNotContain("lost");
    }

    @Test
    void itTakesThatBatchOnceAFurtherRecoveryHasBroughtItBack() {
        exchange.write(FIRST_ID, "found again");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.runFor(100);

        exchange.log.recoverWith(FIRST_ID, List.of(lost));
        exchange.write(FIRST_ID, "new");
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("found again", "new");
    }

    /** An offset is located by one member's answer, so only the certificate of the head tells of the recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLostCheckpointDoesNotTakeASubscriberOffTheNewLogsEnd(boolean startsAtAnOffset) {
        for (int i = 0; i < 3; i++) {
            exchange.write(FIRST_ID, "lost");
        }
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        answerWithTrimPoint(lost);

        exchange.await(app.subscriber().seek(FIRST, startsAtAnOffset ? new Start.Offset(2) : Start.end()));
        exchange.runFor(100);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    @Test
    void norOffTheKeptEndBeforeThePartitionHasANewBatch() {
        exchange.write(FIRST_ID, "lost");
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = CertifiedCheckpoint.of(last(), 0);
        exchange.log.recover(FIRST_ID, 1);
        answerWithTrimPoint(lost);

        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "next");
        exchange.runFor(5000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    @ParameterizedTest
    @ValueSource(strings = {"beginning", "offset", "time", "position"})
    void aLyingHomeLeadsNoNewSubscriberOntoTheLostBranch(String from) {
        CertifiedRange lost = loseOneBatch();
        denyTheRecovery(lost, 0, 1);

        app.subscriber()
                .seek(
                        FIRST,
                        switch (from) {
                            case "beginning" -> Start.beginning();
                            case "offset" -> new Start.Offset(1);
                            case "time" -> new Start.Time(1);
                            default -> Position.after(FIRST, exchange.log.headAt(FIRST_ID, 1));
                        });
        exchange.runFor(5000);

        assertThat(app.texts()).doesNotContain("lost").endsWith("new");
        assertThat(app.messages).noneMatch(Message::possiblyStale);
        assertThat(app.errors).isEmpty();
    }

    /** The five that answer first are the liars, two that missed the recovery, and only one that knows. */
    @Test
    void oneMemberThatKnowsOfARecoveryMakesTheSubscriberWaitForMore() {
        denyTheRecovery(loseOneBatch(), 0, 1, 2, 3);
        exchange.nodes.subList(5, 7).forEach(node -> node.handshakeHops = 50);

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);

        assertThat(app.texts()).startsWith("kept").doesNotContain("lost");
    }

    @Test
    void whatAnEarlierRecoveryLostIsRefusedThoughItLiesBelowTheLastBase() {
        CertifiedRange lost = loseOneBatch();
        exchange.write(FIRST_ID, "newer");
        exchange.log.recover(FIRST_ID, 3);
        denyTheRecovery(lost, 0, 1);

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("kept", "new", "newer");
    }

    /** The base is a lock that a later view had abandoned. That view's batch is lower, and is no ancestor. */
    @Test
    void aLostBatchOfALaterViewIsRefusedThoughItLiesBelowTheBase() {
        exchange.write(FIRST_ID, "locked");
        exchange.write(FIRST_ID, "locked too");
        List<CertifiedRange> abandoned = takeAllButTheFirst();
        exchange.log.changeView();
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = takeAllButTheFirst().get(0);
        exchange.log.recoverWith(FIRST_ID, abandoned);
        denyTheRecovery(lost, 0, 1);

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("kept", "locked", "locked too");
    }

    @Test
    void aBatchOfARecoveryThatWasUndoneDoesNotStopASubscriber() {
        exchange.write(FIRST_ID, "found again");
        CertifiedRange found = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "lost");
        exchange.write(FIRST_ID, "lost too");
        CertifiedRange lost = takeAllButTheFirst().get(1);
        exchange.log.recoverWith(FIRST_ID, List.of(found));
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1000);

        homeDelivers(lost);
        exchange.write(FIRST_ID, "new");
        exchange.runFor(5000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("kept", "found again", "new");
    }

    @Test
    void aPartitionThatIsResumedStillRefusesTheLostBranch() {
        CertifiedRange lost = loseOneBatch();
        SubscriberEngine subscriber = app.subscriber();
        subscriber.pause(FIRST);
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(100);
        denyTheRecovery(lost, 0, 1);

        subscriber.resume(FIRST);
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("kept", "new");
    }

    @Test
    void withoutAQuorumTheLostBranchIsMarkedAndItsReaderStopsOnceThereIsOne() {
        denyTheRecovery(loseOneBatch(), 0, 1);
        exchange.nodes.subList(2, 7).forEach(ScriptedNode::crashes);

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);
        assertThat(app.texts()).containsExactly("kept", "lost");
        assertThat(app.messages).allMatch(Message::possiblyStale);

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(5000);
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    /** The new log stays shorter than the lost one, so no batch contradicts the subscriber. */
    @Test
    void aRunningSubscriberThatHasReadALostBatchStopsThoughItsHomeDeniesTheRecovery() {
        exchange.write(FIRST_ID, "lost");
        denyTheRecovery(last(), 0, 1);
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);

        exchange.log.recover(FIRST_ID, 1);
        exchange.runFor(5000);

        assertThat(app.texts()).containsExactly("kept", "lost");
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    @Test
    void aRunningSubscriberGoesOnIfItsBatchesAreKept() {
        app.subscriber().seek(FIRST, Start.beginning());
        for (int kept = 1; kept <= 2; kept++) {
            exchange.runFor(5000);
            exchange.log.recover(FIRST_ID, kept);
            exchange.runFor(5000);
            exchange.write(FIRST_ID, "new");
        }
        exchange.runFor(100);

        assertThat(app.texts()).containsExactly("kept", "new", "new");
        assertThat(app.messages).noneMatch(Message::possiblyStale);
        assertThat(app.errors).isEmpty();
    }

    @Test
    void twoLiarsCannotStopOrMarkASubscriberByInventingARecovery() {
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message ->
                    message instanceof ToClient.StandingIs real ? new ToClient.StandingIs(real.standing(), 1) : message;
        }

        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5000);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(100);

        assertThat(app.texts()).containsExactly("kept", "next");
        assertThat(app.messages).noneMatch(Message::possiblyStale);
    }

    /** The second batch is lost, and a new one takes its place. */
    private CertifiedRange loseOneBatch() {
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = last();
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        return lost;
    }

    private List<CertifiedRange> takeAllButTheFirst() {
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        List<CertifiedRange> taken = List.copyOf(log.subList(1, log.size()));
        log.subList(1, log.size()).clear();
        return taken;
    }

    /** These members know of no recovery, and their log ends in the lost batch. */
    private void denyTheRecovery(CertifiedRange lost, int... members) {
        for (int member : members) {
            exchange.nodes.get(member).says = message -> {
                if (message instanceof ToClient.StandingIs real) {
                    return new ToClient.StandingIs(real.standing());
                }
                if (message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID) {
                    return new ToClient.HeadProof(head.id(), FIRST_ID, CertifiedHeader.of(lost, 0));
                }
                if (message instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == FIRST_ID
                        && deliver.range().first().height() > 1) {
                    return deliver.range().first().height() == 2 ? new ToClient.Deliver(lost) : null;
                }
                return message;
            };
        }
    }

    private void homeDelivers(CertifiedRange range) {
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(range)));
    }

    /** The home member sends this in place of every batch. */
    private void answerWithTrimPoint(CertifiedCheckpoint lost) {
        var subscription = new AtomicLong();
        exchange.home().says = message -> {
            if (message instanceof ToClient.Subscribed subscribed) {
                subscription.set(subscribed.id());
            }
            return message instanceof ToClient.Deliver deliver
                            && deliver.range().partition() == FIRST_ID
                    ? new ToClient.Trimmed(subscription.get(), lost)
                    : message;
        };
    }

    private CertifiedRange last() {
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        return log.get(log.size() - 1);
    }
}
