package org.tallystick.simulator.machine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What one machine has sent to other nodes, and been sent by apps, over all its restarts. */
public final class NetworkCosts {
    private final Set<SimulatedMachine> neighbours = new HashSet<>();
    private final Map<SimulatedMachine, Long> bytesByReceiver = new HashMap<>();
    private long bytesFromApps;
    private long messages;
    private long bytes;

    void onSent(SimulatedMachine to, int sizeBytes) {
        neighbours.add(to);
        messages++;
        bytes += sizeBytes;
        bytesByReceiver.merge(to, (long) sizeBytes, Long::sum);
    }

    void onRequest(int sizeBytes) {
        bytesFromApps += sizeBytes;
    }

    public long bytesTo(SimulatedMachine receiver) {
        return bytesByReceiver.getOrDefault(receiver, 0L);
    }

    public long bytesFromApps() {
        return bytesFromApps;
    }

    /** How many nodes it has ever sent anything to, or been asked by. */
    public int neighbours() {
        return neighbours.size();
    }

    void onAskedBy(SimulatedMachine child) {
        neighbours.add(child);
    }

    public long messages() {
        return messages;
    }

    public long bytes() {
        return bytes;
    }
}
