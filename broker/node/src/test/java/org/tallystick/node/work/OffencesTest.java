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
    void aFloodThatGoesOnIsSampledAndStaysIgnored() {
        long opened = 0;
        for (long now = 0; now < 60 * SECOND; now += SECOND / 1000) {
            if (offences.mayOpen(now)) {
                opened++;
                offences.add(now);
            }
            assertThat(now < SECOND || offences.isIgnored(now)).isTrue();
        }

        assertThat(opened).isBetween(395L, 400L);
        assertThat(offences.isIgnored(80 * SECOND)).isFalse();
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
