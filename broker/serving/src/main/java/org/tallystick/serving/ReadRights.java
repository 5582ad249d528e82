package org.tallystick.serving;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/** Who may read what, and which group holds it, by one state of the governance log. A mirror goes by it, as a node does by {@link Permissions}. Thread-safe. */
public final class ReadRights {
    public final ChainHead head;
    private final Permissions permissions;
    private final NavigableMap<Integer, Placement> placements = new TreeMap<>();
    /** By the first partition of each placement. */
    private final NavigableMap<Integer, Retention> retentions = new TreeMap<>();

    /** Call it on the catalog's thread. */
    public ReadRights(Catalog catalog, Supplier<Roster> latestRoster) {
        head = catalog.head();
        permissions = new Permissions(catalog, latestRoster);
        List<Placement> all = catalog.topics().stream()
                .filter(topic -> !topic.isDeleted())
                .flatMap(topic -> topic.placements().stream())
                .toList();
        permissions.follow(catalog, all);
        all.forEach(placement -> placements.put(placement.firstPartition(), placement));
        for (Topic topic : catalog.topics()) {
            topic.placements().forEach(placement -> retentions.put(placement.firstPartition(), topic.retention()));
        }
    }

    /** For a partition that it knows. */
    public Retention retentionOf(int partition) {
        return Objects.requireNonNull(retentions.floorEntry(partition)).getValue();
    }

    /** Empty if it knows of no such partition. */
    public OptionalInt groupOf(int partition) {
        Map.Entry<Integer, Placement> nearest = placements.floorEntry(partition);
        return nearest != null && nearest.getValue().covers(partition)
                ? OptionalInt.of(nearest.getValue().groupOf(partition))
                : OptionalInt.empty();
    }

    /** For a partition that it knows. */
    public boolean mayRead(AppId app, int partition, long dateMillis) {
        String member = permissions.memberOf(app);
        return permissions.revokedAt(member, app) == Revocations.NEVER
                && !app.hasExpiredBy(dateMillis)
                && permissions.has(Right.READ, member, app, partition);
    }
}
