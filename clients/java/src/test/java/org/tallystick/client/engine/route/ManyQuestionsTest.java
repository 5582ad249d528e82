package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.LogQueries;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.wire.ToNode;

/** A client asks about more partitions at once than its links have room for. */
class ManyQuestionsTest {
    private static final int PARTITIONS = 500;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final LogQueries queries = exchange.app().engine.queries();
    private int questionsHeard;

    ManyQuestionsTest() {
        exchange.createTopic("wide", PARTITIONS);
        exchange.await(queries.spanOfOffsets(new TopicPartition("wide", 0)));
        exchange.await(queries.spanOfOffsets(ScriptedExchange.FIRST));
    }

    @Test
    void aQueryDoesNotGiveUpOnMembersThatHaveNotBeenAsked() {
        putAllButTheHomeFarAway();

        assertThat(askForAll()).noneMatch(span -> exchange.await(span).possiblyStale());
    }

    @Test
    void aQuestionAboutAnotherTopicDoesNotWaitForThem() {
        putAllButTheHomeFarAway();
        askForAll();
        CompletableFuture<LogSpan> other = queries.spanOfOffsets(ScriptedExchange.FIRST);

        assertThat(exchange.runUntil(other::isDone)).isLessThan(1_000);
        assertThat(other.join().possiblyStale()).isFalse();
    }

    @Test
    void aFarMemberIsNotAskedWhatTheOthersHaveSettled() {
        exchange.nodes.get(6).distanceMillis = 400;
        countQuestionsOf(6);
        askForAll().forEach(exchange::await);
        exchange.runFor(20_000);

        assertThat(questionsHeard).isLessThanOrEqualTo(64);
    }

    @Test
    void callersWhoAskTheSameFasterThanItIsAnsweredShareTheirQuestions() {
        countQuestionsOf(ScriptedExchange.HOME);
        IntStream.range(0, 200)
                .mapToObj(any -> queries.spanOfOffsets(ScriptedExchange.FIRST))
                .toList()
                .forEach(exchange::await);

        assertThat(questionsHeard).isEqualTo(3);
    }

    @Test
    void withoutAQuorumASlowMemberDelaysNoMarkedAnswer() {
        exchange.nodes.subList(1, 4).forEach(node -> node.isFrozen = true);
        exchange.nodes.get(6).distanceMillis = 1_000;
        List<CompletableFuture<LogSpan>> spans = askForAll();
        exchange.runFor(5_000);

        assertThat(spans).allMatch(span -> span.isDone() && span.join().possiblyStale());
    }

    private void putAllButTheHomeFarAway() {
        exchange.nodes.subList(1, 7).forEach(node -> node.distanceMillis = 400);
    }

    private void countQuestionsOf(int member) {
        exchange.nodes.get(member).hears = request -> {
            questionsHeard += request instanceof ToNode.HeadProofQuery ? 1 : 0;
            return request;
        };
    }

    private List<CompletableFuture<LogSpan>> askForAll() {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(index -> queries.spanOfOffsets(new TopicPartition("wide", index)))
                .toList();
    }
}
