package org.tallystick.node.assembly;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.serving.NodeDurations;

/** Tells the replica and the operator when the disk is nearly full, and when it has room again. */
public final class DiskSpaceMonitor {

    private final Platform platform;
    private final NodeObserver observer;
    private final ReplicaQueue inbox;
    private volatile DiskSpace space = DiskSpace.ENOUGH;
    private long lookedAtMicros;
    private volatile long freeBytes;

    DiskSpaceMonitor(Platform platform, NodeObserver observer, MeterRegistry meters) {
        this.platform = platform;
        this.observer = observer;
        inbox = platform.newInbox();
        lookedAtMicros = platform.nowMicros();
        Gauge.builder("disk.free-bytes", () -> freeBytes).register(meters);
        Gauge.builder("disk.unsaved-bytes", platform.store()::unsavedBytes).register(meters);
        Gauge.builder("disk.refusing", () -> space == DiskSpace.ENOUGH ? 0 : 1).register(meters);
    }

    void start() {
        look();
        platform.worker(Platform.Job.MONITORING)
                .every(Duration.of(NodeDurations.UPKEEP_MICROS, ChronoUnit.MICROS), this::look);
    }

    /** Only for the monitoring thread, once that has been started. */
    public void look() {
        long now = platform.nowMicros();
        DiskSpace found = platform.store().diskSpace((now - lookedAtMicros) / 1000);
        lookedAtMicros = now;
        freeBytes = platform.store().freeBytes();
        if (found != space) {
            inbox.add(replica -> replica.setDiskSpace(found));
            space = found;
            observer.onDiskSpaceChanged(found, freeBytes);
        }
    }
}
