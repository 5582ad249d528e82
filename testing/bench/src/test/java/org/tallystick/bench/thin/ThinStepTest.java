package org.tallystick.bench.thin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;

class ThinStepTest {
    @Test
    void aLineHasTheMeanMemberWithoutItsCompilers() {
        assertThat(stepWithP99(44).line())
                .isEqualTo("110k ack=109k p50=24 p99=44 mid=41 cores=0.72 wait=0.1 load=3.1"
                        + " | gc=12+0 rep=60+10 | 8.5 0.0 0.0 0.0 0.0 0.0");
    }

    @Test
    void aRunThatFellBehindEarlierCountsAsTheWorst() {
        assertThat(ThinStep.medianLine(List.of(stepWithP99(90), stepWithP99(40), stepWithP99(50)), 3))
                .contains("p99=50");
        assertThat(ThinStep.medianLine(List.of(stepWithP99(90), stepWithP99(40)), 3))
                .contains("p99=90");
        assertThat(ThinStep.medianLine(List.of(stepWithP99(40)), 3)).isEqualTo("110k behind");
    }

    private static ThinStep stepWithP99(double millis) {
        var one = Map.of("replica", new ThreadUse(0.5, 0.2, 0), "C2 CompilerThre", new ThreadUse(1, 0, 0));
        var other = Map.of(
                "replica", new ThreadUse(0.7, 0, 0),
                "GC Thread", new ThreadUse(0.2, 0, 0),
                "G1 Conc", new ThreadUse(0.04, 0, 0));
        var stages = Map.of(Stage.PROPOSE, List.of(new StageTimes.Percentiles(1, 8500, 9000, 9000)));
        return new ThinStep(110_000, 109_000, 24, millis, 41, 3.1, "", List.of(one, other), stages);
    }
}
