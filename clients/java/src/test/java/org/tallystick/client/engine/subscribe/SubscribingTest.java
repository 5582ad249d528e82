package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.wire.ToClient;

class SubscribingTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final SubscriberEngine subscriber = app.subscriber();

    @BeforeEach
    void writeTwoBatches() {
        exchange.write(FIRST_ID, "a", "b", "c");
        exchange.write(FIRST_ID, "d");
    }

    private List<String> readFrom(Start start) {
        App reader = exchange.app();
        reader.subscriber().seek(FIRST, start);
        exchange.runFor(100);
        assertThat(reader.errors).isEmpty();
        return reader.texts();
    }

    @Test
    void itReadsTheHistoryThenEachNewBatchWithinOneHop() {
        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 4);
        exchange.write(SECOND_ID, "e");

        assertThat(exchange.runUntil(() -> app.messages.size() == 5)).isZero();
        assertThat(app.texts()).containsExactly("a", "b", "c", "d", "e");
        Message c = app.messages.get(2);
        assertThat(List.of(c.topicPartition(), c.offset(), c.sequence(), c.publisherMember(), c.publisherApp()))
                .isEqualTo(List.of(FIRST, 2L, 2L, "member-0", "author"));
        assertThat(c.chainHash())
                .isEqualTo(exchange.log.of(FIRST_ID).get(0).first().hash());
    }

    @Test
    void aCertificateWithOnlyTwoGenuineSignaturesIsRejected() {
        App reader = exchange.app();
        exchange.home().says = message ->
                message instanceof ToClient.Deliver deliver && deliver.range().partition() == FIRST_ID
                        ? new ToClient.Deliver(signedOnlyByTheFirstTwo(deliver.range()))
                        : message;
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runUntil(() -> reader.messages.size() == 4);

        assertThat(reader.texts()).containsExactly("a", "b", "c", "d");
        assertThat(reader.messages).noneMatch(message -> message.sourceMember() == ScriptedExchange.HOME);
    }

    private static CertifiedRange signedOnlyByTheFirstTwo(CertifiedRange range) {
        QuorumProof genuine = range.certificate();
        StatementProof own = genuine.votes().get(0).statementProof();
        List<SignedVote> votes = genuine.votes().stream()
                .map(vote -> vote.signer() < 2
                        ? vote
                        : new SignedVote(vote.leaves(), new StatementProof(vote.signer(), own.path(), own.signature())))
                .toList();
        return new CertifiedRange(
                range.batches(), new QuorumProof(genuine.phase(), genuine.leaf(), genuine.path(), votes));
    }

    @Test
    void itStartsAtAnyOffsetOrSavedPosition() {
        subscriber.seek(FIRST, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 4);

        for (int read = 1; read <= 4; read++) {
            Position saved =
                    Position.decode(app.messages.get(read - 1).positionAfter().encode());
            assertThat(readFrom(saved)).isEqualTo(app.texts().subList(read, 4));
            assertThat(readFrom(Start.offset(read))).isEqualTo(app.texts().subList(read, 4));
        }
    }

    @Test
    void itWaitsForAnOffsetThatIsStillToCome() {
        subscriber.seek(FIRST, Start.offset(5));
        exchange.runFor(100);
        exchange.write(FIRST_ID, "e", "f");
        exchange.runFor(100);

        assertThat(app.texts()).containsExactly("f");
    }

    @Test
    void theEndIsTheNewestThatAnyMemberProves() {
        exchange.home().says = message -> message instanceof ToClient.HeadProof head
                ? new ToClient.HeadProof(head.id(), head.partition(), null)
                : message;
        exchange.await(subscriber.seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "e");
        exchange.runFor(100);

        assertThat(app.texts()).containsExactly("e");
    }

    @Test
    void aPositionFromAnotherHistoryIsRefusedWithoutBlamingTheMember() {
        ChainHead real = exchange.log.of(FIRST_ID).get(0).first().head();
        var other = new ChainHead(FIRST_ID, 1, 3, real.timeMillis(), 0, new Digest(1, 2, 3, 4));

        subscriber.seek(FIRST, new Position(FIRST, 2, other, 0));
        exchange.runFor(100);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
        assertThat(app.messages).isEmpty();
        assertThat(app.changes).isEmpty();
    }

    @Test
    void aSeekDropsWhatWasOnItsWay() {
        subscriber.seek(FIRST, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 4);
        exchange.write(FIRST_ID, "e");
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(100);

        assertThat(String.join("", app.texts())).isEqualTo("abcd" + "abcde");
        assertThat(app.changes).isEmpty();
    }

    @Test
    void everyKindOfTamperingIsRejected() {
        List<CertifiedRange> real = List.copyOf(exchange.log.of(FIRST_ID));
        Slice forged = exchange.sliceOf(FIRST_ID, List.of(new byte[] {9}));
        Batch altered = Batch.after(real.get(0).first().head(), 0, 0, 0, 0, List.of(forged));
        Map<String, ScriptedNode.Filter<CertifiedRange>> lies = Map.of(
                "altered",
                        range -> range.first().height() == 2
                                ? new CertifiedRange(List.of(altered), range.certificate())
                                : range,
                "omitted", range -> range.first().height() == 1 ? null : range,
                "reordered", range -> real.get(2 - (int) range.first().height()),
                "repeated", range -> real.get(0));

        lies.forEach((name, lie) -> {
            exchange.home().says = message -> {
                if (message instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == FIRST_ID) {
                    CertifiedRange told = lie.apply(deliver.range());
                    return told == null ? null : new ToClient.Deliver(told);
                }
                return message;
            };
            App victim = exchange.app();
            victim.subscriber().seek(FIRST, Start.beginning());
            exchange.runFor(500);

            assertThat(victim.texts()).as(name).containsExactly("a", "b", "c", "d");
            assertThat(victim.reasons()).as(name).containsExactly("0 LYING");
        });
    }

    @Test
    void aLieAboutWhereAnOffsetIsSkipsNothing() {
        exchange.home().says = message -> message instanceof ToClient.Located located
                ? new ToClient.Located(located.id(), located.partition(), 2)
                : message;

        assertThat(readFrom(Start.offset(1))).containsExactly("b", "c", "d");
    }

    @Test
    void withOneFixedMemberBadDataIsAnErrorAfterTheGoodMessages() {
        App auditor = exchange.app(ClientOptions.DEFAULT.withOnlyMember(3));
        auditor.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5_000);
        CertifiedRange weak = exchange.log.certify(exchange.sliceOf(FIRST_ID, List.of(new byte[] {9})), 0, 4);
        exchange.nodes.get(3).sessions.get(0).say(new ToClient.Deliver(weak));
        exchange.runFor(5_000);

        assertThat(auditor.texts()).containsExactly("a", "b", "c", "d");
        assertThat(auditor.errors).extracting(ClientException::failure).containsExactly(Failure.BAD_DATA);
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);
    }

    @Test
    void anUndecodableRecordIsDeliveredAsSuch() {
        exchange.write(SECOND_ID, List.of(new byte[] {7, 7}, new byte[0]));
        exchange.write(SECOND_ID, "fine");
        subscriber.seek(SECOND, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 3);

        assertThat(app.messages).extracting(Message::isDecodable).containsExactly(false, false, true);
    }

    @Test
    void aPausedPartitionHoldsUpNoOtherAndLosesNothing() {
        subscriber.subscribe(TOPIC, Start.beginning());
        exchange.runUntil(() -> app.messages.size() == 4);
        exchange.write(FIRST_ID, "e");
        subscriber.pause(FIRST);
        exchange.write(SECOND_ID, "x");
        exchange.runFor(10_000);
        assertThat(String.join("", app.texts())).isEqualTo("abcdx");

        subscriber.resume(FIRST);
        exchange.runFor(100);
        assertThat(String.join("", app.texts())).isEqualTo("abcdxe");
        assertThat(app.changes).isEmpty();
    }

    /** A reader saves its start, and so would skip the messages that it had fetched but not yet dealt with. */
    @Test
    void resumingAPartitionDoesNotMoveItsStart() {
        subscriber.seek(FIRST, Start.earliest());
        exchange.runUntil(() -> !app.messages.isEmpty());

        for (int times = 0; times < 2; times++) {
            subscriber.pause(FIRST);
            subscriber.resume(FIRST);
            assertThat(subscriber.starts()).extracting(Position::nextOffset).containsExactly(0L);
        }
    }

    @Test
    void aPositionOfAnotherPartitionIdFailsItsSeekAndNoOther() {
        subscriber.seek(FIRST, Start.beginning());
        exchange.runUntil(() -> !app.messages.isEmpty());
        Position misplaced =
                Position.after(SECOND, app.messages.get(0).positionAfter().batch());
        App reader = exchange.app();
        SubscriberEngine both = reader.subscriber();

        CompletableFuture<Void> sought = both.seek(SECOND, misplaced);
        both.seek(FIRST, Start.beginning());
        exchange.runFor(100);

        assertThat(sought).isCompletedExceptionally();
        assertThat(reader.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
        assertThat(reader.texts()).containsExactly("a", "b", "c", "d");
    }

    @Test
    void aStalledSubscriberTakesNoMoreThanItsWindowAndBlamesNobody() {
        int[] delivered = {0};
        subscriber.seek(SECOND, Start.beginning());
        exchange.runFor(100);
        exchange.home().says = message -> {
            delivered[0] += message instanceof ToClient.Deliver ? 1 : 0;
            return message;
        };
        subscriber.pauseAll();
        for (int i = 0; i < 12; i++) {
            exchange.write(SECOND_ID, List.of(new byte[Limits.MIB]));
        }
        exchange.runFor(20_000);
        assertThat(app.messages).isEmpty();
        assertThat(delivered[0]).isEqualTo(4);

        subscriber.resumeAll();
        exchange.runFor(5_000);
        assertThat(app.messages).hasSize(12);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void itGoesOnAfterBeingOffline() {
        subscriber.seek(FIRST, Start.beginning());
        exchange.runFor(3_000);
        app.engine.disconnect();
        exchange.write(FIRST_ID, "e");
        exchange.runFor(30_000);
        assertThat(exchange.nodes).allMatch(node -> node.sessions.isEmpty());

        app.engine.reconnect();
        exchange.runFor(100);
        assertThat(String.join("", app.texts())).isEqualTo("abcde");
    }

    @Test
    void twoSubscribersOfOneClientDoNotDisturbEachOther() {
        var others = new ArrayList<Message>();
        subscriber.seek(FIRST, Start.beginning());
        app.engine.newSubscriber(others::add).seek(FIRST, Start.offset(3));
        exchange.runFor(100);
        subscriber.close();
        exchange.write(FIRST_ID, "e");
        exchange.runFor(100);

        assertThat(app.texts()).containsExactly("a", "b", "c", "d");
        assertThat(others).extracting(Message::text).containsExactly("d", "e");
    }
}
