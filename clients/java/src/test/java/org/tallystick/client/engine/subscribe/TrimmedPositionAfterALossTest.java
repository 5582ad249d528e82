package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.proof.CertifiedRange;

/** The place where a reader stands is trimmed after a recovery, so no hash shows whether the new log continues it. */
class TrimmedPositionAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    TrimmedPositionAfterALossTest() {
        exchange.write(FIRST_ID, "kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPositionStopsItWhetherOrNotThereIsAGap(boolean hasGap) {
        Position saved = loseTwoMessages();
        if (hasGap) {
            exchange.write(FIRST_ID, "missed");
        }

        resumeAfterTrimming(saved);

        assertStoppedAt(saved, Failure.UNVERIFIABLE);
    }

    @Test
    void soDoesOneThatWasSavedBetweenTwoRecoveries() {
        exchange.log.recover(FIRST_ID, 1);
        Position saved = loseTwoMessages();

        resumeAfterTrimming(saved);

        assertStoppedAt(saved, Failure.UNVERIFIABLE);
    }

    /** One at the end of its batch could lie at a checkpoint. This one cannot. */
    @Test
    void aLostPositionWithinABatchHasDiverged() {
        Position end = loseTwoMessages();
        var saved = new Position(FIRST, end.nextOffset() - 1, end.batch(), end.view());

        resumeAfterTrimming(saved);

        assertStoppedAt(saved, Failure.DIVERGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProofThatTheLogExtendsALostPositionIsNotSaidToBeDueOrExpired(boolean isTrimmed) {
        Position saved = loseTwoMessages();
        if (isTrimmed) {
            exchange.write(FIRST_ID, "new");
            exchange.write(FIRST_ID, "new");
            exchange.trimEverything(FIRST_ID);
        }

        assertThat(exchange.failureOf(app.engine.proveExtension(saved)).failure())
                .isEqualTo(Failure.DIVERGED);
    }

    @Test
    void theStartOfAPartitionThatWasEmptyIsNotLost() {
        Position start = exchange.await(app.engine.queries().span(ScriptedExchange.SECOND))
                .end();
        exchange.log.recover(FIRST_ID, 1);

        assertThat(exchange.failureOf(app.engine.proveExtension(start)).failure())
                .isEqualTo(Failure.NO_CHECKPOINT_YET);
    }

    @Test
    void norIsOneForAnEarlierTopicOfTheSameName() {
        Position here = readToTheEnd();
        var earlier = new ChainHead(FIRST_ID + 100, 50, 50, 0, 0, here.batch().hash());

        assertThat(exchange.failureOf(app.engine.proveExtension(Position.after(here.topicPartition(), earlier, 0)))
                        .failure())
                .isEqualTo(Failure.DIVERGED);
    }

    /** The base is a lock that a later view had abandoned. That view's batch is lower, and is no ancestor. */
    @Test
    void andOneOfALaterViewBelowTheBase() {
        exchange.write(FIRST_ID, "locked");
        exchange.write(FIRST_ID, "locked too");
        List<CertifiedRange> abandoned = takeAllButTheFirst();
        exchange.log.changeView();
        exchange.write(FIRST_ID, "lost", "lost too");
        Position saved = readToTheEnd();
        takeAllButTheFirst();
        exchange.log.recoverWith(FIRST_ID, abandoned);

        resumeAfterTrimming(saved);

        assertStoppedAt(saved, Failure.UNVERIFIABLE);
    }

    /** It is shown the trim point before it has heard of the recovery. */
    @Test
    void aRunningSubscriberStopsBeforeAnyMessageOfTheNewLog() {
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.write(FIRST_ID, "lost", "lost too");
        exchange.runFor(100);
        exchange.log.recover(FIRST_ID, 1);
        exchange.log.checkpoint(FIRST_ID, 0, exchange.wallMillis(), RowRemoval.NONE);
        exchange.log.append(exchange.sliceOf(FIRST_ID, List.of(new byte[1], new byte[1])), exchange.wallMillis());
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "next");
        exchange.runFor(10_000);

        assertThat(app.texts()).containsExactly("kept", "lost", "lost too");
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.DIVERGED);
    }

