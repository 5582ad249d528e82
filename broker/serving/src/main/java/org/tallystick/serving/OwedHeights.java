package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.tallystick.ledger.governance.Catalog;

/**
 * Asks the replica how high a partition must be certified before this node may say that it holds nothing more.
 *
 * <p>A batch may have been acknowledged elsewhere before its certificate is here, and the only certificate may be lost. But a quorum
 * has attested it, so any quorum that a client asks holds an honest member that owes it. So no quorum denies what was acknowledged.
 */
final class OwedHeights {
    /** A wait for a certificate ends after this many rings of the one timer that all waits share. */
    private static final int SWEEPS_PER_WAIT = 16;

    private record Wait(long owed, long lastSweep, LongConsumer caller) {}

    /** @param backed also covers what the replica has only prepared */
    private record Heights(IntToLongFunction owed, IntToLongFunction backed) {}

    private final Shard shard;
    /** By partition. The callers bound their number. */
    private Map<Integer, List<LongConsumer>> waiting = new TreeMap<>();

    /** Their partitions are among the keys of {@link #waiting}. */
    private final List<Consumer<Heights>> waitingForMany = new ArrayList<>();

    /** By partition, oldest first. In an outage every question waits here, so a wait costs nothing until it ends. */
    private final Map<Integer, ArrayDeque<Wait>> uncertified = new TreeMap<>();

    private boolean isAsking;
    private boolean isSweepDue;
    private long sweeps;

    OwedHeights(Shard shard) {
        this.shard = shard;
    }

    /**
     * Calls back on the shard's thread, with what the replica owed at some moment after this call. It waits until that has been
     * announced, but only for a while, because it may never be certified.
     */
    void ask(int partition, LongConsumer onHeight) {
        waiting.computeIfAbsent(partition, _ -> new ArrayList<>(1)).add(onHeight);
        askReplica();
    }

    /** Like {@link #ask} for many partitions, but it waits for no certificate. One that is not hosted here is owed nothing. */
    void askWithoutWaiting(List<Integer> partitions, Consumer<IntToLongFunction> onHeights) {
        askForMany(partitions, heights -> onHeights.accept(heights.owed));
    }

    private void askForMany(List<Integer> partitions, Consumer<Heights> onHeights) {
        for (int partition : partitions) {
            if (shard.heights.isHosted(partition)) {
                waiting.computeIfAbsent(partition, _ -> new ArrayList<>(0));
            }
        }
        waitingForMany.add(onHeights);
        askReplica();
    }

    /**
     * Like {@link #askWithoutWaiting}, but it waits a while for what is owed in the governance log. It tells whether all of that has been
     * announced. Its heights also cover what is only prepared, since a later view can certify that with its old date.
     */
    void askWithDecisions(List<Integer> partitions, BiConsumer<IntToLongFunction, Boolean> onHeights) {
        int log = Catalog.GOVERNANCE_PARTITION;
        waiting.computeIfAbsent(log, _ -> new ArrayList<>(0));
        askForMany(
                partitions,
                heights -> awaitCertificate(
                        log,
                        heights.owed.applyAsLong(log),
                        decisions -> onHeights.accept(heights.backed, decisions <= shard.heights.of(log))));
    }

    private void askReplica() {
        if (isAsking || (waiting.isEmpty() && waitingForMany.isEmpty())) {
            return;
        }
        isAsking = true;
        Map<Integer, List<LongConsumer>> asked = waiting;
        waiting = new TreeMap<>();
        List<Consumer<Heights>> askedForMany = List.copyOf(waitingForMany);
        waitingForMany.clear();
        int[] partitions = asked.keySet().stream().mapToInt(Integer::intValue).toArray();
        shard.host.withHeightsOwed((owed, backed) -> {
            var heights = new Heights(
                    frozen(partitions, owed),
                    frozen(partitions, id -> Math.max(owed.applyAsLong(id), backed.applyAsLong(id))));
            shard.thread.execute(() -> onHeights(asked, askedForMany, heights));
        });
    }

    /** Asks at once, so that the result can be used on another thread. */
    private static IntToLongFunction frozen(int[] partitions, IntToLongFunction heightOf) {
        long[] heights = Arrays.stream(partitions).mapToLong(heightOf).toArray();
        return partition -> {
            int index = Arrays.binarySearch(partitions, partition);
            return index < 0 ? 0 : heights[index];
        };
    }

    private void onHeights(
            Map<Integer, List<LongConsumer>> asked, List<Consumer<Heights>> askedForMany, Heights heights) {
        isAsking = false;
        asked.forEach((partition, callers) ->
                callers.forEach(caller -> awaitCertificate(partition, heights.owed.applyAsLong(partition), caller)));
        askedForMany.forEach(caller -> caller.accept(heights));
        askReplica();
        shard.settle();
    }

    /** A replica that has forgotten what it attested owes any height, and no certificate would change that. */
    private void awaitCertificate(int partition, long owed, LongConsumer caller) {
        if (owed == Long.MAX_VALUE || owed <= shard.heights.of(partition)) {
            caller.accept(owed);
            return;
        }
        uncertified
                .computeIfAbsent(partition, _ -> new ArrayDeque<>(1))
                .add(new Wait(owed, sweeps + SWEEPS_PER_WAIT, caller));
        sweepLater();
    }

    void onAnnounced(int partition) {
        if (!uncertified.isEmpty()) {
            endWaits(partition);
        }
    }

    private void endWaits(int partition) {
        ArrayDeque<Wait> waits = uncertified.get(partition);
        while (waits != null && !waits.isEmpty()) {
            Wait first = waits.getFirst();
            if (first.owed() > shard.heights.of(partition) && first.lastSweep() > sweeps) {
                return;
            }
            waits.removeFirst().caller().accept(first.owed());
        }
        uncertified.remove(partition);
    }

    private void sweepLater() {
        if (!isSweepDue && !uncertified.isEmpty()) {
            isSweepDue = true;
            shard.thread.schedule(NodeDurations.CERTIFICATE_MICROS / SWEEPS_PER_WAIT, this::sweep);
        }
    }

    private void sweep() {
        isSweepDue = false;
        sweeps++;
        List.copyOf(uncertified.keySet()).forEach(this::endWaits);
        sweepLater();
        shard.settle();
    }
}
