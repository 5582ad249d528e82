package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OffencesTest {
    private static final long SECOND = 1_000_000;

    private final Offences offences = new Offences();

    @Test
    void aFewBadMessagesASecondCostTheirSenderNothing() {
        assertThat(LongStream.range(0, 10_000).filter(i -> offences.add(i * SECOND / 5)))
                .isEmpty();
    }

    @Test
    void aFloodIsIgnoredUntilItHasPaidForItsMessagesAndThenStartsAfresh() {
        for (long now : new long[] {0, 20 * SECOND}) {
            assertThat(offences.isIgnored(now)).isFalse();

            assertThat(LongStream.range(0, 1_000).filter(_ -> offences.add(now)))
                    .containsExactly(100L);

            assertThat(offences.isIgnored(now + 20 * SECOND - 1)).isTrue();
        }
    }
}
