package org.tallystick.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;

/** One partition's uncertified batches. Those of abandoned views stay, as a later view may inherit them. */
final class HeldBatches {
    private record Held(Batch batch, int chargedTo) {}

    private final Custody custody;
    private final Map<Digest, Held> byHash = new HashMap<>();

    HeldBatches(Custody custody) {
        this.custody = custody;
    }

    int size() {
        return byHash.size();
    }

    @Nullable
    Batch get(Digest hash) {
        Held held = byHash.get(hash);
        return held == null ? null : held.batch();
    }

    /** Returns false if it was held already. */
    boolean add(Batch batch, int chargedTo) {
        boolean isNew = byHash.putIfAbsent(batch.hash(), new Held(batch, chargedTo)) == null;
        if (isNew) {
            custody.charge(chargedTo, batch);
        }
        return isNew;
    }

    void remove(Digest hash) {
        Held held = byHash.remove(hash);
        if (held != null) {
            custody.release(held.chargedTo(), held.batch());
        }
    }

    /** Drops what can no longer be certified: rivals of the certified chain, and all that was built on them. */
    void keepDescendantsOf(ChainHead certified) {
        List<Batch> lowestFirst = byHash.values().stream()
                .map(Held::batch)
                .sorted(Comparator.comparingLong(Batch::height))
                .toList();
        for (Batch batch : lowestFirst) {
            Digest parent = batch.header().parent();
            if (batch.height() <= certified.height()
                    || !(parent.equals(certified.hash()) || byHash.containsKey(parent))) {
                remove(batch.hash());
            }
        }
    }
}
