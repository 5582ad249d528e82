package org.tallystick.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;

/** Member 0 of seven counts a height as shared only if four peers had it at one moment, however their heartbeats are delayed (P7). */
class SharedHeightTest {
    private static final long BOOT = 77;
    private static final long HEIGHT = 5;

    private final BareCore bare = new BareCore(1, false);
    private final SharedHeight shared = new SharedHeight(bare.env.seat(), bare.core.epochs());

    /** Members 1 to 4 have announced the height by heartbeat 1, and the first three have confirmed it. */
    @BeforeEach
    void leaveItToTheFourthPeer() {
        IntStream.rangeClosed(1, 6).forEach(member -> shared.onHeartbeat(member, BOOT, 0));
        shared.onSendingHeartbeat(1, member -> member <= 4 ? HEIGHT : 0);
        IntStream.rangeClosed(1, 3)
                .forEach(member ->
                        assertThat(shared.onHeartbeat(member, BOOT, 1)).isZero());
    }

    @Test
    void aPeerCountsOnceItHasHadALaterHeartbeatOfThisStart() {
        assertThat(shared.onHeartbeat(4, BOOT, 0)).as("a delayed heartbeat").isZero();
        assertThat(shared.onHeartbeat(4, BOOT, 1L << 50))
                .as("one that answers another start")
                .isZero();
        assertThat(shared.onHeartbeat(4, BOOT, 1)).isEqualTo(HEIGHT);
    }

    @Test
    void aPeerThatHasRestartedCountsOnlyForALaterMoment() {
        assertThat(shared.onHeartbeat(4, BOOT + 1, 1)).isZero();
        shared.onSendingHeartbeat(2, member -> member <= 4 ? HEIGHT : 0);
        assertThat(shared.onHeartbeat(4, BOOT + 1, 2))
                .as("the others may have lost their disks since")
                .isZero();

        IntStream.rangeClosed(1, 2).forEach(member -> shared.onHeartbeat(member, BOOT, 2));
        assertThat(shared.onHeartbeat(3, BOOT, 2)).isEqualTo(HEIGHT);
    }

    @Test
    void aConfirmationGoesWithItsKey() {
        bare.retireKeyOf(1);

        assertThat(shared.onHeartbeat(4, BOOT, 1)).isZero();
    }

    @Test
    void aLiarThatAnnouncesAndNeverConfirmsHoldsNothingUp() {
        shared.onSendingHeartbeat(2, member -> member <= 5 ? HEIGHT : 0);
        IntStream.rangeClosed(1, 3).forEach(member -> shared.onHeartbeat(member, BOOT, 2));

        assertThat(shared.onHeartbeat(5, BOOT, 2)).isEqualTo(HEIGHT);
    }
}
