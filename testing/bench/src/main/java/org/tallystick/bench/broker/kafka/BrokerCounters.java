package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * What a broker tells the runner, through a file. The totals carry over its restarts.
 *
 * @param leadershipsGained Kafka counts no leader changes, so these are the rises in how many partitions it leads
 */
record BrokerCounters(boolean isServing, long bytesSent, long leadershipsGained) {
    static BrokerCounters read(Path file) {
        try {
            String[] words = Files.readString(file).split(" ");
            return new BrokerCounters(
                    Boolean.parseBoolean(words[0]), Long.parseLong(words[1]), Long.parseLong(words[2]));
        } catch (IOException notWrittenYet) {
            return new BrokerCounters(false, 0, 0);
        }
    }

    void write(Path file) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.writeString(draft, isServing + " " + bytesSent + " " + leadershipsGained);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
