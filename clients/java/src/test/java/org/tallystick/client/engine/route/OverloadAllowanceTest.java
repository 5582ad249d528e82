package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A home that keeps a message out, and pleads an overload. */
class OverloadAllowanceTest {
    /** The longest patience, and one check. */
    private static final long USUAL_LIMIT_MILLIS = 3_500;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();
    private int publishesHeard;

    /** Returns how many milliseconds the message takes, by way of another member. */
    private long timeWhileHomeShows(Supplier<List<WaitReport>> reports) {
        exchange.await(publisher.send(text("first")));
        exchange.home().hears = message -> {
            publishesHeard += message instanceof ToNode.Publish ? 1 : 0;
            return message instanceof ToNode.Publish ? null : message;
        };
        long startMillis = exchange.wallMillis();
        CompletableFuture<?> held = publisher.send(text("held"));
        while (!held.isDone() && exchange.wallMillis() - startMillis < 60_000) {
            exchange.home().sessions.forEach(session -> session.say(new ToClient.Overloaded(reports.get())));
            exchange.runFor(250);
        }
        return exchange.wallMillis() - startMillis;
    }

    /** One from each member in turn. */
    private List<WaitReport> reports(long ageMillis, int... waitsMillis) {
        return IntStream.range(0, waitsMillis.length)
                .mapToObj(
                        member -> exchange.log.reportOf(member, exchange.wallMillis() - ageMillis, waitsMillis[member]))
                .toList();
    }

    @Test
    void aQuorumsWaitIsAllowedForTwiceAndNoMoreWhateverTheLiarsClaim() {
        long tookMillis = timeWhileHomeShows(() -> reports(0, 900_000, 900_000, 9_000, 9_000, 3_000, 400));

        assertThat(tookMillis).isBetween(8_000L, 6_000 + USUAL_LIMIT_MILLIS);
        assertThat(publishesHeard).as("sent again only as it leaves").isLessThanOrEqualTo(2);
        assertThat(app.reasons()).containsExactly("0 SLOW");
    }

    @Test
    void fewerThanAQuorumGainNothing() {
        assertThat(timeWhileHomeShows(() -> reports(0, 9_000, 9_000, 9_000, 9_000)))
                .isLessThanOrEqualTo(USUAL_LIMIT_MILLIS);
    }

    @Test
    void theReportsOfAnEarlierOverloadGainNothing() {
        assertThat(timeWhileHomeShows(() -> reports(11_000, 9_000, 9_000, 9_000, 9_000, 9_000)))
                .isLessThanOrEqualTo(USUAL_LIMIT_MILLIS);
    }

    @Test
    void aMemberCountsOnce() {
        assertThat(timeWhileHomeShows(() -> IntStream.range(0, 5)
                        .mapToObj(i -> exchange.log.reportOf(i % 2, exchange.wallMillis(), 9_000 + i))
                        .toList()))
                .isLessThanOrEqualTo(USUAL_LIMIT_MILLIS);
        assertThat(app.reasons()).containsExactly("0 LYING");
    }

    @Test
    void anAlteredReportIsAProvenLie() {
        assertThat(timeWhileHomeShows(() -> reports(0, 400, 400, 400, 400, 400).stream()
                        .map(real -> new WaitReport(real.signer(), real.timeMillis(), 9_000, real.signature()))
                        .toList()))
                .isLessThanOrEqualTo(USUAL_LIMIT_MILLIS);
        assertThat(app.reasons()).containsExactly("0 LYING");
    }

    @Test
    void noOverloadExcusesMoreThanHalfAMinute() {
        assertThat(timeWhileHomeShows(() -> reports(0, 900_000, 900_000, 900_000, 900_000, 900_000)))
                .isBetween(30_000L, 30_000 + USUAL_LIMIT_MILLIS);
    }
}
