package org.tallystick.client.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    @Test
    void alarmsRingAtTheirEarliestSettingUnlessCancelled() {
        var random = new Random(1);
        var scheduler = new Scheduler(random);
        var rung = new ArrayList<Integer>();
        List<Scheduler.Alarm> alarms = IntStream.range(0, 50)
                .mapToObj(i -> scheduler.alarm(() -> rung.add(i)))
                .toList();
        Map<Integer, Long> due = new HashMap<>();
        for (long now = 0; now < 20_000; now++) {
            scheduler.advanceTo(now, 0);
            long next = scheduler.run();
            for (int alarm : rung) {
                assertThat(due.remove(alarm)).isEqualTo(now);
            }
            rung.clear();
            assertThat(next).isEqualTo(due.values().stream().reduce(Scheduler.NEVER, Math::min));

            int chosen = random.nextInt(alarms.size());
            if (random.nextInt(3) == 0) {
                alarms.get(chosen).cancel();
                due.remove(chosen);
            } else {
                long delay = 1L + random.nextInt(200);
                alarms.get(chosen).setIn(delay);
                due.merge(chosen, now + delay, Math::min);
            }
        }
    }
}
