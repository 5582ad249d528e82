package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagSurveyTest {
    private int underWay;
    private int mostUnderWay;

    /** STRESS-302. */
    @Test
    void aSurveyOfTwelveThousandGroupsAsksAboutThirtyTwoAtATimeAndMissesNone() {
        List<Integer> groups = IntStream.range(0, 12_000).boxed().toList();

        assertThat(LagSurvey.fewAtATime(groups, this::answerOnlyWhenAwaited)).isEqualTo(groups);
        assertThat(mostUnderWay).isEqualTo(32);
    }

    private CompletableFuture<List<Integer>> answerOnlyWhenAwaited(int group) {
        mostUnderWay = Math.max(mostUnderWay, ++underWay);
        return new CompletableFuture<>() {
            @Override
            public List<Integer> join() {
                underWay--;
                return List.of(group);
            }
        };
    }
}
