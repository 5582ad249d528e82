package org.tallystick.ledger.governance;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.FormatLevel;

/** The format level at each height of the governance log. */
final class Levels {
    /** By the height whose batch brought each in. */
    private final NavigableMap<Long, Integer> since = new TreeMap<>();

    /** An empty log has no past, so it begins at the latest level. */
    private int present = FormatLevel.LATEST;

    private long presentSince = Long.MIN_VALUE;
    private int votedIn;

    int present() {
        return present;
    }

    int at(long height) {
        return height >= presentSince
                ? present
                : since.floorEntry(Math.max(height, 1)).getValue();
    }

    /** A batch's records are judged by the level that its voters knew, whichever release replays them. */
    void begin(BatchHeader header) {
        set(header.level(), header.height());
    }

    void voteIn(int level) {
        votedIn = level;
    }

    /** A vote counts only once its batch has ended, so a release that lacks the new level can still apply all of that batch. */
    void end(BatchHeader header) {
        set(Math.max(present, votedIn), header.height());
    }

    private void set(int level, long height) {
        if (level != present || since.isEmpty()) {
            since.put(height, level);
            presentSince = height;
        }
        present = level;
    }
}
