package org.tallystick.ledger.governance;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.FormatLevel;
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

    /** The command that doubles the budget of the app's member in the topic, or comes as near to that as the app can. */
    public Optional<AssignRows> doubling(Topic topic, AppId app) {
        PublisherRules rules = catalog.publisherRules();
        int more = Math.min(rules.budget(topic, app.member(), Long.MAX_VALUE), mostToAdd(topic, app));
        return more <= 0
                ? Optional.empty()
                : Optional.of(new AssignRows(topic.name(), rules.assigned(topic, app.member(), Long.MAX_VALUE) + more));
    }

    /** In each partition. A quorum that has lowered a topic's budget has the last word on it. */
    private int mostToAdd(Topic topic, AppId app) {
        PublisherRules rules = catalog.publisherRules();
        boolean mayPublish =
                topic.access().of(Right.PUBLISH).includes(catalog.roster().memberName(app.member()), app.name());
        if (catalog.level() < FormatLevel.SECOND
                || topic.isDeleted()
                || !mayPublish
                || rules.isLowered(topic, Long.MAX_VALUE)) {
            return 0;
        }
        int left = Math.min(
                rowsLeft(app.member()),
                ROWS_OF_ONE_APP - drawnByApp.getOrDefault(new Drawer(app.member(), app.name()), 0));
        return Math.min(
                left / topic.partitionCount(),
                Limits.MAX_ROWS_PER_MEMBER - rules.budget(topic, app.member(), Long.MAX_VALUE));
    }

    /** Returns why the command has no effect, or null if it has. */
    @Nullable
    String apply(AssignRows command, AppId app) {
        Topic topic = catalog.topic(command.topic()).orElse(null);
        if (topic == null) {
            return "there is no topic '" + command.topic() + "'";
        }
        int more = command.rows() - catalog.publisherRules().assigned(topic, app.member(), Long.MAX_VALUE);
        if (more <= 0) {
            return "the member has assigned as many rows there already";
        }
        if (app.member() >= catalog.roster().members().size() || more > mostToAdd(topic, app)) {
            return "the app cannot assign so many rows there";
        }
        var drawer = new Drawer(app.member(), app.name());
        int drawn = more * topic.partitionCount();
        draw(drawer, drawn);
        drawnByTopic.computeIfAbsent(topic.name(), any -> new HashMap<>()).merge(drawer, drawn, Integer::sum);
        catalog.publisherRules()
                .assign(topic, app.member(), command.rows(), catalog.head().height());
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
