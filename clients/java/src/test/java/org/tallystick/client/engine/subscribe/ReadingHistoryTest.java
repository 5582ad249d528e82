package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ExtensionProof;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;

/** The log is: a b | c | checkpoint | d | e, one batch a second. */
class ReadingHistoryTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final long startMillis = exchange.wallMillis();
    private final List<Position> positions = new ArrayList<>();

    @BeforeEach
    void writeAndRead() {
        List<Runnable> batches = List.of(
                () -> exchange.write(FIRST_ID, "a", "b"),
                () -> exchange.write(FIRST_ID, "c"),
                () -> exchange.checkpoint(FIRST_ID, 0),
                () -> exchange.write(FIRST_ID, "d"),
                () -> exchange.write(FIRST_ID, "e"));
        for (Runnable batch : batches) {
            batch.run();
            exchange.runFor(1_000);
        }
        readFrom(Start.beginning()).messages.forEach(message -> positions.add(message.positionAfter()));
    }

    private App readFrom(Start start) {
        App reader = exchange.app();
        reader.subscriber().seek(FIRST, start);
        exchange.runFor(100);
        reader.engine.close();
        return reader;
    }

    /** What a reader is told, with a gap as the offsets that it spans. */
    private String storyFrom(Start start) {
        App reader = readFrom(start);
        var story = new StringBuilder();
        reader.gaps.forEach(gap -> story.append("[" + gap.fromOffset() + "," + gap.toOffset() + ")"));
        reader.texts().forEach(story::append);
        reader.errors.forEach(error -> story.append(error.failure()));
        reader.reasons().forEach(reason -> story.append(" " + reason));
        return story.toString();
    }

    private Position withOtherHash(Position real) {
        ChainHead head = real.batch();
        return new Position(
                FIRST,
                real.nextOffset(),
                new ChainHead(FIRST_ID, head.height(), head.nextOffset(), head.timeMillis(), 0, new Digest(1, 2, 3, 4)),
                real.view());
    }

    @Test
    void aCheckpointTakesNoOffset() {
        assertThat(positions).extracting(Position::nextOffset).containsExactly(1L, 2L, 3L, 4L, 5L);
        assertThat(storyFrom(Start.offset(3))).isEqualTo("de");
        assertThat(storyFrom(positions.get(2))).isEqualTo("de");
        assertThat(storyFrom(Start.latestCheckpoint())).isEqualTo("de");
    }

    @Test
    void whatExpiredIsReportedAsAGapAndOnlyThat() {
        exchange.checkpoint(FIRST_ID, 2);

        assertThat(storyFrom(Start.beginning())).isEqualTo("[0,3)de");
        assertThat(storyFrom(Start.offset(2))).isEqualTo("[2,3)de");
        assertThat(storyFrom(positions.get(0))).isEqualTo("[1,3)de");
        assertThat(storyFrom(Start.earliest())).isEqualTo("de");
        assertThat(storyFrom(Start.offset(3))).isEqualTo("de");
        assertThat(storyFrom(positions.get(2))).isEqualTo("de");
        assertThat(storyFrom(readFrom(Start.beginning()).gaps.get(0).resumeAt()))
                .isEqualTo("de");
        assertThat(storyFrom(withOtherHash(positions.get(2)))).isEqualTo("DIVERGED");
    }

    @Test
    void aSubscriberThatWasAwayTooLongResumesAtTheTrimPoint() {
        App reader = exchange.app();
        reader.subscriber().seek(FIRST, Start.offset(4));
        exchange.runFor(100);
        reader.engine.disconnect();
        exchange.write(FIRST_ID, "f", "g");
        exchange.trimEverything(FIRST_ID);
        reader.engine.reconnect();
        exchange.runFor(100);
        exchange.write(FIRST_ID, "h");
        exchange.runFor(100);

        assertThat(reader.texts()).containsExactly("e", "h");
        assertThat(reader.gaps).hasSize(1).allMatch(gap -> gap.fromOffset() == 5 && gap.toOffset() == 7);
    }

    @Test
    void aLastMessageThatIsProvenIsNotTakenForExpiredWhereHeadsLag() {
        App writer = exchange.app();
        exchange.await(writer.publisher().send(ScriptedExchange.text("saved")));
        exchange.runFor(1_000);
        exchange.nodes.subList(0, 6).forEach(node -> node.hidesTheLast(FIRST_ID, 1));

        var last = writer.engine.queries().lastOf(FIRST, 0);
        exchange.runFor(5_000);

        assertThat(last.getNow(Optional.empty())).isPresent();
    }

    @Test
    void everyCheckpointExtendsThePositionBeforeTheFirstBatch() throws InvalidProofException {
        Position first = Position.after(FIRST, exchange.log.headAt(FIRST_ID, 0));

        var proof = exchange.await(exchange.app().engine.proveExtension(first));

        proof.verify(exchange.log.roster);
        assertThat(storyFrom(proof.positionAtCheckpoint())).isEqualTo("de");
    }

    @Test
    void aMemberCannotPassOffKeptDataAsExpired() {
        CertifiedCheckpoint real = exchange.log.latestCheckpoint(FIRST_ID).orElseThrow();
        Snapshot here = real.checkpoint().here();
        var forged = new CertifiedCheckpoint(new Checkpoint(here, here, Retention.DEFAULT), real.batch());

        for (CertifiedCheckpoint excuse : List.of(real, forged)) {
            long[] subscription = {0};
            exchange.home().says = message -> {
                if (message instanceof ToClient.Subscribed subscribed) {
                    subscription[0] = subscribed.id();
                }
                return message instanceof ToClient.Deliver deliver
                                && deliver.range().partition() == FIRST_ID
                        ? new ToClient.Trimmed(subscription[0], excuse)
                        : message;
            };
            assertThat(storyFrom(Start.beginning())).isEqualTo("abcde 0 LYING");
        }
    }

    @Test
    void aSeekByTimeFindsTheFirstMessageNotBeforeIt() {
        assertThat(storyFrom(Start.time(startMillis))).isEqualTo("abcde");
        assertThat(storyFrom(Start.time(startMillis + 1))).isEqualTo("cde");
        assertThat(storyFrom(Start.time(startMillis + 1_500))).isEqualTo("de");
        assertThat(storyFrom(Start.time(startMillis + 4_000))).isEqualTo("e");
        assertThat(storyFrom(Start.time(startMillis + 4_001))).isEmpty();

        exchange.checkpoint(FIRST_ID, 2);
        assertThat(storyFrom(Start.time(startMillis + 1))).isEqualTo("[0,3)de");
        assertThat(storyFrom(Start.time(startMillis + 1_001))).isEqualTo("de");
    }

    @Test
    void aLieAboutWhereATimeIsNeitherSkipsNorAddsMessages() {
        for (long claimed = 1; claimed <= 9; claimed++) {
            long height = claimed;
            exchange.home().says = message -> message instanceof ToClient.Located located
                    ? new ToClient.Located(located.id(), located.partition(), height)
                    : message;
            assertThat(storyFrom(Start.time(startMillis + 1))).isEqualTo(height <= 2 ? "cde" : "cde 0 LYING");
        }
    }

    @Test
    void noCheckpointIsPromisedForAPositionThatARecoveryMayHaveLost() {
        exchange.log.recover(FIRST_ID, 1);

        assertThat(exchange.failureOf(exchange.app().engine.proveExtension(positions.get(3))))
                .hasMessageContaining("unless recovery 1 has given");
    }

    @Test
    void aLaterCheckpointIsProvedToExtendASavedPosition() throws InvalidProofException {
        ClientEngine client = exchange.app().engine;
        assertThat(exchange.failureOf(client.proveExtension(positions.get(3))).failure())
                .isEqualTo(Failure.NO_CHECKPOINT_YET);
        exchange.checkpoint(FIRST_ID, 1);
        exchange.write(FIRST_ID, "f");
        exchange.nodes
                .subList(0, 2)
                .forEach(node -> node.says = message -> message instanceof ToClient.LatestCheckpoint real
                        ? new ToClient.LatestCheckpoint(
                                real.id(), FIRST_ID, real.proof(), exchange.log.proveHistory(FIRST_ID, 3, 5))
                        : message);

        ExtensionProof extensionProof = exchange.await(client.proveExtension(positions.get(3)));

        extensionProof.verify(exchange.log.roster);
        assertThat(storyFrom(extensionProof.positionAtCheckpoint())).isEqualTo("f");
        assertThat(exchange.failureOf(client.proveExtension(withOtherHash(positions.get(3))))
                        .failure())
                .isEqualTo(Failure.DIVERGED);
        assertThat(exchange.failureOf(client.proveExtension(positions.get(0))).failure())
                .isEqualTo(Failure.POSITION_EXPIRED);
    }
}
