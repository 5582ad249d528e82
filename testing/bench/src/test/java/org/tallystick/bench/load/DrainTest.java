package org.tallystick.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.bench.workload.Workload.micros;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.workload.Workload;

class DrainTest {
    private static final Workload WORKLOAD = new Workload(1, 1, 1, 70, 10, 30, null, List.of(), List.of(), List.of());
    private static final long END = WORKLOAD.deadlineMicros();

    private final Drain drain = new Drain();

    @Test
    void aRunWhoseMessagesCameLongAgoEndsAtItsDeadline() {
        assertThat(drain.isLate(1, 2, 1, micros(71), END)).isFalse();

        assertThat(drain.goesOnAt(END, WORKLOAD)).isFalse();
        assertThat(drain.result()).isEmpty();
    }

    @Test
    void itGoesOnWhileMessagesArriveButNotForEver() {
        drain.isLate(1, 2, 1, micros(99), END);
        assertThat(drain.goesOnAt(micros(108), WORKLOAD)).isTrue();
        assertThat(drain.isLate(1, 2, 1, micros(108), END)).isTrue();
        assertThat(drain.goesOnAt(micros(117), WORKLOAD)).isTrue();
        drain.isLate(1, 2, 5, micros(129), END);

        assertThat(drain.goesOnAt(micros(130), WORKLOAD)).isFalse();
        assertThat(drain.result()).containsExactly(new LoadResult.Late(1, 2, 6));
    }
}
