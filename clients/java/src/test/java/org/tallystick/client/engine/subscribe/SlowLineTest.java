package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.ToClient;

/** A delivery takes long to cross, and all that its member says next waits behind it. Parts of it keep arriving. */
class SlowLineTest {
    private static final int STEP_MILLIS = 100;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    private Runnable eachSecond = () -> {};
    private long betweenPartsMillis;

    private final class Line {
        private final List<ToClient> queued = new ArrayList<>();
        private List<ScriptedNode.Session> sending = List.of();
        private long arrivesAtMillis;
        private long partAtMillis;
        private boolean isArriving;

        Line(ScriptedNode node, long crossingMillis) {
            node.says = message -> {
                if (!node.sessions.containsAll(sending) || message instanceof ToClient.StandingIs) {
                    queued.clear();
                }
                boolean isLong = message instanceof ToClient.Deliver deliver
                        && deliver.range().partition() == FIRST_ID;
                if (isLong && queued.isEmpty() && !isArriving) {
                    sending = List.copyOf(node.sessions);
                    arrivesAtMillis = exchange.wallMillis() + crossingMillis;
                    partAtMillis = exchange.wallMillis() + betweenPartsMillis;
                }
                return !isArriving && (isLong || !queued.isEmpty()) && queued.add(message) ? null : message;
            };
        }

        void step() {
            if (!queued.isEmpty() && exchange.wallMillis() < arrivesAtMillis) {
                if (exchange.wallMillis() >= partAtMillis) {
                    partAtMillis += betweenPartsMillis;
                    sending.forEach(ScriptedNode.Session::sayPartOfAMessage);
                }
            } else {
                var arriving = List.copyOf(queued);
                queued.clear();
                isArriving = true;
                arriving.forEach(message -> sending.forEach(session -> session.say(message)));
                isArriving = false;
            }
        }
    }

    /** Gives up after five minutes. */
    private long millisToRead(List<Line> lines) {
        int before = app.messages.size();
        exchange.write(FIRST_ID, "large");
        long millis = 0;
        for (; app.messages.size() == before && millis < 300_000; millis += STEP_MILLIS) {
            exchange.runFor(STEP_MILLIS);
            lines.forEach(Line::step);
            if (millis % 1_000 == 0) {
                eachSecond.run();
            }
        }
        return millis;
    }

    private void subscribe() {
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.runFor(5_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 17_000, 50_000})
    void theMessageGetsThrough(int crossingMillis) {
        subscribe();
        List<Line> lines = exchange.nodes.stream()
                .map(node -> new Line(node, crossingMillis))
                .toList();

        assertThat(millisToRead(lines)).isLessThan(3L * crossingMillis + 5_000);
    }

    /** The acknowledgements wait behind the message too. */
    @ParameterizedTest
    @ValueSource(ints = {3_000, 17_000, 50_000})
    void soItDoesWhileTheSameClientPublishes(int crossingMillis) {
        PublisherEngine publisher = app.publisher();
        eachSecond = () -> publisher.send(ScriptedExchange.text("reply").withPartition(1));

        theMessageGetsThrough(crossingMillis);
    }

    @Test
    void aMessageThatTakesOverAMinuteGetsThroughToo() {
        theMessageGetsThrough(70_000);
    }

    /** A part is a whole TLS record, and a lost packet holds it up. Members that get 2, 8 and 32 s come first. */
    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000, 7_000})
    void soDoesOneWhosePartsComeSecondsApart(int millis) {
        betweenPartsMillis = millis;

        theMessageGetsThrough(70_000);
    }

    @Test
    void aHomeThatOnlyPretendsGainsNoTimeHoweverOftenItTries() {
        subscribe();
        List<Line> lines = List.of(new Line(exchange.home(), 50_000));

        for (int round = 0; round < 4; round++) {
            assertThat(millisToRead(lines)).isLessThan(1_000);
            exchange.runUntil(() -> app.member == ScriptedExchange.HOME);
            exchange.runFor(1_000);
        }
    }
}
