package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Gap;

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
