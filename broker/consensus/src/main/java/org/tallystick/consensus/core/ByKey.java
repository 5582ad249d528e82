package org.tallystick.consensus.core;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What each member has said under its present key, by the member's number. The moment that the replica learns of a key's retirement,
 * that member's entry is a blank one again, in every such table. Nobody has to drop it, so no rule can forget to.
 *
 * <p>At most f seats lie at a time, but different ones at different times, and a retired key may leak. A count that included the word
 * of a retired key could therefore include more than f liars (P2, P7). So keep here whatever a rule counts, and keep no entry elsewhere.
 */
public final class ByKey<T> extends AbstractList<T> implements RandomAccess {
    private final Epochs epochs;
    private final IntFunction<T> blank;
    private final List<T> entries;

    /** No entry is of a key that was retired by this epoch. */
    private int currentIn;

    ByKey(Epochs epochs, int members, IntFunction<T> blank) {
        this.epochs = epochs;
        this.blank = blank;
        currentIn = epochs.lastRekeying();
        entries = new ArrayList<>(members);
        for (int member = 0; member < members; member++) {
            entries.add(blank.apply(member));
        }
    }

    @Override
    public T get(int member) {
        dropRetired();
        return entries.get(member);
    }

    @Override
    public T set(int member, T entry) {
        dropRetired();
        return entries.set(member, entry);
    }

    @Override
    public int size() {
        return entries.size();
    }

    /** A view of these members' entries. */
    public List<T> of(IntStream members) {
        int[] seats = members.toArray();
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                return ByKey.this.get(seats[index]);
            }

            @Override
            public int size() {
                return seats.length;
            }
        };
    }

    private void dropRetired() {
        if (currentIn == epochs.lastRekeying()) {
            return;
        }
        for (int member = 0; member < entries.size(); member++) {
            if (epochs.isRekeyedAfter(currentIn, member)) {
                entries.set(member, blank.apply(member));
            }
        }
        currentIn = epochs.lastRekeying();
    }
}
