package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Asks the replica how high a partition must be certified before this node may say that it holds nothing more.
 *
 * <p>A batch may have been acknowledged elsewhere before its certificate is here, and the only certificate may be lost. But a quorum
 * has attested it, so any quorum that a client asks holds an honest member that owes it. So no quorum denies what was acknowledged.
 */
final class OwedHeights {
    private final Shard shard;
    /** By partition. The callers bound their number. */
    private Map<Integer, List<LongConsumer>> waiting = new TreeMap<>();

    private boolean isAsking;

    OwedHeights(Shard shard) {
        this.shard = shard;
    }

    /** Calls back on the shard's thread, with what the replica owed at some moment after this call. */
    void ask(int partition, LongConsumer onHeight) {
        waiting.computeIfAbsent(partition, _ -> new ArrayList<>(1)).add(onHeight);
        askReplica();
    }

    private void askReplica() {
        if (isAsking || waiting.isEmpty()) {
            return;
        }
        isAsking = true;
        Map<Integer, List<LongConsumer>> asked = waiting;
        waiting = new TreeMap<>();
        shard.host.withHeightsOwed(heightOwed -> {
            long[] heights =
                    asked.keySet().stream().mapToLong(heightOwed::applyAsLong).toArray();
            shard.thread.execute(() -> onHeights(asked, heights));
        });
    }

    private void onHeights(Map<Integer, List<LongConsumer>> asked, long[] heights) {
        isAsking = false;
        int index = 0;
        for (List<LongConsumer> callers : asked.values()) {
            long height = heights[index++];
            callers.forEach(caller -> caller.accept(height));
        }
        askReplica();
        shard.settle();
    }
}
