package org.tallystick.serving;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.RecoveryLog;
import org.tallystick.ledger.governance.Revocations;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/**
 * Whom this node lets read what. The replica's thread keeps it up with the governance log, and the shards' threads ask.
 * It binds honest nodes only: a lying member can show anyone anything that it holds.
 */
final class Permissions {
    /** The catalog after one batch, as far as it keeps no history of its own. */
    record LogState(
            long height,
            long grownAtHeight,
            int recovery,
            Roster roster,
            boolean hasUnplacedTopics,
            List<RecoveryLog.Dated> recoveries) {
        static LogState of(Catalog catalog, List<RecoveryLog.Dated> recoveries) {
            long height = catalog.head().height();
            return new LogState(
                    height,
                    catalog.placements().lastGrowthUpTo(height),
                    catalog.recovery(),
                    catalog.roster(),
                    catalog.hasUnplacedTopics(),
                    LevelRule.EXCERPTS_DATE_RECOVERIES.holdsAt(catalog.level()) ? recoveries : List.of());
        }
    }

    private final Revocations revocations;
    private final GuestRights guests;
    private final Supplier<Roster> latestRoster;
    private final NavigableMap<Integer, TopicHistory> byFirstPartition = new ConcurrentSkipListMap<>();
    private volatile boolean isAllOpen = true;
    private volatile int level;
    private volatile LogState state;
    private List<RecoveryLog.Dated> recoveries = List.of();
    private int recoveryRecordsSeen;

    Permissions(Catalog catalog, Supplier<Roster> latestRoster) {
        revocations = catalog.revocations();
        guests = catalog.guests();
        state = stateOf(catalog);
        level = levelOf(catalog);
        this.latestRoster = latestRoster;
    }

    /** Call after each batch that the catalog has taken. */
    void follow(Catalog catalog, List<Placement> hosted) {
        level = levelOf(catalog);
        for (Placement placement : hosted) {
            TopicHistory topic = catalog.historyOf(placement.firstPartition()).orElseThrow();
            byFirstPartition.put(placement.firstPartition(), topic);
            if (!topic.latest().access().equals(Access.OPEN)) {
                isAllOpen = false;
            }
        }
        if (catalog.revisedAtHeight() > 0) {
            isAllOpen = false;
        }
        state = stateOf(catalog);
    }

    /**
     * The member of an app that connects now. Its credential was checked under the latest roster, which a connection can bring
     * long before the governance log does. Under the log's own roster a successor would have its predecessor's rights.
     */
    String memberOf(AppId app) {
        return latestRoster.get().memberName(app.member());
    }

    /** Whether that member held the publisher's seat when the slice was logged. */
    boolean isPublishedBy(String member, SliceProof slice) {
        Roster roster = latestRoster.get();
        int epoch = slice.batch().header().epoch();
        int seat = slice.header().publisher().app().member();
        return epoch <= roster.epoch() && roster.memberNameIn(epoch, seat).equals(member);
    }

    /**
     * A batch that was judged under decisions which this node lacks is shown to no reader, since one of them may have ended that reader's right.
     *
     * @param namedHeight the batch's governance height
     * @param heededHeight the governance height by which the reader has been judged
     */
    static boolean mayShow(int partition, long namedHeight, long heededHeight) {
        return namedHeight <= heededHeight || partition == Catalog.GOVERNANCE_PARTITION;
    }

    /** An empty log counts as one of the latest level, but a rebuilt node has yet to learn its exchange's. */
    private static int levelOf(Catalog catalog) {
        return catalog.head().height() == 0 ? FormatLevel.FIRST : catalog.level();
    }

    private LogState stateOf(Catalog catalog) {
        if (recoveryRecordsSeen < catalog.recoveries().records()) {
            recoveryRecordsSeen = catalog.recoveries().records();
            recoveries = catalog.recoveries().lastOfEachGroup();
        }
        return LogState.of(catalog, recoveries);
    }

    LogState state() {
        return state;
    }

    GuestRights guests() {
        return guests;
    }

    int level() {
        return level;
    }

    /** A governance height, or {@link Revocations#NEVER}. */
    long revokedAt(String member, AppId app) {
        return revocations.heightOf(member, app);
    }

    /** For a hosted partition and an app that is neither revoked nor expired. */
    boolean has(Right right, String member, AppId app, int partition) {
        if (app.isGuest()) {
            Map.Entry<Integer, TopicHistory> nearest = byFirstPartition.floorEntry(partition);
            return nearest != null
                    && nearest.getValue().latest().indexOf(partition) >= 0
                    && guests.allows(member, app.name(), nearest.getValue(), right, state.height);
        }
        Map.Entry<Integer, TopicHistory> topic = isAllOpen ? null : byFirstPartition.floorEntry(partition);
        return topic == null || topic.getValue().latest().access().of(right).includes(member, app.name());
    }
}
