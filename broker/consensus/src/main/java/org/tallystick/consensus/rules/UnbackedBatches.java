package org.tallystick.consensus.rules;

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
    /** @param chargedTo see {@link Holdings} */
    record Entry(Batch batch, int chargedTo) {}

    private final Holdings holdings;
    private final Map<Digest, Entry> byHash = new LinkedHashMap<>();

    UnbackedBatches(Holdings holdings) {
        this.holdings = holdings;
    }

    boolean isEmpty() {
        return byHash.isEmpty();
    }

    @Nullable
    Batch get(Digest hash) {
        Entry entry = byHash.get(hash);
        return entry == null ? null : entry.batch();
    }

    /** Takes a batch over with its charge. Returns false if it was here already. */
    boolean add(Batch batch, int chargedTo) {
        return byHash.putIfAbsent(batch.hash(), new Entry(batch, chargedTo)) == null;
    }

    /** Hands a batch over with its charge. */
    @Nullable
    Entry take(Digest hash) {
        return byHash.remove(hash);
    }

    /** Drops all the others, and returns them. */
    List<Batch> keepOnly(Set<Digest> wanted) {
        var dropped = new ArrayList<Batch>();
        for (Entry entry : List.copyOf(byHash.values())) {
            if (!wanted.contains(entry.batch().hash())) {
                drop(entry);
                dropped.add(entry.batch());
            }
        }
        return dropped;
    }

    private void drop(Entry entry) {
        byHash.remove(entry.batch().hash());
        holdings.abandon(entry.chargedTo(), entry.batch());
    }

    /** Drops what can no longer be certified: rivals of the certified chain, and all that was built on them. */
    void keepDescendantsOf(ChainHead certified, Predicate<Batch> hasHeldParent) {
        List<Entry> lowestFirst = byHash.values().stream()
                .sorted(Comparator.comparingLong(entry -> entry.batch().height()))
                .toList();
        for (Entry entry : lowestFirst) {
            Batch batch = entry.batch();
            if (batch.height() <= certified.height()
                    || !(batch.header().parent().equals(certified.hash()) || hasHeldParent.test(batch))) {
                drop(entry);
            }
        }
    }
}
