package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** An app resumes in the new log, and at first reaches only a member that has the lost one and knows of no recovery. */
class KeptPositionAndALostBranchTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsNotToldThatItHasDiverged(boolean isLostOneTrimmed) {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "lost");
        exchange.checkpoint(FIRST_ID, 2);
        List<CertifiedRange> lost = List.copyOf(exchange.log.of(FIRST_ID));
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        Position saved = positionAt(2);
        exchange.write(FIRST_ID, "next");
        var asked = new AtomicLong();
        exchange.home().hears = message -> {
            asked.set(message instanceof ToNode.Subscribe subscribe ? subscribe.id() : asked.get());
            return message;
        };
        ScriptedExchange.App app = readFromAStaleHome(saved, message -> {
            if (!(message instanceof ToClient.Deliver deliver)
                    || deliver.range().partition() != FIRST_ID) {
                return message;
            }
            return isLostOneTrimmed
                    ? new ToClient.Trimmed(asked.get(), CertifiedCheckpoint.of(lost.get(2), 0))
                    : new ToClient.Deliver(lost.get(1));
        });

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("next");
    }

    /**
     * The first recovery loses the position's batch, and the second brings it back. No quorum answers for as long as
     * {@link #oneHonestMemberIsEnoughToPutALostPositionInDoubt} lets a subscriber wait.
     */
    @Test
    void norByARecoveryThatALaterOneHasUndone() {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "found again");
        Position saved = positionAt(2);
        CertifiedRange found = exchange.log.of(FIRST_ID).get(1);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "undone");
        CertifiedRange undone = exchange.log.of(FIRST_ID).remove(1);
        exchange.log.recoverWith(FIRST_ID, List.of(found));
        exchange.write(FIRST_ID, "next");

        ScriptedExchange.App app = readFromAStaleHome(
                saved,
                message -> message instanceof ToClient.Deliver deliver && firstHeightIn(deliver.range()) > 0
                        ? new ToClient.Deliver(undone)
                        : message);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNCONFIRMED);
        assertThat(app.texts()).containsExactly("next");
    }

    /** What that subscriber sees at first, but here the recovery stands, and the others stay away. */
    @Test
    void oneHonestMemberIsEnoughToPutALostPositionInDoubt() {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "lost");
        Position saved = positionAt(2);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "new");
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);

        ScriptedExchange.App app = exchange.app();
        app.subscriber().seek(FIRST, saved);
        exchange.runFor(10_000);

        assertThat(app.errors).extracting(ClientException::failure).containsExactly(Failure.UNCONFIRMED);

        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(20_000);

        assertThat(app.errors)
                .extracting(ClientException::failure)
                .containsExactly(Failure.UNCONFIRMED, Failure.DIVERGED);
        assertThat(app.messages).isEmpty();
    }

    /** One large batch has it read the backlog in stripes. */
    @Test
    void norIfALostBatchIsFetchedOutOfTurn() {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "lost");
        exchange.write(FIRST_ID, "lost too");
        CertifiedRange lost = exchange.log.of(FIRST_ID).get(2);
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, List.of(new byte[256 * Limits.KIB]));
        for (int i = 0; i < 1_500; i++) {
            exchange.write(FIRST_ID, "new");
        }

        ScriptedExchange.App app = readFromAStaleHome(Start.beginning(), message -> {
            if (message instanceof ToClient.Fetched fetched
                    && lost.first().height() == firstHeightIn(fetched.range())) {
                return new ToClient.Fetched(fetched.id(), FIRST_ID, lost);
            }
            return message instanceof ToClient.Deliver deliver && firstHeightIn(deliver.range()) > 2 ? null : message;
        });

        assertThat(exchange.home().fetches).isPositive();
        assertThat(app.errors).isEmpty();
        assertThat(app.messages).hasSize(1_502);
    }

    private static long firstHeightIn(@Nullable CertifiedRange range) {
        return range == null || range.partition() != FIRST_ID
                ? 0
                : range.first().height();
    }

    /** The others are back after ten seconds. */
    private ScriptedExchange.App readFromAStaleHome(Start start, ScriptedNode.Filter<ToClient> lie) {
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        exchange.home().says = message -> {
            if (message instanceof ToClient.StandingIs real) {
                return new ToClient.StandingIs(real.standing());
            }
            return message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                    ? new ToClient.HeadProof(head.id(), FIRST_ID, null)
                    : lie.apply(message);
        };
        ScriptedExchange.App app = exchange.app();
        app.subscriber().seek(FIRST, start);
        exchange.runFor(10_000);
        exchange.nodes.forEach(node -> node.isDown = false);
        exchange.runFor(60_000);
        return app;
    }

    private Position positionAt(int offset) {
        ScriptedExchange.App reader = exchange.app();
        reader.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(1_000);
        reader.engine.close();
        return reader.messages.get(offset - 1).positionAfter();
    }
}
