package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

/** A first recovery loses a subscriber's position, and some members know of no second one. */
class UndoneRecoveryTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App reader = exchange.app();
    private final List<SubscriberEngine> subscribers = new ArrayList<>();
    private final Position saved = readTwoMessages();

    private Position readTwoMessages() {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "disputed");
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1_000);
        return reader.messages.get(1).positionAfter();
    }

    /** Returns a batch of the first one's log. */
    private CertifiedRange recoverTwice(boolean bringsItBack, int rivalHeight) {
        exchange.nodes.forEach(node -> node.isFrozen = true);
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        CertifiedRange disputed = log.get(1);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "rival");
        exchange.write(FIRST_ID, "rival too");
        CertifiedRange rival = log.get(rivalHeight - 1);
        if (bringsItBack) {
            log.subList(1, 3).clear();
            exchange.log.recoverWith(FIRST_ID, List.of(disputed));
        } else {
            exchange.log.recover(FIRST_ID, 3);
        }
        exchange.nodes.forEach(node -> node.isFrozen = false);
        return rival;
    }

    private void leaveOnlyStaleMembers(int count, CertifiedRange rival) {
        exchange.nodes.subList(count, 7).forEach(ScriptedNode::crashes);
        exchange.nodes
                .subList(0, count)
                .forEach(node -> node.says = message -> {
                    if (message instanceof ToClient.StandingIs real) {
                        return new ToClient.StandingIs(real.standing(), 1);
                    }
                    if (message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID) {
                        return new ToClient.HeadProof(head.id(), FIRST_ID, null, 1);
                    }
                    if (message instanceof ToClient.RecoveryProof real) {
                        return new ToClient.RecoveryProof(real.id(), exchange.log.signedRecovery(1));
                    }
                    return message instanceof ToClient.Deliver deliver
                                    && deliver.range().partition() == FIRST_ID
                            ? new ToClient.Deliver(rival)
                            : message;
                });
    }

    private void bringTheOthersBack() {
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.nodes.subList(1, 7).forEach(node -> {
            node.says = message -> message;
            node.becomes(Standing.CURRENT);
        });
    }

    private App resumeAmongStaleMembers(int count, boolean bringsItBack) {
        reader.engine.close();
        CertifiedRange rival = recoverTwice(bringsItBack, 2);
        exchange.write(FIRST_ID, "next");
        leaveOnlyStaleMembers(count, rival);
        App app = exchange.app();
        SubscriberEngine subscriber = app.subscriber();
        subscribers.add(subscriber);
        subscriber.seek(FIRST, saved);
        return app;
    }

    /** It has read its last batch under a certificate of the first recovery, which the second passes over for a longer log. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningSubscriberGoesByTheHashOfABatchThatBothMayHaveKept(boolean isKept) {
        reader.engine.close();
        exchange.write(FIRST_ID, "longer");
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        List<CertifiedRange> longer = List.copyOf(log.subList(1, 3));
        exchange.log.recover(FIRST_ID, 1);
        if (isKept) {
            log.add(exchange.log.certify(longer.get(0).first(), LeaderSchedule.firstViewOf(1, 7), 0, 5));
        } else {
            exchange.write(FIRST_ID, "rival");
        }
        App app = exchange.app();
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1_000);

        log.remove(1);
        exchange.log.recoverWith(FIRST_ID, longer);
        exchange.runFor(20_000);

        if (isKept) {
            assertThat(app.errors).isEmpty();
            assertThat(app.texts()).containsExactly("kept", "disputed", "longer");
        } else {
            assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
            assertThat(app.texts()).containsExactly("kept", "rival");
        }
    }

    /** The stale members prove what the first recovery kept. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSavedPositionGoesOnIfAQuorumSoonNamesTheSecond(int staleMembers) {
        App app = resumeAmongStaleMembers(staleMembers, true);
        exchange.runFor(3_000);
        bringTheOthersBack();
        exchange.runFor(20_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    /** Every member answers, but the home is quicker with its batch than any other with the news. */
    @Test
    void soDoesARunningSubscriber() {
        CertifiedRange rival = recoverTwice(true, 3);
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(rival)));
        exchange.nodes.forEach(node -> node.becomes(Standing.CURRENT));
        exchange.runFor(1_000);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(10_000);

        assertThat(reader.errors).isEmpty();
        assertThat(reader.texts()).containsExactly("kept", "disputed", "next");
    }

    /** It leaves each member at its first batch, and spends the time between with one that is catching up. */
    @Test
    void aSubscriberThatKnowsOnlyTheFirstReadsWhatTheSecondBringsBack() {
        reader.engine.close();
        List<CertifiedRange> lost = List.copyOf(exchange.log.of(FIRST_ID));
        exchange.log.recover(FIRST_ID, 0);
        App app = exchange.app();
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(60_000);
        assertThat(app.messages).isEmpty();

        exchange.nodes.forEach(ScriptedNode::crashes);
        exchange.log.recoverWith(FIRST_ID, lost);
        exchange.home().becomes(Standing.CATCHING_UP);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(20_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("kept", "disputed");
    }

    @Test
    void itStopsOnAQuorumsWordIfTheSecondKeepsTheFirstOnesLog() {
        App app = resumeAmongStaleMembers(1, false);
        exchange.runFor(3_000);
        bringTheOthersBack();
        exchange.runFor(20_000);

        assertThat(app.messages).isEmpty();
        assertDiverged(app.errors, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutAQuorumTheErrorSaysThatItIsUnconfirmed(boolean bringsItBack) {
        App app = resumeAmongStaleMembers(1, bringsItBack);
        exchange.runFor(10_000);

        assertThat(app.messages).isEmpty();
        assertDiverged(app.errors, true);
    }

    @Test
    void pausesDoNotBeginTheWaitAgain() {
        App app = resumeAmongStaleMembers(1, false);
        for (int second = 0; second < 10 && app.errors.isEmpty(); second++) {
            exchange.runFor(1_000);
            subscribers.get(0).pause(FIRST);
            exchange.runFor(second % 2 * 7_000L);
            subscribers.get(0).resume(FIRST);
        }

        assertThat(app.messages).isEmpty();
        assertDiverged(app.errors, true);
    }

    @Test
    void aPositionGoesOnIfAQuorumComesBackDuringALongPause() {
        App app = resumeAmongStaleMembers(1, true);
        exchange.runFor(3_000);
        subscribers.get(0).pause(FIRST);
        bringTheOthersBack();
        exchange.runFor(20_000);
        subscribers.get(0).resume(FIRST);
        exchange.runFor(20_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    /** `tally subscribe --idle` asks this before it takes silence for success. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSilenceOfTheWaitIsToldFromIdleness(boolean bringsItBack) {
        resumeAmongStaleMembers(1, bringsItBack);
        exchange.runFor(3_000);
        assertThat(subscribers.get(0).isHeldUp()).isTrue();

        bringTheOthersBack();
        exchange.runFor(20_000);
        assertThat(subscribers.get(0).isHeldUp()).isEqualTo(!bringsItBack);
    }

    @Test
    void soDoesThatOfAProofOfExtension() {
        App app = resumeAmongStaleMembers(3, true);
        exchange.nodes.forEach(node -> {
            var stale = node.says;
            node.says = message -> message instanceof ToClient.LatestCheckpoint latest
                    ? new ToClient.LatestCheckpoint(latest.id(), FIRST_ID, null, null, 1)
                    : stale.apply(message);
        });

        assertDiverged(List.of(exchange.failureOf(app.engine.proveExtension(saved))), true);
    }

    /** The lost batches keep their certificates, so a liar could serve them to a subscriber that went on reading. */
    @Test
    void nothingIsDeliveredWhileItWaits() {
        exchange.nodes.forEach(node -> node.isFrozen = true);
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = exchange.log.of(FIRST_ID).get(2);
        CertifiedRange rival = recoverTwice(false, 3);
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(rival)));
        exchange.home().says = message -> message instanceof ToClient.Deliver ? new ToClient.Deliver(lost) : message;
        exchange.home().sessions.forEach(session -> session.say(new ToClient.Deliver(lost)));
        exchange.runFor(10_000);

        assertThat(reader.texts()).containsExactly("kept", "disputed");
        assertDiverged(reader.errors, true);
    }

    private void assertDiverged(List<ClientException> errors, boolean lacksAQuorum) {
        assertThat(errors).singleElement().satisfies(error -> {
            assertThat(error.failure()).isEqualTo(lacksAQuorum ? Failure.UNCONFIRMED : Failure.DIVERGED);
            assertThat(error.position()).contains(saved);
            assertThat(error.possiblyStale()).isEqualTo(lacksAQuorum);
        });
    }
}
