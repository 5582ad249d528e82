package org.tallystick.ledger.governance;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Group;

/**
 * The further rows that each seat may assign to topics without anybody's vote. The stock is fixed, so it bounds what liars can add to
 * a node's memory, however many partitions there are (P9).
 *
 * <p>Rows come back only when their topic is deleted. The log does not show which are in use, so a member that could move its rows
 * could fill one topic after another.
 */
public final class RowStock {
    public static final int ROWS = 1 << 18;

    /** So a stolen app leaves most of the stock to its member's others. */
    public static final int ROWS_OF_ONE_APP = ROWS / 4;

    private final Catalog catalog;
    private final int[] drawnBySeat = new int[Group.MAX_SIZE];
    private final Map<Drawer, Integer> drawnByApp = new HashMap<>();
    private final Map<String, Map<Drawer, Integer>> drawnByTopic = new HashMap<>();

    /** It is comparable, so that names with one hash code make no look-up slow. */
    private record Drawer(int seat, String app) implements Comparable<Drawer> {
        @Override
        public int compareTo(Drawer other) {
            return seat != other.seat ? Integer.compare(seat, other.seat) : app.compareTo(other.app);
        }
    }

    RowStock(Catalog catalog) {
        this.catalog = catalog;
    }

    public int rowsLeft(int member) {
        return ROWS - drawnBySeat[member];
    }

    /**
     * The command that doubles the budget of the app's member in the topic, or comes as near to that as the app can. For a partition
     * that was added since the member's last one, it only extends that to the whole topic.
     */
    public Optional<AssignRows> doubling(Topic topic, int partition, AppId app) {
        PublisherRules rules = catalog.publisherRules();
        PublisherRules.Assigned before = rules.assigned(topic, app.member(), Long.MAX_VALUE);
        boolean isExtension = before.rows() > 0 && topic.indexOf(partition) >= before.partitionCount();
        int more = isExtension ? 0 : rules.budget(topic, partition, app.member(), Long.MAX_VALUE);
        int rows = Math.min(before.rows() + more, mostToAssign(topic, app, before));
        return rows < before.rows() + (isExtension ? 0 : 1)
                ? Optional.empty()
                : Optional.of(new AssignRows(topic.name(), rows));
    }

    /** In each partition. A quorum that has lowered a topic's budget has the last word on it. */
    private int mostToAssign(Topic topic, AppId app, PublisherRules.Assigned before) {
        PublisherRules rules = catalog.publisherRules();
        boolean mayPublish = !app.isGuest()
                && topic.access().of(Right.PUBLISH).includes(catalog.roster().memberName(app.member()), app.name());
        if (!catalog.has(LevelRule.ASSIGNED_ROWS)
                || topic.isDeleted()
                || !mayPublish
                || rules.isLowered(topic, Long.MAX_VALUE)) {
            return 0;
        }
        int left = Math.min(
                rowsLeft(app.member()),
                ROWS_OF_ONE_APP - drawnByApp.getOrDefault(new Drawer(app.member(), app.name()), 0));
        return Math.min(
                (left + before.total()) / topic.partitionCount(),
                Limits.MAX_ROWS_PER_MEMBER
                        - rules.budgetIn(topic, topic.lastPlacement().firstPartition(), Long.MAX_VALUE));
    }

    /** Returns why the command has no effect, or null if it has. */
    @Nullable
    String apply(AssignRows command, AppId app) {
        Topic topic = catalog.topic(command.topic()).orElse(null);
        if (topic == null) {
            return "there is no topic '" + command.topic() + "'";
        }
        PublisherRules.Assigned before = catalog.publisherRules().assigned(topic, app.member(), Long.MAX_VALUE);
        var after = new PublisherRules.Assigned(command.rows(), topic.partitionCount());
        int drawn = after.total() - before.total();
        if (after.rows() < before.rows() || drawn <= 0) {
            return "the member has assigned as many rows there already";
        }
        if (app.member() >= catalog.roster().members().size() || after.rows() > mostToAssign(topic, app, before)) {
            return "the app cannot assign so many rows there";
        }
        var drawer = new Drawer(app.member(), app.name());
        draw(drawer, drawn);
        drawnByTopic.computeIfAbsent(topic.name(), any -> new HashMap<>()).merge(drawer, drawn, Integer::sum);
        catalog.publisherRules()
                .assign(topic, app.member(), after, catalog.head().height());
        return null;
    }

    void onDeleted(String topic) {
        drawnByTopic.getOrDefault(topic, Map.of()).forEach((drawer, drawn) -> draw(drawer, -drawn));
        drawnByTopic.remove(topic);
    }

    private void draw(Drawer drawer, int rows) {
        drawnBySeat[drawer.seat] += rows;
        drawnByApp.merge(drawer, rows, Integer::sum);
    }
}
