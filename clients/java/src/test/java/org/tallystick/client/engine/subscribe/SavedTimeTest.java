package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Gap;

/** A reader has saved a time as its start, and comes back after the log has been trimmed. */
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
}
