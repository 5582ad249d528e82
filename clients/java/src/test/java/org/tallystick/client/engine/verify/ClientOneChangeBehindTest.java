package org.tallystick.client.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/**
 * Members 0 and 1 lie, and hold the retired keys of members 2 to 4. The client knows of all but the last change. Those five keys
 * sign whatever the scripted members log, so here that stands for a forgery (P1, P2).
 */
class ClientOneChangeBehindTest {
    private static final int LAST_ROTATED = 4;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    ClientOneChangeBehindTest() {
        retireKeyOf(2);
        retireKeyOf(3);
        List.of(2, 3, 5, 6).forEach(honest -> exchange.nodes.get(honest).crashes());
        exchange.await(app.engine.topic(ScriptedExchange.TOPIC));
    }

    @Test
    void aSubscriberThatHearsOnlyTheThievesMarksWhatTheyShowIt() {
        assertThat(readAForgery()).extracting(Message::possiblyStale).containsExactly(true);
    }

    @Test
    void oneThatReachesAnHonestMemberDeliversNoneOfItThoughTheThievesAnswerFirst() {
        letASlowHonestMemberBeReached();

        assertThat(readAForgery()).isEmpty();
    }

    @Test
    void norDoesAPublisherThatCouldReachOneTakeAForgedAcknowledgement() {
        letASlowHonestMemberBeReached();

        assertThat(isAcknowledged()).isFalse();
    }

    @Test
    void controlThePublisherKnowsOfTheLastChange() {
        retireKeyOf(LAST_ROTATED);

        assertThat(isAcknowledged()).isFalse();
    }

    @Test
    void aTrueAcknowledgementWithRetiredKeysIsTakenOnceAQuorumHasAnswered() {
        exchange.nodes.forEach(node -> node.isDown = false);

        assertThat(isAcknowledged()).isTrue();
    }

    /** It has looked the topic up while it heard only the thieves. */
    @Test
    @KnownBug("NEW-CLIENT-100")
    void aForgedGovernanceLogIsDroppedOnceTheClientKnowsOfTheLastChange() {
        retireKeyOf(LAST_ROTATED);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.nodes.subList(2, 7).forEach(honest -> honest.hidesTheLast(Catalog.GOVERNANCE_PARTITION, 2));
        exchange.runFor(60_000);

        assertThat(succeeds(app.engine.topic(ScriptedExchange.TOPIC))).isFalse();
    }

    private List<Message> readAForgery() {
        exchange.write(FIRST_ID, "forged");
        exchange.await(app.subscriber().seek(FIRST, Start.beginning()));
        exchange.runFor(10_000);
        return app.messages;
    }

    private boolean isAcknowledged() {
        return succeeds(app.engine.newPublisher(PublisherOptions.DEFAULT).send(ScriptedExchange.text("payment")));
    }

    private boolean succeeds(CompletableFuture<?> call) {
        exchange.runFor(10_000);
        return call.isDone() && !call.isCompletedExceptionally();
    }

    /** Its handshake proves the last change. */
    private void letASlowHonestMemberBeReached() {
        exchange.runFor(60_000);
        ScriptedNode honest = exchange.nodes.get(5);
        honest.isDown = false;
        honest.handshakeHops = 400;
        honest.says = message -> {
            if (exchange.latestRoster.epoch() == 2) {
                retireKeyOf(LAST_ROTATED);
            }
            return message;
        };
    }

    private void retireKeyOf(int member) {
        Roster roster = exchange.latestRoster;
        NodeEntry old = roster.group(0).node(member);
        var next = new NodeEntry(
                PrivateKeys.generate(new SplittableRandom(member)).publicKeys(),
                old.peerAddress(),
                old.clientAddress());
        var change = new SeatChange(
                roster.epoch() + 1, member, roster.members().get(member), true, List.of(new SeatChange.Node(0, next)));
        // Receipts carry the proof, and nothing here checks it.
        CertifiedRange any = exchange.log.of(Catalog.GOVERNANCE_PARTITION).get(0);
        var proof = new EpochProof(change.epoch(), any.first(), any.certificate());
        exchange.latestRoster = roster.with(new Amendment(change, 1_000 + member, proof));
    }
}
