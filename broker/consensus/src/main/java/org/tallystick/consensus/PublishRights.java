package org.tallystick.consensus;

import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.AppId;

/**
 * Who may publish where. A batch is judged at the governance height that it names, so that an honest leader is not caught
 * out by a change that it has yet to hear of. A liar would name an old height, so the voter also judges it at the height that
 * it has itself held for a few seconds.
 */
final class PublishRights {
    static final long GRACE_MICROS = 3_000_000;

    private final Context context;
    private final Catalog catalog;
    private final SettledHeight settled;

    /** What was on the disk counts as settled, or each restart would bring a revoked credential back for a moment. */
    PublishRights(Context context, Catalog catalog) {
        this.context = context;
        this.catalog = catalog;
        settled = new SettledHeight(GRACE_MICROS, catalog.head().height());
    }

    void onLearned(long height) {
        settled.onLearned(height, context.now);
    }

    long settledHeight() {
        return settled.at(context.now);
    }

    /** The last governance height that may have taken a right away. */
    long revisedAtHeight() {
        return catalog.revisedAtHeight();
    }

    boolean allowsNow(Partition partition, Slice slice) {
        return allows(partition, slice, catalog.head().height());
    }

    /** For a batch whose governance height this replica has. */
    boolean allowsAll(Partition partition, Batch batch) {
        if (isUnrestricted(partition)) {
            return true;
        }
        long named = batch.header().governanceHeight();
        long recent = settledHeight();
        for (Slice slice : batch.slices()) {
            if (!allows(partition, slice, named) || (recent > named && !allows(partition, slice, recent))) {
                return false;
            }
        }
        return true;
    }

    boolean allows(Partition partition, Slice slice, long height) {
        if (isUnrestricted(partition)) {
            return true;
        }
        AppId app = slice.header().publisher().app();
        if (app.member() >= catalog.roster().members().size() || Enactment.isWithdrawn(slice, catalog, height)) {
            return false;
        }
        String member = catalog.roster().memberName(app.member());
        return catalog.publisherRules().endedAt(slice.header().publisher().rowKey()) > height
                && (!partition.isRestricted
                        || partition.topic == null
                        || partition.topic.at(height).access().publishers().includes(member, app.name()));
    }

    private boolean isUnrestricted(Partition partition) {
        return !partition.isRestricted && catalog.revisedAtHeight() == 0;
    }
}
