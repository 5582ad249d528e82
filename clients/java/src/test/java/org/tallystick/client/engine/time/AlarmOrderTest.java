package org.tallystick.client.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AlarmOrderTest {
    @Test
    void alarmsRingByTheirTimesAndThenInTheOrderInWhichTheyWereSet() {
        var random = new Random(1);
        var scheduler = new Scheduler(random);
        var rung = new ArrayList<Integer>();
        List<Scheduler.Alarm> alarms = IntStream.range(0, 40)
                .mapToObj(number -> scheduler.alarm(() -> rung.add(number)))
                .toList();
        var dueByNumber = new LinkedHashMap<Integer, Long>();
        for (long now = 0; now < 5_000; ) {
            for (int i = random.nextInt(12); i > 0; i--) {
                int number = random.nextInt(alarms.size());
                long delay = 1L + random.nextInt(30);
                if (random.nextInt(4) == 0) {
                    alarms.get(number).cancel();
                    dueByNumber.remove(number);
                } else {
                    alarms.get(number).setIn(delay);
                    if (now + delay < dueByNumber.getOrDefault(number, Scheduler.NEVER)) {
                        dueByNumber.remove(number);
                        dueByNumber.put(number, now + delay);
                    }
                }
            }
            long reached = now + random.nextInt(6);
            now = reached;
            List<Integer> due = dueByNumber.entrySet().stream()
                    .filter(entry -> entry.getValue() <= reached)
                    .sorted(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .toList();
            due.forEach(dueByNumber::remove);
            rung.clear();
            scheduler.advanceTo(now, 0);

            assertThat(scheduler.run())
                    .isEqualTo(dueByNumber.values().stream().min(Long::compare).orElse(Scheduler.NEVER));
            assertThat(rung).isEqualTo(due);
        }
    }
}
