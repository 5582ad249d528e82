package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Start;

/** A reader has saved a time as its start, and comes back after the log has been trimmed, or has lost its end. */
class SavedTimeTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    @Test
    void theGapLeavesOutWhatCameBeforeThatTime() {
        exchange.write(FIRST_ID, "earlier");
        Bookmark saved = Bookmark.atTime(1, 1);
        exchange.write(FIRST_ID, "missed");
        exchange.trimEverything(FIRST_ID);

        app.subscriber().seek(FIRST, saved.startIn(FIRST));
        exchange.runFor(1_000);

        assertThat(app.gaps).extracting(Gap::fromOffset).containsExactly(1L);
    }

    @Test
    void messagesThatTakeLostOffsetsAreDelivered() {
        Bookmark saved = saveNowAndLoseTheLastTwo();

        app.subscriber().seek(FIRST, saved.startIn(FIRST));
        exchange.runFor(5_000);

        assertThat(app.texts()).containsExactly("new", "newer", "newest");
    }

    @Test
    void orLieInTheGapOnceTheyHaveExpired() {
        Bookmark saved = saveNowAndLoseTheLastTwo();
        exchange.trimEverything(FIRST_ID);

        app.subscriber().seek(FIRST, saved.startIn(FIRST));
        exchange.runFor(5_000);

        assertThat(app.gaps).singleElement().matches(gap -> gap.fromOffset() <= 1 && gap.toOffset() == 4);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void theTrimPointAsAStartShowsALossAndNothingElse(boolean isRecovered, boolean isLost) {
        List.of("a", "b", "c").forEach(text -> exchange.write(FIRST_ID, text));
        exchange.trimEverything(FIRST_ID);
        SubscriberEngine first = exchange.app().subscriber();
        exchange.await(first.seek(FIRST, Start.earliest()));
        Bookmark saved = Bookmark.at(first.starts().get(0), "");
        if (isRecovered) {
            exchange.log.recover(FIRST_ID, isLost ? 1 : 4);
        }
        exchange.write(FIRST_ID, "new");

        app.subscriber().seek(FIRST, saved.startIn(FIRST));
        exchange.runFor(10_000);

        assertThat(app.gaps).isEmpty();
        assertThat(app.texts()).isEqualTo(isLost ? List.of() : List.of("new"));
        assertThat(app.errors).map(ClientException::failure).isEqualTo(isLost ? List.of(Failure.DIVERGED) : List.of());
    }

    private Bookmark saveNowAndLoseTheLastTwo() {
        List.of("kept", "lost", "lost too").forEach(text -> exchange.write(FIRST_ID, text));
        exchange.runFor(1_000);
        Bookmark saved = Bookmark.atTime(exchange.wallMillis(), 3);
        exchange.log.recover(FIRST_ID, 1);
        exchange.runFor(1_000);
        List.of("new", "newer", "newest").forEach(text -> exchange.write(FIRST_ID, text));
        return saved;
    }
}
