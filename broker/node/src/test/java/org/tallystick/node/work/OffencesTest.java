package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OffencesTest {
    private static final long SECOND = 1_000_000;

    private final Offences offences = new Offences();

    @Test
    void aFewBadMessagesASecondCostTheirSenderNothing() {
        assertThat(LongStream.range(0, 10_000).map(i -> offences.penaltyMicros(i * SECOND / 5)))
                .containsOnly(0L);
    }

    @Test
    void aFloodIsIgnoredUntilItHasPaidForEveryMessageAndThenStartsAfresh() {
        assertThat(LongStream.range(0, 100).map(_ -> offences.penaltyMicros(0))).containsOnly(0L);

        long penalty = offences.penaltyMicros(0);

        assertThat(penalty).isEqualTo(101 * SECOND / 5);
        assertThat(offences.penaltyMicros(penalty)).isZero();
    }
}
