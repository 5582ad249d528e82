package org.tallystick.node.monitor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.logs.LogLimiter;
import org.tallystick.serving.NodeDurations;

/** Writes and syncs a byte in the data folder every second, so that a node with nothing else to write notices a disk that takes nothing. */
public final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    private final Path folder;
    private volatile boolean isClosed;
    private volatile OptionalLong waitingSinceNanos = OptionalLong.empty();

    public DiskProbe(Path folder) {
        this.folder = folder;
    }

    public void start() {
        Thread.ofPlatform().name("disk-probe").daemon().start(this::run);
    }

    /** How long the disk has not taken the byte, or 0. Any thread may call it. */
    public long waitingMicros() {
        OptionalLong since = waitingSinceNanos;
        return since.isEmpty() ? 0 : TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - since.getAsLong());
    }

    private void run() {
        while (beginNext()) {
            // The file has no name once it is open, so no backup meets it, and no crash leaves it behind.
            try (var file = FileChannel.open(folder.resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE)) {
                do {
                    file.write(ByteBuffer.allocate(1), 0);
                    file.force(false);
                    waitingSinceNanos = OptionalLong.empty();
                } while (beginNext());
            } catch (IOException e) {
                onFailure(e);
            }
        }
    }

    /** A full disk is reported as such, and a restart would not cure it. */
    private void onFailure(IOException error) {
        if (folder.toFile().exists() && folder.toFile().getUsableSpace() < Limits.MIB) {
            waitingSinceNanos = OptionalLong.empty();
        } else {
            LOG.warn(
                    LogLimiter.onceAPeriod("disk-probe"),
                    "Nothing can be written in {}, so this node cannot vote: {}",
                    folder,
                    error.toString());
        }
    }

    /** Returns false once it is closed. */
    private boolean beginNext() {
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(NodeDurations.PROBE_MICROS));
        if (waitingSinceNanos.isEmpty()) {
            waitingSinceNanos = OptionalLong.of(System.nanoTime());
        }
        return !isClosed;
    }

    /** It does not wait for its thread, which may hang. */
    @Override
    public void close() {
        isClosed = true;
    }
}
