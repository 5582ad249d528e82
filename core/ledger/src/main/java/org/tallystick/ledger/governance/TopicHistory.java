package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Retention;

/** A topic as it stood at each height of the governance log. The catalog's thread adds to it, and any thread may read it. */
public final class TopicHistory {
    private record Version(
            long sinceHeight, Topic topic, @Nullable Version earlier) {}

    private volatile Version newest;
    private volatile boolean hasRestrictedPublishers;

    TopicHistory(Topic created) {
        newest = new Version(created.createdAtHeight(), created, null);
        hasRestrictedPublishers = !created.access().publishers().isEveryone();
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

    /** Each that it has ever had. */
    public List<Retention> retentions() {
        var all = new ArrayList<Retention>();
        for (Version version = newest; version != null; version = version.earlier()) {
            all.add(version.topic().retention());
        }
        return all;
    }

    /** {@link Long#MAX_VALUE} while it exists. */
    public long deletedAtHeight() {
        Version last = newest;
        return last.topic().isDeleted() ? last.sinceHeight() : Long.MAX_VALUE;
    }

    /** False if everyone could publish at every height. */
    public boolean hasRestrictedPublishers() {
        return hasRestrictedPublishers;
    }

    /** A topic that was deleted before its growth was placed keeps the height of its deletion. */
    synchronized void grow(Placement placed, long height) {
        var all = new ArrayList<>(latest().placements());
        all.add(placed);
        add(Math.min(height, deletedAtHeight()), latest().withPlacements(all));
    }

    synchronized void add(long height, Topic changed) {
        if (!changed.access().publishers().isEveryone()) {
            hasRestrictedPublishers = true;
        }
        newest = new Version(height, changed, newest.sinceHeight() == height ? newest.earlier() : newest);
    }
}
