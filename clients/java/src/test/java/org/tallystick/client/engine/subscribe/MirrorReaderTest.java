package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Two partitions have a backlog, and the app knows five mirrors, which all behave alike. */
class MirrorReaderTest {
    private static final int BATCHES = 40;
    private static final int BATCH_BYTES = 512 * Limits.KIB;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.appWithMirrors(5);
    private final SubscriberEngine subscriber = app.subscriber();
    private final Map<Integer, List<CertifiedRange>> held = new HashMap<>();
    private UnaryOperator<List<ToClient>> says = answers -> answers;
    private int fetches;
    private int openConnections;

    @BeforeEach
    void fallBehind() {
        for (int partition : List.of(FIRST_ID, SECOND_ID)) {
            for (int i = 0; i < BATCHES; i++) {
                exchange.write(partition, List.of(new byte[BATCH_BYTES]));
            }
            held.put(partition, List.copyOf(exchange.log.of(partition).subList(0, BATCHES - 2)));
        }
        exchange.runFor(60_000);
        exchange.mirror = (port, receiver) -> accept(receiver);
    }

    private Network.Connection accept(Network.Receiver receiver) {
        openConnections++;
        exchange.afterOneHop(() -> receiver.onMessage(new ToClient.StandingIs(Standing.CURRENT)));
        return new Network.Connection() {
            @Override
            public void send(ToNode message) {
                var fetch = (ToNode.Fetch) message;
                fetches++;
                var answers = new ArrayList<ToClient>();
                Objects.requireNonNull(held.get(fetch.partition())).stream()
                        .skip(fetch.afterHeight())
                        .limit(fetch.softLimitBytes() / BATCH_BYTES)
                        .forEach(range -> answers.add(new ToClient.Fetched(fetch.id(), fetch.partition(), range)));
                answers.add(new ToClient.Fetched(fetch.id(), fetch.partition(), null));
                says.apply(answers).forEach(answer -> exchange.afterOneHop(() -> receiver.onMessage(answer)));
            }

            @Override
            public void close() {
                openConnections--;
            }
        };
    }

    /** Returns how many milliseconds it took. */
    private long readAll() {
        subscriber.subscribe(TOPIC, Start.beginning());
        return awaitAll();
    }

    private long awaitAll() {
        long millis = exchange.runUntil(() -> app.messages.size() >= 2 * BATCHES);
        exchange.write(FIRST_ID, "live");
        exchange.runFor(3_000);
        for (int index = 0; index < 2; index++) {
            int partition = index;
            assertThat(app.messages)
                    .filteredOn(message -> message.partition() == partition)
                    .map(Message::chainHash)
                    .isEqualTo(exchange.log.of(FIRST_ID + index).stream()
                            .map(range -> range.last().hash())
                            .toList());
        }
        assertThat(app.errors).isEmpty();
        assertThat(app.changes).isEmpty();
        assertThat(openConnections).isZero();
        return millis;
    }

    private long fromMirrors() {
        return app.messages.stream()
                .filter(message -> message.sourceMember() == 3)
                .count();
    }

