package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.tallystick.consensus.core.Partition;

/** What one part of the replica keeps for itself about each partition, so that none of it need live in {@link Partition}. */
public final class PerPartition<T> {
    private final Supplier<T> blank;
    private final List<T> byIndex = new ArrayList<>();

    public PerPartition(Supplier<T> blank) {
        this.blank = blank;
    }

    public T of(Partition partition) {
        while (byIndex.size() <= partition.index) {
            byIndex.add(blank.get());
        }
        return byIndex.get(partition.index);
    }
}
