package org.tallystick.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.LeaderGauges;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.consensus.health.MemberConduct;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.local.Founding;
import org.tallystick.node.work.ReplicaThread;

class HealthSamplerTest {
    @Test
    void aNodeThatIsStartingOrStoppingIsHealthyButNotReadyAndOneWhoseDiskHangsIsNeither(@TempDir Path folder) {
        var meters = new SimpleMeterRegistry();
        var waitingMicros = new AtomicLong();
        var isLeaving = new AtomicBoolean();
        var healthSampler = new HealthSampler(
                new Seat(Founding.onLoopback(folder, 4).roster(), 0, 0),
                new ReplicaThread(meters, (_, _) -> {}, System::nanoTime).newInbox(),
                waitingMicros::get,
                isLeaving::get,
                meters);

        assertThat(healthSampler.whyNotReady()).contains("It is catching up.");
        isLeaving.set(true);
        assertThat(healthSampler.whyNotReady()).contains("It is stopping.");
        assertThat(healthSampler.whyUnhealthy()).isEmpty();

        waitingMicros.set(HealthSampler.STUCK_MICROS + 1);
        assertThat(healthSampler.whyUnhealthy()).contains("A write has waited 30 s for the disk.");
        assertThat(healthSampler.whyNotReady()).isEqualTo(healthSampler.whyUnhealthy());
    }

    @Test
    void aNodeWhoseOwnClockIsWrongIsNotReadyThoughTheOthersHaveOneToSpare(@TempDir Path folder) {
        var meters = new SimpleMeterRegistry();
        var healthSampler = new HealthSampler(
                new Seat(Founding.onLoopback(folder, 7).roster(), 0, 0),
                new ReplicaThread(meters, (_, _) -> {}, System::nanoTime).newInbox(),
                () -> 0,
                () -> false,
                meters);

        assertThat(healthSampler.whyNotReady(currentWithout(1))).isEmpty();
        assertThat(healthSampler.whyNotReady(currentWithout(1, 1)))
                .hasValueSatisfying(why -> assertThat(why).contains("no member to spare", "stepped down"));
        assertThat(healthSampler.whyNotReady(currentWithout(0)))
                .hasValueSatisfying(why -> assertThat(why).contains("clock"));
    }

    @Test
    void aNodeThatIsFarBehindIsNotShownAsCurrent(@TempDir Path folder) {
        var seat = new Seat(Founding.onLoopback(folder, 7).roster(), 0, 0);
        var meters = Metrics.newRegistry(seat);
        var healthSampler = new HealthSampler(
                seat,
                new ReplicaThread(meters, (_, _) -> {}, System::nanoTime).newInbox(),
                () -> 0,
                () -> false,
                meters);
        var metrics = new Metrics(seat, healthSampler, meters, Map::of);

        healthSampler.keep(new HealthSampler.Sample(
                System.nanoTime(),
                currentWithout(1),
                Collections.nCopies(7, new MemberConduct(false, 0)),
                new LeaderGauges(0, 0, 0, 0),
                0,
                0,
                3,
                0,
                0));

        assertThat(metrics.scrape())
                .doesNotContain("non-volatile memory")
                .contains("standing=\"catching_up\"} 1.0", "standing=\"current\"} 0.0")
                .containsPattern("tallystick_partitions_far_behind\\{.*} 3.0");
        assertThat(healthSampler.whyNotReady(healthSampler.status()))
                .contains("It is seconds behind the others in 3 of its partitions.");
    }

    @Test
    void aNodeThatHasYetToEnactARecoverySaysSo(@TempDir Path folder) {
        var meters = new SimpleMeterRegistry();
        var healthSampler = new HealthSampler(
                new Seat(Founding.onLoopback(folder, 7).roster(), 0, 0),
                new ReplicaThread(meters, (_, _) -> {}, System::nanoTime).newInbox(),
                () -> 0,
                () -> false,
                meters);

        healthSampler.keep(new HealthSampler.Sample(
                System.nanoTime(),
                healthSampler.status(),
                Collections.nCopies(7, new MemberConduct(false, 0)),
                new LeaderGauges(0, 0, 0, 0),
                3,
                0,
                0,
                0,
                0));

        assertThat(healthSampler.whyNotReady(healthSampler.status()))
                .hasValueSatisfying(why -> assertThat(why).contains("recovery 3", "tally recover enact"));
    }

    @Test
    void aNodeOnALostBranchIsNotSaidToBeCatchingUp(@TempDir Path folder) {
        var meters = new SimpleMeterRegistry();
        var healthSampler = new HealthSampler(
                new Seat(Founding.onLoopback(folder, 7).roster(), 0, 0),
                new ReplicaThread(meters, (_, _) -> {}, System::nanoTime).newInbox(),
                () -> 0,
                () -> false,
                meters);

        healthSampler.keep(new HealthSampler.Sample(
                System.nanoTime(),
                healthSampler.status(),
                Collections.nCopies(7, new MemberConduct(false, 0)),
                new LeaderGauges(0, 0, 0, 0),
                0,
                0,
                0,
                1,
                0));

        assertThat(healthSampler.whyNotReady(healthSampler.status()))
                .hasValueSatisfying(why -> assertThat(why).contains("a recovery gave up"));
    }

    private static ReplicaStatus currentWithout(int nonVoter) {
        return currentWithout(nonVoter, 0);
    }

    private static ReplicaStatus currentWithout(int nonVoter, int slowVoters) {
        return new ReplicaStatus(
                Standing.CURRENT,
                0,
                0,
                0,
                0,
                0,
                0,
                Collections.nCopies(7, true),
                Collections.nCopies(7, 0),
                IntStream.range(0, 7).mapToObj(member -> member != nonVoter).toList(),
                false,
                IntStream.range(0, 7).mapToObj(member -> member < slowVoters).toList(),
                true,
                0);
    }
}
