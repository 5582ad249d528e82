package org.tallystick.serving;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.Catalog;

/**
 * After a stall, one turn certifies what many waves have gathered. A shard writes nothing until it has been through a whole turn, so the
 * oldest messages would wait for the newest. Such a clump therefore goes to the shards in parts. See journal/slow-lines-and-bare-quorums.md.
 */
final class Clumps {
    /** Each part may cost every connection a write. */
    static final int MAX_PARTS = 8;

    /** Fewer are through in no time. */
    static final int LEAST_PART = 4;

    private static final double STEP = 1.05;

    /** The running median of the announcements in a turn. A lasting load raises it, and so is not split. */
    private double usual = LEAST_PART;

    /** The notices go with the last part, since they must follow all of their turn's announcements. */
    List<TurnOutput> split(TurnOutput turn) {
        int size = turn.announcements.size();
        int count = (int) Math.min(MAX_PARTS, size / usual);
        if (size > 0) {
            usual = Math.max(LEAST_PART, size > usual ? usual * STEP : usual / STEP);
        }
        if (count < 2 || hasDecisions(turn)) {
            return List.of(turn);
        }
        List<TurnOutput> parts = Stream.generate(TurnOutput::new).limit(count).toList();
        for (int i = 0; i < size; i++) {
            parts.get(i * count / size).add(turn.announcements.get(i));
        }
        turn.notices.forEach(parts.getLast()::add);
        parts.getLast().declined.addAll(turn.declined);
        return parts;
    }

    /** A shard must not heed a decision before the notice that ends the subscriptions which it forbids. */
    private static boolean hasDecisions(TurnOutput turn) {
        return turn.announcements.stream().anyMatch(each -> each.partition == Catalog.GOVERNANCE_PARTITION);
    }
}
