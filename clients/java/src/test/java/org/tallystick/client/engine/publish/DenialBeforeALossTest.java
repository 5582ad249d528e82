package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A message is denied because another holds its number, and a recovery then loses that other. Every member keeps what it was sent. */
class DenialBeforeALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App first = exchange.app();
    private final PublisherEngine older = first.publisher();
    private final PublisherEngine newer = startedLater();

    private PublisherEngine startedLater() {
        exchange.runFor(1_000);
        return exchange.secondProcessOf(first, ClientOptions.DEFAULT.withHome(1))
                .publisher();
    }

    private void membersOfferWhatTheyKept() {
        exchange.nodes.forEach(node -> List.copyOf(node.received).forEach(kept -> exchange.offer(kept.slice())));
    }

    private void membersOfferItAsIfSignedAhead() {
        exchange.nodes.forEach(
                node -> List.copyOf(node.received).forEach(kept -> exchange.offerAsIfSignedAhead(kept.slice())));
    }

    private void denyAndRecover(int keptHeight) {
        exchange.await(older.send(text("first")));
        exchange.await(older.send(text("rival")));
        var denied = newer.send(text("denied").withSequence(1));
        assertThat(exchange.failureOf(denied).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        exchange.home().received.clear();

        exchange.log.recover(FIRST_ID, keptHeight);
        membersOfferItAsIfSignedAhead();
    }

    @Test
    void itStaysOutOfTheLogIfTheRecoveryKeepsItsRival() {
        denyAndRecover(2);

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first", "rival");
    }

    @Test
    void andIfItLosesThat() {
        denyAndRecover(1);

        assertThat(exchange.loggedTexts(FIRST_ID)).doesNotContain("denied");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void soDoesOneFromTheProcessThatHadUsedTheNumber(long sequence) {
        exchange.await(older.send(text("first")));
        exchange.await(older.send(text("second")));
        exchange.home().received.clear();
        var denied = older.send(text("denied").withSequence(sequence));
        assertThat(exchange.failureOf(denied).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);

        exchange.log.recover(FIRST_ID, (int) sequence);
        membersOfferItAsIfSignedAhead();

        assertThat(exchange.loggedTexts(FIRST_ID)).doesNotContain("denied");
    }

    @Test
    void resendsOfLostNumbersAreStillLoggedInOrder() {
        List<String> texts = List.of("a", "b", "c", "d");
        texts.forEach(each -> exchange.await(older.send(text(each))));
        exchange.log.recover(FIRST_ID, 1);

        var again = IntStream.range(0, texts.size())
                .mapToObj(i -> older.send(text(texts.get(i)).withSequence(i)))
                .toList();

        assertThat(again).map(receipt -> exchange.await(receipt).offset()).containsExactly(0L, 1L, 2L, 3L);
        assertThat(exchange.await(older.send(text("e"))).sequence()).isEqualTo(4);
    }

    /** The process cannot know that its number is taken, so it must sign a slice that the log could take. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOneThatLostARace(boolean followsARecovery) {
        if (followsARecovery) {
            exchange.log.recover(FIRST_ID, 0);
        }
        exchange.await(older.send(text("first")));
        exchange.await(newer.send(text("rival")));
        exchange.nodes.forEach(node -> node.received.clear());
        assertThat(exchange.failureOf(older.send(text("denied"))).failure()).isEqualTo(Failure.FENCED);

        exchange.log.recover(FIRST_ID, 1);
        membersOfferWhatTheyKept();

        assertThat(exchange.loggedTexts(FIRST_ID)).doesNotContain("denied");
    }

    /** The home refuses the slice once, in the name of the next recovery. */
    private void raceUnderAHomeThatInventsARecovery() {
        exchange.await(older.send(text("first")));
        exchange.await(newer.send(text("rival")));
        exchange.nodes.forEach(node -> node.received.clear());
        ScriptedNode home = exchange.home();
        home.says = message ->
                message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 1) : message;
        home.becomes(Standing.CURRENT);
        home.answersInstead =
                slice -> home.received.size() < 3 ? ToClient.Refused.of(slice.header(), Refusal.BUSY) : null;
    }

    @Test
    void andIfItsHomeHadNamedTheRecoveryAheadOfTime() {
        raceUnderAHomeThatInventsARecovery();
        assertThat(exchange.failureOf(older.send(text("denied"))).failure()).isEqualTo(Failure.FENCED);

        exchange.log.recover(FIRST_ID, 1);
        membersOfferWhatTheyKept();

        assertThat(exchange.loggedTexts(FIRST_ID)).doesNotContain("denied");
    }

    @Test
    void oneThatWasSignedOnThatHomesWordAloneIsNotDenied() {
        raceUnderAHomeThatInventsARecovery();
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        var doubtful = older.send(text("doubtful"));
        exchange.runFor(5_000);
        exchange.nodes.forEach(node -> node.isDown = false);
        assertThat(exchange.failureOf(doubtful).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);

        exchange.log.recover(FIRST_ID, 1);
        membersOfferWhatTheyKept();

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first", "doubtful");
    }

    /** Two liars, the home among them, keep what they are sent, and say nothing of it or of the recovery. */
    @Test
    void messagesThatWereNotDeniedAreSignedAgainAndLoggedOnce() {
        exchange.await(older.send(text("first")));
        exchange.isOrdering = false;
        var awaited = List.of(older.send(text("a")), older.send(text("b").withSequence(2)));
        exchange.runFor(100);
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message ->
                    message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 0) : message;
            liar.hears = message -> message instanceof ToNode.Publish ? null : message;
        }
        exchange.log.recover(FIRST_ID, 1);
        exchange.isOrdering = true;

        assertThat(awaited).map(receipt -> exchange.await(receipt).offset()).containsExactly(1L, 2L);
        membersOfferWhatTheyKept();
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("first", "a", "b");
    }
}
