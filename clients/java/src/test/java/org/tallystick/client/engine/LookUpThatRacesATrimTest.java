package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A quorum shows that a message is kept, and it expires before the client has fetched it. */
class LookUpThatRacesATrimTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();
    private final LogQueries queries = app.engine.queries();

    private void writeFourBatches() {
        for (int i = 0; i < 4; i++) {
            exchange.write(FIRST_ID, "message " + i);
            exchange.runFor(10);
        }
    }

    private void trimOnHearing(Class<?> question, int height) {
        var isTrimmed = new AtomicBoolean();
        exchange.home().hears = request -> {
            if (question.isInstance(request) && !isTrimmed.getAndSet(true)) {
                exchange.checkpoint(FIRST_ID, height);
            }
            return request;
        };
    }

    @ParameterizedTest
    @ValueSource(classes = {ToNode.Locate.class, ToNode.Fetch.class})
    void thereIsNoReceipt(Class<?> question) {
        writeFourBatches();
        trimOnHearing(question, 2);

        assertThat(exchange.await(queries.receiptAt(FIRST, 1))).isEmpty();
    }

    @Test
    void aRegisterHasExpiredAndKeepsItsNumber() {
        exchange.await(app.publisher().send(ScriptedExchange.text("value")));
        trimOnHearing(ToNode.Locate.class, 1);

        LogQueries.LastWrite last = exchange.await(queries.lastWriteOf(FIRST, 0));

        assertThat(last.message()).isEmpty();
        assertThat(last.nextSequence()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aTimeLiesAtTheNewTrimPoint(int height) {
        writeFourBatches();
        trimOnHearing(ToNode.LocateTime.class, height);

        long timeMillis = exchange.log.headAt(FIRST_ID, 2).timeMillis();

        assertThat(exchange.await(queries.offsetAt(FIRST, timeMillis))).isEqualTo(height);
    }

    @Test
    void twoLiarsCannotPassAKeptMessageOffAsExpiredByALostCheckpoint() {
        writeFourBatches();
        exchange.trimEverything(FIRST_ID);
        CertifiedCheckpoint lost = exchange.log.latestCheckpoint(FIRST_ID).orElseThrow();
        exchange.log.recover(FIRST_ID, 4);
        for (ScriptedNode liar : exchange.nodes.subList(0, 2)) {
            liar.says = message -> message instanceof ToClient.Fetched real
                    ? new ToClient.Trimmed(real.id(), lost)
                    : message instanceof ToClient.LatestCheckpoint real
                            ? new ToClient.LatestCheckpoint(real.id(), FIRST_ID, lost, null)
                            : message;
        }

        assertThat(exchange.await(queries.receiptAt(FIRST, 1))).isPresent();
    }
}
