package org.tallystick.node.work;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.tallystick.consensus.Replica;

/** A way to the replica's thread, which runs the inputs in the order given. Any thread may add to it. */
public interface ReplicaQueue {
    void add(Consumer<Replica> input);

    /** Like {@link #add}, but it does not wake that thread {@link Replica#isBetweenWaves between waves}. */
    default void addWithoutHurry(Consumer<Replica> input) {
        add(input);
    }

    /** Has the replica's thread run {@code look} at intervals. One waits at most, so none pile up while that thread is stuck. */
    default void poll(Worker timer, Duration gap, Consumer<Replica> look) {
        var isWaiting = new AtomicBoolean();
        timer.every(gap, () -> {
            if (isWaiting.compareAndSet(false, true)) {
                add(replica -> {
                    isWaiting.set(false);
                    look.accept(replica);
                });
            }
        });
    }
}
