package org.tallystick.consensus.health;

import java.util.stream.IntStream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Environment;

/**
 * Takes the idle partitions from a member that was caught lying, so that their next messages need not wait for a view change. The
 * member that would lead next asks, and the others join it because they shun the leader too.
 */
public final class Evictions {
    /** Enough to clear two members of seven out of 6,000 partitions in 5 s. See journal/evicting-a-liar.md. */
    private static final int PER_HEARTBEAT = 8;

    private final Environment env;
    private final Partitions partitions;
    private final Peers peers;
    private final Pacemaker pacemaker;

    public Evictions(Environment env, Partitions partitions, Peers peers, Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.peers = peers;
        this.pacemaker = pacemaker;
    }

    /** Call it at each heartbeat. */
    public void step() {
        if (peers.isCaughtUp() && IntStream.range(0, env.seat().size()).anyMatch(peers::isShunnedAsALiar)) {
            partitions.all().stream().filter(this::isDue).limit(PER_HEARTBEAT).forEach(pacemaker::complain);
        }
    }

    private boolean isDue(Partition partition) {
        return peers.isShunnedAsALiar(partition.leader()) && pacemaker.mayTakeOver(partition);
    }
}
