package org.tallystick.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;

/** Seven leaders that always have something to propose. */
class WavesInStepTest implements Clock {
    private static final int MEMBERS = 7;
    private static final long INTERVAL = Timings.PACE_MICROS;
    private static final long STEP_MICROS = 10;

    private final List<Waves> nodes = IntStream.range(0, MEMBERS)
            .mapToObj(member -> new Waves(this, member, () -> INTERVAL))
            .toList();
    private final long[] proposedAt = new long[MEMBERS];
    private final long[] idleUntil = new long[MEMBERS];
    private long tripMicros = 1_500;
    private long now = INTERVAL;

    @Test
    void aLeaderThatBeganEarlyFallsIntoStep() {
        Arrays.fill(idleUntil, 1, MEMBERS, now + 1_400);

        runFor(40 * INTERVAL);

        assertThat(spreadMicros()).isLessThan(100);
    }

    @Test
    void aLateTurnDoesNotShiftTheNextWave() {
        runFor(10 * INTERVAL);
        idleUntil[0] = nodes.getFirst().nextProposalAt() + 1_000;

        runFor(INTERVAL);
        assertThat(spreadMicros()).isGreaterThan(900);
        runFor(INTERVAL);

        assertThat(spreadMicros()).isLessThan(100);
    }

    @Test
    void relaysLeaveEarlierOnlyWhileTripsAreLong() {
        tripMicros = 2_000;
        runFor(10 * INTERVAL);
        assertThat(relaysLeadMicros()).isGreaterThan(tripMicros);

        tripMicros = 300;
        runFor(20 * INTERVAL);
        assertThat(relaysLeadMicros()).isBetween(tripMicros, INTERVAL / 5);
    }

    @Test
    void slowPeersPutAWaveOffByATwentiethAtMost() {
        tripMicros = 5_000;
        runFor(tripMicros);

        assertThat(nodes.getFirst().nextProposalAt() - proposedAt[0]).isBetween(INTERVAL + 1, INTERVAL * 21 / 20);
    }

    private long relaysLeadMicros() {
        return nodes.getFirst().nextProposalAt() - nodes.getFirst().nextRelayAt(now);
    }

    private long spreadMicros() {
        return latestProposalAt() - Arrays.stream(proposedAt).min().orElseThrow();
    }

    private long latestProposalAt() {
        return Arrays.stream(proposedAt).max().orElseThrow();
    }

    /** It goes on until no proposal is on its way. */
    private void runFor(long micros) {
        for (long end = now + micros; now < end || now <= latestProposalAt() + tripMicros; now += STEP_MICROS) {
            for (int member = 0; member < MEMBERS; member++) {
                takeTurn(member);
            }
        }
    }

    private void takeTurn(int member) {
        Waves waves = nodes.get(member);
        for (int leader = 0; leader < MEMBERS; leader++) {
            if (leader != member && now == proposedAt[leader] + tripMicros) {
                waves.onProposal(leader);
            }
        }
        if (now >= Math.max(idleUntil[member], waves.nextProposalAt())) {
            waves.onProposal(member);
            proposedAt[member] = now;
        }
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public long wallMillis() {
        return now / 1000;
    }

    @Override
    public long startedAt() {
        return 0;
    }

    @Override
    public long steadyMillis() {
        return now / 1000;
    }
}
