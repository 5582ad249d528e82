package org.tallystick.consensus.catchup;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockQuery;

/** Asks the peers in turn for their locks, because a recovery's base may lie above the certified batches that catching up brings. */
public final class RecoveryBaseFetcher {
    private static final int QUERIES_PER_STEP = 256;

    private final Environment env;
    private final Peers peers;
    /** The partitions that lack their base, in the order in which to ask for it, each with the place of the peer to ask. */
    private final LinkedHashMap<Partition, Integer> lacking = new LinkedHashMap<>();

    public RecoveryBaseFetcher(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
    }

    /** Call after each change to the partition. */
    public void watch(Partition partition) {
        if (partition.wantsRecoveryBase()) {
            lacking.putIfAbsent(partition, partition.id % peers.others().size());
        } else if (!lacking.isEmpty()) {
            lacking.remove(partition);
        }
    }

    public void step() {
        int due = peers.isCaughtUp() ? Math.min(lacking.size(), QUERIES_PER_STEP) : 0;
        for (int i = 0; i < due; i++) {
            Map.Entry<Partition, Integer> next = Objects.requireNonNull(lacking.pollFirstEntry());
            Partition partition = next.getKey();
            lacking.put(partition, (next.getValue() + 1) % peers.others().size());
            Peer asked = peers.others().get(next.getValue());
            env.effects().send(asked.member, new LockQuery(new Height(partition.id, partition.certifiedHeight())));
        }
    }
}
