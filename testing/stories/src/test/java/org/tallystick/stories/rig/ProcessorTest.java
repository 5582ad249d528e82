package org.tallystick.stories.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.simulator.world.World;

class ProcessorTest {
    private static final long WORK_MICROS = 100_000;
    private static final long OVERHEAD_MICROS = 200;

    private final World world = new World(1, null);
    private final List<Long> endsMicros = new ArrayList<>();

    private void work(Processor processor, Processor.TimedThread thread) {
        thread.add(() -> {
            processor.charge(WORK_MICROS);
            processor.handOff(() -> endsMicros.add(world.nowMicros()));
        });
    }

    private void assertEndsAt(long... micros) {
        world.runFor(10 * World.SECOND);
        assertThat(endsMicros).hasSize(micros.length);
        for (int i = 0; i < micros.length; i++) {
            assertThat(endsMicros.get(i)).isCloseTo(micros[i], within(OVERHEAD_MICROS));
        }
    }

    @Test
    void oneThreadUsesOneCoreAndTakesItsTasksInTurn() {
        var processor = new Processor(world, 4, false);
        Processor.TimedThread thread = processor.newThread("only");
        work(processor, thread);
        work(processor, thread);

        assertEndsAt(WORK_MICROS, 2 * WORK_MICROS);
    }

    @Test
    void moreThreadsThanCoresShareThem() {
        var processor = new Processor(world, 2, false);
        IntStream.range(0, 3).forEach(_ -> work(processor, processor.newThread("one of three")));

        assertEndsAt(WORK_MICROS * 3 / 2, WORK_MICROS * 3 / 2, WORK_MICROS * 3 / 2);
        assertThat(processor.usedMicros()).isCloseTo(3.0 * WORK_MICROS, within((double) OVERHEAD_MICROS));
    }

    @Test
    void starvingSlowsWhatIsLeftOfATask() {
        var processor = new Processor(world, 1, false);
        work(processor, processor.newThread("only"));
        world.after(WORK_MICROS / 2, () -> processor.setCores(0.25));

        assertEndsAt(WORK_MICROS / 2 + 2 * WORK_MICROS);
    }

    @Test
    void aCollectorsPauseDoesNotEndAFreeze() {
        var processor = new Processor(world, 1, false);
        work(processor, processor.newThread("only"));
        processor.freeze();
        processor.freeze();
        world.after(World.MILLISECOND, processor::thaw);
        world.after(World.SECOND, processor::thaw);

        assertEndsAt(World.SECOND + WORK_MICROS);
    }

    @Test
    void theFirstTaskAfterAPauseMayStartAThread() {
        var processor = new Processor(world, 1, false);
        processor.freeze();
        processor.newThread("first").add(() -> processor.newThread("started"));
        work(processor, processor.newThread("second"));
        processor.thaw();

        assertEndsAt(WORK_MICROS);
    }

    @Test
    void whatAKilledProcessHasNotPaidForIsNeverSeen() {
        var processor = new Processor(world, 1, false);
        work(processor, processor.newThread("only"));
        world.after(WORK_MICROS / 2, processor::kill);

        assertEndsAt();
    }
}
