package org.tallystick.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Seat;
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
}
