package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.simulator.world.World;

/** What is promised to the native readers of one name, checked as it happens. */
final class ReaderAudit {
    /** A save, or a commit through the gateway. */
    final class Write {
        private final int partition;
        private final long offset;
        private final long beganAtMicros = world.nowMicros();
        private long confirmedAtMicros = Long.MAX_VALUE;

        private Write(int partition, long offset) {
            this.partition = partition;
            this.offset = offset;
        }

        void onConfirmed() {
            confirmedAtMicros = world.nowMicros();
        }
    }

    /** From when a reader asked to resume until it had. */
    record Takeover(long beganAtMicros, long endedAtMicros) {}

    private final World world;
    private final Map<Integer, Long> handled = new HashMap<>();
    private final List<Write> saves = new ArrayList<>();
    private final List<Write> resets = new ArrayList<>();
    private final List<Takeover> takeovers = new ArrayList<>();

    ReaderAudit(World world) {
        this.world = world;
    }

    /** Every message before this has been given to some reader. */
    long handledIn(int partition) {
        return handled.getOrDefault(partition, 0L);
    }

    void onGiven(int partition, long offset) {
        assertThat(offset).as("a skip in partition %d", partition).isLessThanOrEqualTo(handledIn(partition));
        handled.merge(partition, offset + 1, Math::max);
    }

    /** A reader may begin below a confirmed save only if a reset can have come after that save. */
    void onFirstGiven(int partition, long offset, long resumedAtMicros) {
        confirmed(saves, partition, resumedAtMicros)
                .max(Comparator.comparingLong(save -> save.beganAtMicros))
                .ifPresent(last -> {
                    long least = resets.stream()
                            .filter(reset ->
                                    reset.partition == partition && reset.confirmedAtMicros > last.beganAtMicros)
                            .mapToLong(reset -> reset.offset)
                            .reduce(last.offset, Math::min);
                    assertThat(offset).as("a rewind in partition %d", partition).isGreaterThanOrEqualTo(least);
                });
    }

    Takeover onResumed(long beganAtMicros) {
        takeovers.add(new Takeover(beganAtMicros, world.nowMicros()));
        return takeovers.getLast();
    }

    Write beforeSaving(int partition, long offset) {
        saves.add(new Write(partition, offset));
        return saves.getLast();
    }

    Write beforeResetting(int partition, long offset) {
        resets.add(new Write(partition, offset));
        return resets.getLast();
    }

    void onSaved(Write save, Takeover own) {
        assertThat(takeovers)
                .as("two owners of partition %d", save.partition)
                .noneMatch(
                        other -> other.beganAtMicros > own.endedAtMicros && other.endedAtMicros < save.beganAtMicros);
        onSaved(save, own.endedAtMicros);
    }

    /** @param heldSinceMicros by then, the reader had taken the partition up */
    void onSaved(Write save, long heldSinceMicros) {
        save.onConfirmed();
        assertThat(confirmed(resets, save.partition, save.beganAtMicros))
                .as("a save that undoes a reset of partition %d", save.partition)
                .noneMatch(reset -> reset.beganAtMicros > heldSinceMicros);
    }

    boolean hasSaved(int partition, long end) {
        return end == 0 || confirmed(saves, partition, Long.MAX_VALUE).anyMatch(save -> save.offset == end);
    }

    private static Stream<Write> confirmed(List<Write> writes, int partition, long beforeMicros) {
        return writes.stream().filter(write -> write.partition == partition && write.confirmedAtMicros < beforeMicros);
    }
}
