package org.tallystick.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.Seat;
import org.tallystick.node.local.Founding;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Statistics;

class VitalsTest {
    @Test
    void aNodeThatIsStartingOrStoppingIsHealthyButNotReadyAndOneWhoseDiskHangsIsNeither(@TempDir Path folder) {
        var statistics = new Statistics();
        var waitingMicros = new AtomicLong();
        var isLeaving = new AtomicBoolean();
        var vitals = new Vitals(
                new Seat(Founding.onLoopback(folder, 4).roster(), 0, 0),
                new ReplicaThread(statistics, (_, _) -> {}).newInbox(),
                waitingMicros::get,
                isLeaving::get,
                statistics);

        assertThat(vitals.whyNotReady()).contains("It is catching up.");
        isLeaving.set(true);
        assertThat(vitals.whyNotReady()).contains("It is stopping.");
        assertThat(vitals.whyUnhealthy()).isEmpty();

        waitingMicros.set(Vitals.STUCK_MICROS + 1);
        assertThat(vitals.whyUnhealthy()).contains("A write has waited 30 s for the disk.");
        assertThat(vitals.whyNotReady()).isEqualTo(vitals.whyUnhealthy());
    }
}