    @Test
    void oneMemberThatProvesTheLossIsEnoughToStopIt() {
        Position saved = loseTwoMessages();
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);

        resumeAfterTrimming(saved);
        exchange.runFor(60_000);
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNCONFIRMED);
        assertThat(app.errors.remove(0).position()).contains(saved);

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(20_000);
        assertStoppedAt(saved, Failure.UNVERIFIABLE);
    }

    @Test
    void withoutAQuorumItReadsOnMarkedAndStopsOnceThereIsOne() {
        Position saved = loseTwoMessages();
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        exchange.home().hasRecoverySignatures = false;

        resumeAfterTrimming(saved);
        assertThat(app.texts()).containsExactly("next");
        assertThat(app.messages).allMatch(Message::possiblyStale);

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(10_000);
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNVERIFIABLE);
    }

    /** Each of them was saved after the first recovery, and the partition has since been idle. */
    @ParameterizedTest
    @ValueSource(strings = {"message", "end", "span", "trim point"})
    void aKeptPositionGoesOnThroughAnyRecoveries(String from) {
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        if (from.equals("trim point")) {
            exchange.trimEverything(FIRST_ID);
        }
        Position saved = switch (from) {
            case "message" -> readToTheEnd();
            case "end" -> {
                SubscriberEngine reader = exchange.app().subscriber();
                exchange.await(reader.seek(FIRST, Start.end()));
                yield reader.starts().get(0);
            }
            case "span" -> exchange.await(app.engine.queries().span(FIRST)).end();
            default -> exchange.await(app.engine.queries().span(FIRST)).start();
        };
        exchange.checkpoint(FIRST_ID, 0);
        exchange.log.recoverWith(FIRST_ID, List.of());
        exchange.checkpoint(FIRST_ID, 0);

        resumeAfterTrimming(saved);

        assertGoesOn();
    }

    /** The second recovery passes over the first, whose checkpoint gave the position. */
    @Test
    void soDoesOneThatALostCheckpointHadInherited() {
        exchange.checkpoint(FIRST_ID, 0);
        exchange.log.recover(FIRST_ID, 2);
        exchange.checkpoint(FIRST_ID, 1);
        Position saved = exchange.await(app.engine.queries().span(FIRST)).start();
        exchange.log.recover(FIRST_ID, 2);
        exchange.checkpoint(FIRST_ID, 0);

        resumeAfterTrimming(saved);

        assertGoesOn();
    }

    private Position loseTwoMessages() {
        exchange.write(FIRST_ID, "lost", "lost too");
        Position saved = readToTheEnd();
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.write(FIRST_ID, "newer");
        return saved;
    }

    private Position readToTheEnd() {
        ScriptedExchange.App reader = exchange.app();
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1_000);
        reader.engine.close();
        return reader.messages.get(reader.messages.size() - 1).positionAfter();
    }

    /** The position goes through both of the forms in which it can be saved. */
    private void resumeAfterTrimming(Position saved) {
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "next");
        var bookmarks = new Bookmarks(Map.of(FIRST, Bookmark.at(Position.decode(saved.encode()), "")), 0);
        Bookmark loaded = Bookmarks.decode(bookmarks.encode()).byPartition().get(FIRST);
        app.subscriber().seek(FIRST, Objects.requireNonNull(loaded).startIn(FIRST));
        exchange.runFor(10_000);
    }

    private void assertStoppedAt(Position saved, Failure failure) {
        assertThat(app.texts()).isEmpty();
        assertThat(app.errors).extracting(ClientException::failure).containsExactly(failure);
        assertThat(app.errors.get(0).position()).contains(saved);
    }

    private void assertGoesOn() {
        assertThat(app.errors).isEmpty();
        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).containsExactly("next");
        assertThat(app.messages).noneMatch(Message::possiblyStale);
    }

    private List<CertifiedRange> takeAllButTheFirst() {
        List<CertifiedRange> log = exchange.log.of(FIRST_ID);
        List<CertifiedRange> taken = List.copyOf(log.subList(1, log.size()));
        log.subList(1, log.size()).clear();
        return taken;
    }
}
