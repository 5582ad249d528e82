package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerShareTest {
    private final List<Runnable> sharedQueue = new ArrayList<>();
    private final List<String> done = new ArrayList<>();
    private final WorkerShare share = new WorkerShare((_, task) -> sharedQueue.add(task));

    @Test
    void closingOneDropsOnlyItsOwnTasks() {
        var neighbour = new WorkerShare((_, task) -> sharedQueue.add(task));
        share.execute(() -> done.add("own"));
        neighbour.execute(() -> done.add("neighbour's"));

        share.close();
        sharedQueue.forEach(Runnable::run);

        assertThat(done).containsExactly("neighbour's");
    }

    /** The scrub rests for half an hour, and its task leads to all that its group holds. */
    @Test
    void theSharedQueueKeepsNothingOfAClosedShareInTheHeap() {
        WeakReference<Runnable> before = scheduleForMuchLater("before");
        share.close();
        WeakReference<Runnable> after = scheduleForMuchLater("after");

        System.gc();

        assertThat(sharedQueue).isNotEmpty();
        assertThat(before.get()).isNull();
        assertThat(after.get()).isNull();
    }

    private WeakReference<Runnable> scheduleForMuchLater(String name) {
        Runnable task = () -> done.add(name);
        share.after(Long.MAX_VALUE, task);
        return new WeakReference<>(task);
    }
}
