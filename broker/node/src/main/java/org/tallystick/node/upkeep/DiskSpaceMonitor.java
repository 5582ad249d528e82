package org.tallystick.node.upkeep;

import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Statistics;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.storage.Store;

/** Tells the replica and the operator when the disk is nearly full, and when it has room again. */
public final class DiskSpaceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);

    private final Store store;
    private final Path folder;
    private final ReplicaInbox inbox;
    private volatile DiskSpace space = DiskSpace.ENOUGH;
    private long lookedAtNanos = System.nanoTime();
    private volatile long freeBytes;

    public DiskSpaceMonitor(Store store, Path folder, ReplicaInbox inbox, Statistics statistics) {
        this.store = store;
        this.folder = folder;
        this.inbox = inbox;
        statistics.gauge("disk.free-bytes", () -> freeBytes);
        statistics.gauge("disk.unsaved-bytes", store::unsavedBytes);
        statistics.gauge("disk.refusing", () -> space == DiskSpace.ENOUGH ? 0 : 1);
    }

    /** Looks once at once, so that a node which starts on a full disk never takes a batch. */
    public void start(TaskScheduler scheduler) {
        look();
        scheduler.every(Duration.ofMillis(500), this::look);
    }

    private void look() {
        long now = System.nanoTime();
        DiskSpace found = store.diskSpace((now - lookedAtNanos) / 1_000_000);
        lookedAtNanos = now;
        freeBytes = store.freeBytes();
        if (found != space) {
            inbox.add(replica -> replica.setDiskSpace(found));
            space = found;
            report(found);
        }
    }

    private void report(DiskSpace found) {
        String disk = "The disk of " + folder + " has " + freeBytes / Limits.MIB + " MiB free. ";
        String advice = " Nothing is lost, and it goes on by itself when there is room: free or add space, wait for"
                + " retention, or have the members delete a topic or shorten its retention. Do not delete files from the data folder.";
        switch (found) {
            case ENOUGH -> LOG.info("{}This node takes publishes again.", disk);
            case LOW ->
                LOG.warn("{}This node refuses publishes, but still governs, trims and serves readers.{}", disk, advice);
            case EXHAUSTED ->
                LOG.warn(
                        "{}This node stores no more batches of records, so it is falling behind the others.{}",
                        disk,
                        advice);
        }
    }
}
