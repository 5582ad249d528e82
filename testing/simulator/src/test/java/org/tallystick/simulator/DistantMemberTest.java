package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.Standing;

/**
 * The insurer's node keeps up with one busy partition until it is away for a while. Its links have no limit on their speed, so it must
 * then catch up, and must not pass for current meanwhile (P7). What counts is how much the partition gains in one round trip: 2 MB a
 * second at 0.8 s, as here, is like 40 MB a second at 40 ms, as in {@code workloads/hot-partition.yaml}.
 */
@Tag("slow")
class DistantMemberTest extends SevenMemberStory {
    private static final int MESSAGE_BYTES = 250_000;
    private static final int MESSAGES_A_SECOND = 8;
    private static final long FAR_MICROS = 400_000;
    private static final long NEAR_MICROS = 5_000;

    private int sent;

    @Test
    void aDistantMemberCatchesUpAfterAPause() {
        assertItCatchesUp(FAR_MICROS);
    }

    @Test
    void aNearbyMemberCatchesUpAfterAPause() {
        assertItCatchesUp(NEAR_MICROS);
    }

    private void assertItCatchesUp(long oneWayMicros) {
        exchange.network().delay(oneWayMicros, (from, to, _) -> from.member() == INSURER || to.member() == INSURER);
        publishFor(3);
        assertThat(batchesBehind()).as("batches behind before the pause").isLessThan(MESSAGES_A_SECOND);
        member(INSURER).setPaused(true);
        publishFor(12);
        member(INSURER).setPaused(false);
        long missed = batchesBehind();

        publishFor(70);

        assertThat(batchesBehind())
                .as(
                        "batches behind, 70 s after it came back %d behind. It calls itself current: %s",
                        missed, member(INSURER).is(Standing.CURRENT))
                .isLessThan(2 * MESSAGES_A_SECOND);
    }

    private void publishFor(int seconds) {
        for (int i = 0; i < seconds * MESSAGES_A_SECOND; i++) {
            desk.publish(releases, 0, "manifest " + sent++, MESSAGE_BYTES);
            exchange.runFor(SECOND / MESSAGES_A_SECOND);
        }
    }

    private long batchesBehind() {
        return member(CUSTOMS).height(RELEASES) - member(INSURER).height(RELEASES);
    }
}
