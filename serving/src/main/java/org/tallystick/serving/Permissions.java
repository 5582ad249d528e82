package org.tallystick.serving;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/**
 * Whom this node lets read what. The replica's thread keeps it up with the governance log, and the shards' threads ask.
 * It binds honest nodes only: a lying member can show anyone anything that it holds.
 */
final class Permissions {
    private final Revocations revocations;
    private final NavigableMap<Integer, TopicHistory> byFirstPartition = new ConcurrentSkipListMap<>();
    private volatile Roster roster;
    private volatile boolean isAllOpen = true;

    Permissions(Catalog catalog) {
        revocations = catalog.revocations();
        roster = catalog.roster();
    }

    /** Call after each batch that the catalog has taken. */
    void follow(Catalog catalog, List<Topic> created) {
        roster = catalog.roster();
        for (Topic topic : created) {
            byFirstPartition.put(
                    topic.firstPartition(),
                    catalog.historyOf(topic.firstPartition()).orElseThrow());
        }
        if (catalog.revisedAtHeight() > 0
                || !created.stream().allMatch(topic -> topic.access().readers().isEveryone())) {
            isAllOpen = false;
        }
    }

    /** A governance height, or {@link Revocations#NEVER}. */
    long revokedAt(AppId app) {
        return revocations.heightOf(roster.memberName(app.member()), app);
    }

    /** For a hosted partition and an app that is not revoked. */
    boolean mayRead(AppId app, int partition) {
        Map.Entry<Integer, TopicHistory> topic = isAllOpen ? null : byFirstPartition.floorEntry(partition);
        return topic == null
                || topic.getValue().latest().access().readers().includes(roster.memberName(app.member()), app.name());
    }
}
