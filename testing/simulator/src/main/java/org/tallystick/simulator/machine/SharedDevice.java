package org.tallystick.simulator.machine;

import java.util.List;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.simulator.world.World;

/** A device of limited speed under the disks of one or more machines. It takes their writes in the order of arrival. */
public final class SharedDevice {
    private long bytesPerSecond;
    private long busyUntilMicros;
    private long bytesWritten;

    public SharedDevice(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public void setSpeed(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    public long bytesWritten() {
        return bytesWritten;
    }

    /** Returns when the write ends. Only batches take time. */
    long write(List<JournalRecord> records, long nowMicros) {
        long bytes = 0;
        for (JournalRecord record : JournalRecord.singly(records)) {
            bytes += record instanceof JournalRecord.Held held ? held.batch().sizeBytes() : 0;
        }
        bytesWritten += bytes;
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + bytes * World.SECOND / bytesPerSecond;
        return busyUntilMicros;
    }
}
