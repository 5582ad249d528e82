package org.tallystick.consensus.rules;

import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.DecisionGrace;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;

/**
 * Who may publish where. A batch is judged at the governance height that it names, so that an honest leader is not caught
 * out by a change that it has yet to hear of. A liar would name an old height, so the voter also judges it at the height that
 * it has itself held for a few seconds. A partition names its topic here only if that has ever been closed to some publisher.
 */
public final class PublishRights {
    public static final long GRACE_MICROS = DecisionGrace.PUBLISHING_MICROS;

    private final Clock clock;
    private final Catalog catalog;
    private final SettledHeight settled;

    /** What was on the disk counts as settled, or each restart would bring a revoked credential back for a moment. */
    public PublishRights(Clock clock, Catalog catalog, long storedHeight) {
        this.clock = clock;
        this.catalog = catalog;
        settled = new SettledHeight(GRACE_MICROS, storedHeight);
    }

    public void onLearned(long height) {
        settled.onLearned(height, clock.now());
    }

    public long settledHeight() {
        return settled.at(clock.now());
    }

    public boolean allowsNow(@Nullable TopicHistory restricted, Slice slice) {
        return allows(restricted, slice, catalog.head().height());
    }

    public boolean allows(@Nullable TopicHistory restricted, Slice slice, long height) {
        if (slice.partition() == Catalog.GOVERNANCE_PARTITION
                && Enactment.in(slice)
                        .filter(next -> next.lacksANodeIn(catalog))
                        .isPresent()) {
            return false;
        }
        if (restricted == null && catalog.revisedAtHeight() == 0 && !slice.isOfAGuest()) {
            return true;
        }
        AppId app = slice.publisher().app();
        if (app.member() >= catalog.roster().members().size() || Enactment.isWithdrawn(slice, catalog, height)) {
            return false;
        }
        String member = catalog.roster().memberName(app.member());
        boolean isListed = restricted == null
                || restricted.at(height).access().publishers().includes(member, app.name());
        return catalog.publisherRules().endedAt(slice.publisher()) > height
                && (app.isGuest() ? catalog.guests().mayLog(slice, member, height) : isListed);
    }
}