    @Test
    void theMembersSendOnlyWhatTheMirrorLacks() {
        assertThat(readAll()).isLessThan(500);

        assertThat(fromMirrors()).isEqualTo(2 * (BATCHES - 2));
        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void aFirstRangeThatBeginsEarlierComesOnTopOfWhatWasAskedFor() {
        says = answers -> {
            var first = (ToClient.Fetched) answers.get(0);
            List<CertifiedRange> log = exchange.log.of(first.partition());
            int height = (int) Objects.requireNonNull(first.range()).first().height();
            if (height == 1 || height + answers.size() > BATCHES - 2) {
                return answers;
            }
            var both = new CertifiedRange(
                    List.of(log.get(height - 2).first(), log.get(height - 1).first()),
                    log.get(height - 1).certificate());
            var more = new ArrayList<>(answers);
            more.set(0, new ToClient.Fetched(first.id(), first.partition(), both));
            more.add(
                    more.size() - 1,
                    new ToClient.Fetched(first.id(), first.partition(), log.get(height + answers.size() - 2)));
            return more;
        };

        readAll();

        assertThat(app.mirrorFailures).isEmpty();
    }

    @Test
    void aSubscriberAtTheEndAsksNoMirror() {
        exchange.await(subscriber.subscribe(TOPIC, Start.end()));
        exchange.write(FIRST_ID, "live");
        exchange.runFor(100);

        assertThat(app.messages).hasSize(1);
        assertThat(fetches).isZero();
    }

    @Test
    void silentMirrorsCostTwoTimeoutsHoweverManyThereAre() {
        says = answers -> List.of();

        assertThat(readAll()).isBetween(20_000L, 21_000L);
        assertThat(app.mirrorFailures).hasSize(2).allMatch(why -> why.contains("not answered in time"));
    }

    @Test
    void aMirrorThatTricklesKeepsNoPartition() {
        says = answers -> List.of(answers.get(0), answers.get(answers.size() - 1));

        assertThat(readAll()).isLessThan(500);
        assertThat(fromMirrors()).isEqualTo(2);
    }

    @Test
    void aRangeWithTooFewSignaturesIsNotDelivered() {
        var forged = new ArrayList<>(exchange.log.of(FIRST_ID).subList(0, 5));
        forged.add(exchange.log.certify(
                Batch.after(
                        forged.get(4).last().head(),
                        0,
                        0,
                        0,
                        0,
                        List.of(exchange.sliceOf(FIRST_ID, List.of(new byte[1])))),
                0,
                0,
                4));
        held.put(FIRST_ID, forged);

        readAll();

        assertThat(app.mirrorFailures).isNotEmpty().allMatch(why -> why.contains("forged"));
    }

    @Test
    void aBranchThatARecoveryGaveUpIsNotDelivered() {
        exchange.log.recover(FIRST_ID, 10);
        for (int i = 10; i < BATCHES; i++) {
            exchange.write(FIRST_ID, "kept");
        }

        readAll();

        assertThat(app.mirrorFailures).isEmpty();
        assertThat(fromMirrors()).isEqualTo(10 + BATCHES - 2);
    }

    /** Only more liars than the exchange tolerates could sign such a batch. But it is not for a mirror to say so. */
    @Test
    void aGenuineBatchThatContradictsThePositionEndsNothing() {
        subscriber.seek(FIRST, Start.offset(2));
        exchange.runUntil(() -> !app.messages.isEmpty());
        Position saved = app.messages.get(0).positionAfter();
        var rival = new ArrayList<>(exchange.log.of(FIRST_ID).subList(0, 2));
        rival.add(exchange.log.certify(
                Batch.after(
                        rival.get(1).last().head(),
                        0,
                        0,
                        0,
                        0,
                        List.of(exchange.sliceOf(FIRST_ID, List.of(new byte[1])))),
                0,
                0,
                5));
        held.put(FIRST_ID, rival);
        app.messages.clear();
        int fetchesBefore = fetches;

        subscriber.seek(FIRST, saved);
        exchange.runFor(500);

        assertThat(fetches).isGreaterThan(fetchesBefore);
        assertThat(app.mirrorFailures).isEmpty();
        assertThat(app.messages).hasSize(BATCHES - 3);
        assertThat(app.errors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aProofWithARetiredKeyCountsOnlyIfAQuorumAnswersAfterIt(boolean hasQuorum) {
        exchange.retireKeyOf(2);
        says = answers -> {
            exchange.nodes.subList(hasQuorum ? 7 : 4, 7).forEach(ScriptedNode::crashes);
            return answers;
        };

        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 2 * BATCHES);

        assertThat(fetches).isPositive();
        assertThat(fromMirrors()).isEqualTo(hasQuorum ? 2 * (BATCHES - 2) : 0);
    }

    @Test
    void aPausedReaderAsksForNoMoreAndBlamesNobody() {
        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> fetches > 0);
        subscriber.pauseAll();
        exchange.runFor(30_000);
        assertThat(fetches).isEqualTo(2);

        subscriber.resumeAll();
        awaitAll();

        assertThat(app.mirrorFailures).isEmpty();
    }

    /** Nothing is verified during a pause, so only a bound keeps a mirror from filling the heap. */
    @Test
    void aPausedReaderLeavesAMirrorWhoseProofsDwarfItsBatches() {
        exchange.checkpoint(FIRST_ID, 1);
        CertifiedRange last = exchange.log.of(FIRST_ID).get(BATCHES);
        var headers = Collections.nCopies(Limits.MAX_RANGE_BATCHES, last.last().header());
        var padding = new Anchor(
                new InclusionProof(0, 1, List.of()),
                new CertifiedCheckpoint(
                        Objects.requireNonNull(last.last().checkpoint()),
                        new CertifiedHeader(headers, last.certificate())));
        says = answers -> {
            subscriber.pauseAll();
            var first = (ToClient.Fetched) answers.get(0);
            List<Slice> tiny = List.of(exchange.sliceOf(first.partition(), List.of(new byte[1])));
            var padded = new ArrayList<ToClient>(List.of(first));
            Batch batch = Objects.requireNonNull(first.range()).last();
            for (int i = 0; i < 4_000; i++) {
                batch = Batch.after(batch.head(), 0, 0, 0, 0, tiny);
                padded.add(new ToClient.Fetched(
                        first.id(),
                        first.partition(),
                        new CertifiedRange(List.of(batch), last.certificate().with(padding))));
            }
            return padded;
        };

        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runFor(1_000);

        assertThat(app.mirrorFailures).singleElement().asString().contains("far more than was asked for");
        assertThat(openConnections).isZero();
    }

    @Test
    void afterAGapItTriesTheMirrorAgain() {
        exchange.checkpoint(FIRST_ID, 10);
        says = answers -> answers.get(0) instanceof ToClient.Fetched first
                        && first.range() != null
                        && first.range().first().height() <= 10
                ? answers.subList(answers.size() - 1, answers.size())
                : answers;

        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(500);

        assertThat(app.gaps).hasSize(1);
        assertThat(app.messages).hasSize(BATCHES - 10);
        assertThat(fromMirrors()).isEqualTo(BATCHES - 12);
    }
}
