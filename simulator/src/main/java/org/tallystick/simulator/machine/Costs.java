package org.tallystick.simulator.machine;

import java.util.HashSet;
import java.util.Set;

/** What one machine has sent to other nodes, over all its restarts. */
public final class Costs {
    private final Set<Machine> neighbours = new HashSet<>();
    private long messages;
    private long bytes;

    void onSent(Machine to, int sizeBytes) {
        neighbours.add(to);
        messages++;
        bytes += sizeBytes;
    }

    /** How many nodes it has ever sent anything to, or been asked by. */
    public int neighbours() {
        return neighbours.size();
    }

    void onAskedBy(Machine child) {
        neighbours.add(child);
    }

    public long messages() {
        return messages;
    }

    public long bytes() {
        return bytes;
    }
}
