package org.tallystick.ledger.roster;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.VerifyingKey;

/** The changes that have listed one node, from the last one back. */
final class NodeHistory {
    final NodeEntry entry;

    private final @Nullable NodeHistory earlier;
    private final int epoch;
    private final boolean isOfFirstLevel;

    /** Every signature asks for them. Only the last change keeps them, or a long history would take the square of its length. */
    private volatile @Nullable List<KeyPeriod> periods;

    NodeHistory(@Nullable NodeHistory earlier, NodeEntry entry, Amendment amendment) {
        this.earlier = earlier;
        this.entry = entry;
        this.epoch = amendment.change().epoch();
        this.isOfFirstLevel = amendment.isOfFirstLevel();
        if (earlier != null) {
            earlier.periods = null;
        }
    }

    /**
     * Newest first.
     *
     * @param first the key that it was founded or chartered with, or null if its seat is younger than its group
     */
    List<KeyPeriod> keyPeriods(@Nullable VerifyingKey first) {
        List<KeyPeriod> known = periods;
        if (known == null || !beginsWith(known.get(known.size() - 1), first)) {
            known = periodsAfter(first);
            periods = known;
        }
        return known;
    }

    private static boolean beginsWith(KeyPeriod oldest, @Nullable VerifyingKey first) {
        return oldest.from() == 0 ? oldest.key().equals(first) : first == null;
    }

    private List<KeyPeriod> periodsAfter(@Nullable VerifyingKey first) {
        var changes = new ArrayDeque<NodeHistory>();
        for (NodeHistory change = this; change != null; change = change.earlier) {
            changes.addFirst(change);
        }
        var all = new ArrayDeque<KeyPeriod>();
        NodeHistory oldest = changes.getFirst();
        KeyPeriod present = first != null
                ? KeyPeriod.first(first)
                : new KeyPeriod(oldest.entry.keys().signing(), oldest.epoch, KeyPeriod.UNENDED, 0);
        for (NodeHistory change : changes) {
            VerifyingKey key = change.entry.keys().signing();
            if (!key.equals(present.key())) {
                all.addFirst(new KeyPeriod(present.key(), present.from(), change.epoch - 1, present.number()));
                int number = change.isOfFirstLevel ? change.epoch : present.number() + 1;
                present = new KeyPeriod(key, change.epoch, KeyPeriod.UNENDED, Math.min(number, KeyPeriod.LAST_NUMBER));
            }
        }
        all.addFirst(present);
        return List.copyOf(all);
    }
}
