package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;

/**
 * One partition's batches that are held but not backed: those of abandoned views, which a later view may inherit, and
 * those that came with a proof. In the normal case there are none.
 */
final class UnbackedBatches {
    /** @param chargedTo see {@link UncertifiedBytes} */
    record Stray(Batch batch, int chargedTo) {}

    private final Context context;
    private final Map<Digest, Stray> byHash = new LinkedHashMap<>();

    UnbackedBatches(Context context) {
        this.context = context;
    }

    boolean isEmpty() {
        return byHash.isEmpty();
    }

    @Nullable
    Batch get(Digest hash) {
        Stray stray = byHash.get(hash);
        return stray == null ? null : stray.batch();
    }

    /** Takes a batch over with its charge. Returns false if it was here already. */
    boolean add(Batch batch, int chargedTo) {
        return byHash.putIfAbsent(batch.hash(), new Stray(batch, chargedTo)) == null;
    }

    /** Hands a batch over with its charge. */
    @Nullable
    Stray take(Digest hash) {
        return byHash.remove(hash);
    }

    /** Drops all the others, and returns them. */
    List<Batch> keepOnly(Set<Digest> wanted) {
        var dropped = new ArrayList<Batch>();
        for (Stray stray : List.copyOf(byHash.values())) {
            if (!wanted.contains(stray.batch().hash())) {
                drop(stray);
                dropped.add(stray.batch());
            }
        }
        return dropped;
    }

    private void drop(Stray stray) {
        byHash.remove(stray.batch().hash());
        context.uncertifiedBytes.abandon(stray.chargedTo(), stray.batch(), context.now);
    }

    /** Drops what can no longer be certified: rivals of the certified chain, and all that was built on them. */
    void keepDescendantsOf(ChainHead certified, Predicate<Batch> hasHeldParent) {
        List<Stray> lowestFirst = byHash.values().stream()
                .sorted(Comparator.comparingLong(stray -> stray.batch().height()))
                .toList();
        for (Stray stray : lowestFirst) {
            Batch batch = stray.batch();
            if (batch.height() <= certified.height()
                    || !(batch.header().parent().equals(certified.hash()) || hasHeldParent.test(batch))) {
                drop(stray);
            }
        }
    }
}
