package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** A backlog of 90 MiB, which a subscriber with two witnesses reads in stripes. */
class StripedReaderTest {
    private static final int BATCHES = 90;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final List<Long> offsets = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private final List<ClientException> errors = new ArrayList<>();
    private final SubscriberEngine subscriber = app.engine.newSubscriber(new MessageHandler() {
        @Override
        public void onMessage(Message message) {
            offsets.add(message.offset());
        }

        @Override
        public void onGap(Gap gap) {
            gaps.add(gap);
        }

        @Override
        public void onError(ClientException error) {
            errors.add(error);
        }
    });
    private final List<ScriptedNode> witnesses = new ArrayList<>();

    @BeforeEach
    void fallBehind() {
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(2_000);
        // Every member is asked at the start. Those links close when idle, and the home and two witnesses remain.
        exchange.runUntil(() ->
                exchange.nodes.stream().filter(node -> !node.sessions.isEmpty()).count() <= 3);
        exchange.nodes.stream().skip(1).filter(node -> !node.sessions.isEmpty()).forEach(witnesses::add);
        for (int i = 0; i < BATCHES; i++) {
            exchange.write(FIRST_ID, List.of(new byte[Limits.MIB]));
        }
    }

    private void assertReadsAllThenTails() {
        exchange.runUntil(() -> offsets.size() == BATCHES);
        exchange.write(FIRST_ID, "live");
        exchange.runFor(10);
        assertThat(offsets).isEqualTo(LongStream.rangeClosed(0, BATCHES).boxed().toList());
    }

    private int fetches() {
        return exchange.nodes.stream().mapToInt(node -> node.fetches).sum();
    }

    @Test
    void threeMembersShareTheWork() {
        assertReadsAllThenTails();

        assertThat(witnesses).hasSize(2).allMatch(node -> node.fetches > 10);
        assertThat(exchange.home().fetches).isGreaterThan(10);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void aLyingSourceAndASilentOneCostAboutASecond() {
        CertifiedRange other = exchange.log.of(FIRST_ID).get(0);
        witnesses.get(0).says = message -> message instanceof ToClient.Fetched real && real.range() != null
                ? new ToClient.Fetched(
                        real.id(), FIRST_ID, new CertifiedRange(real.range().batches(), other.certificate()))
                : message;
        witnesses.get(1).isFrozen = true;

        assertThat(exchange.runUntil(() -> offsets.size() == BATCHES)).isBetween(1_000L, 1_500L);
        assertReadsAllThenTails();
        assertThat(app.reasons()).containsExactly(exchange.nodes.indexOf(witnesses.get(0)) + " LYING");
    }

    @Test
    void itSurvivesTheDeathOfTheMemberInUse() {
        exchange.runUntil(() -> fetches() > 10);
        exchange.home().crashes();

        assertReadsAllThenTails();
    }

    @Test
    void aPausedReaderFetchesNoMoreThanItsStripes() {
        exchange.runUntil(() -> fetches() > 0);
        subscriber.pauseAll();
        exchange.runFor(10_000);
        assertThat(fetches()).isLessThanOrEqualTo(16);

        subscriber.resumeAll();
        assertReadsAllThenTails();
    }

    @Test
    void stripesThatARecoveryHasLostAreDroppedIfAllThatWasReadIsKept() {
        exchange.runUntil(() -> fetches() > 0);
        subscriber.pauseAll();
        int read = offsets.size();
        exchange.runFor(1_000);
        exchange.log.recover(FIRST_ID, read);
        exchange.runFor(4_000);

        subscriber.resumeAll();
        exchange.write(FIRST_ID, "new");
        exchange.runFor(5_000);

        assertThat(errors).isEmpty();
        assertThat(offsets).isEqualTo(LongStream.rangeClosed(0, read).boxed().toList());
    }

    @Test
    void trimmingThatOvertakesItIsOneGap() {
        exchange.runUntil(() -> fetches() > 0);
        exchange.checkpoint(FIRST_ID, 70);
        exchange.runFor(1_000);

        assertThat(gaps).hasSize(1);
        assertThat(offsets)
                .isEqualTo(
                        LongStream.concat(LongStream.range(0, gaps.get(0).fromOffset()), LongStream.range(70, BATCHES))
                                .boxed()
                                .toList());
    }
}
