package org.tallystick.node.stages;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageTimesTest {
    private long nowMicros = 1_000_000_000;
    private final StageTimes times = new StageTimes(new SimpleMeterRegistry(), () -> nowMicros / 1000);

    @Test
    void eachSecondKeepsItsThreeSlowestSlices() {
        for (long micros : List.of(5L, 90L, 7L, 80L, 100L, 6L)) {
            times.record(new StageTimes.TracedSlice(0, 1, 0, 1, 0, 1, true, micros, Map.of(Stage.COMMIT, micros)));
        }
        assertThat(times.since(0)).isEmpty();
        nowMicros += 1_000_000;

        assertThat(times.since(0)).singleElement().satisfies(second -> {
            assertThat(second.slowest())
                    .extracting(StageTimes.TracedSlice::totalMicros)
                    .containsExactly(100L, 90L, 80L);
            assertThat(second.stages()).containsEntry(Stage.COMMIT, new StageTimes.Percentiles(6, 7, 100, 100));
        });
    }

    @Test
    void itKeepsFiveMinutesInOrderEvenIfTheClockIsSetBack() {
        recordForSeconds(400);
        assertThat(times.since(0)).hasSize(300);

        nowMicros -= 100_000_000;
        recordForSeconds(200);

        assertThat(times.since(0))
                .extracting(StageTimes.Second::atMillis)
                .hasSize(300)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    private void recordForSeconds(int seconds) {
        for (int i = 0; i < seconds; i++) {
            times.record(Stage.SYNC, 1);
            nowMicros += 1_000_000;
        }
    }

    @Test
    void theSampleIsEverythingWhenThereIsLittleAndAbout500ASecondWhenThereIsMuch() {
        var sampler = new Sampler(() -> nowMicros);

        assertThat(picksInASecond(sampler, 100)).isEqualTo(100);
        picksInASecond(sampler, 100_000);
        assertThat(picksInASecond(sampler, 100_000)).isBetween(450, 550);
        picksInASecond(sampler, 250);
        assertThat(picksInASecond(sampler, 100)).isEqualTo(100);
    }

    private int picksInASecond(Sampler sampler, int events) {
        int picks = 0;
        for (int i = 0; i < events; i++) {
            nowMicros += 1_000_000 / events;
            picks += sampler.picks() ? 1 : 0;
        }
        return picks;
    }
}
