package org.tallystick.ledger.governance;

import org.jspecify.annotations.Nullable;

/** A topic as it stood at each height of the governance log. The catalog's thread adds to it, and any thread may read it. */
public final class TopicHistory {
    private record Version(
            long sinceHeight, Topic topic, @Nullable Version earlier) {}

    private volatile Version newest;

    TopicHistory(Topic created) {
        newest = new Version(created.createdAtHeight(), created, null);
    }

    public Topic latest() {
        return newest.topic();
    }

    /** A height before its creation gives the topic as it was created. */
    public Topic at(long height) {
        Version version = newest;
        while (version.sinceHeight() > height && version.earlier() != null) {
            version = version.earlier();
        }
        return version.topic();
    }

    synchronized void add(long height, Topic changed) {
        newest = new Version(height, changed, newest.sinceHeight() == height ? newest.earlier() : newest);
    }
}
