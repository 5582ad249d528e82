package org.tallystick.simulator.machine;

import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;

/** Stands in for the node's chores: it lets the store free space and scrub, and fetches good copies of what is rotten. */
final class SimulatedUpkeep {
    static final long GAP_MICROS = World.SECOND / 2;

    private static final int SCRUB_STEP_BYTES = 32 * Limits.KIB;
    /** At the usual step, a round through a few large messages would take longer than a run. */
    private static final int MAX_STEPS_PER_ROUND = 50;

    /** The replica's own queries count from 1. */
    private static final long REPAIR_QUERY = -1;

    private final GroupContext context;
    private final SimulatedMachine machine;
    private final Store store;
    private long firstScrubRound = -1;
    private long scrubRounds;

    SimulatedUpkeep(GroupContext context, SimulatedMachine machine, Store store) {
        this.context = context;
        this.machine = machine;
        this.store = store;
    }

    /** Returns what to ask some peer, if anything is damaged. */
    Optional<HistoryQuery> step() {
        store.diskSpace();
        // The store's own count goes on across restarts.
        long round = store.scrub(
                        Math.max(SCRUB_STEP_BYTES, (int) (machine.storage().bytesOfHistory() / MAX_STEPS_PER_ROUND)))
                .rounds();
        firstScrubRound = firstScrubRound < 0 ? round : firstScrubRound;
        scrubRounds = round - firstScrubRound;
        List<Height> damage = store.damage();
        if (damage.isEmpty()) {
            return Optional.empty();
        }
        machine.storage().onDamageFound(damage.toString());
        return Optional.of(new HistoryQuery(
                REPAIR_QUERY, damage.stream().limit(HistoryQuery.MAX_PARTITIONS).toList()));
    }

    /** Returns false if the inspected message is not for it. */
    boolean take(PeerMessage message) {
        if (!(message instanceof HistoryReply reply) || reply.id() >= 0) {
            return false;
        }
        for (CertifiedRange range : reply.ranges()) {
            if (store.repair(range, reply.startsByPartition().get(range.partition()))) {
                context.world().record(Milestone.DAMAGED_HISTORY_REPAIRED, machine);
            }
        }
        return true;
    }

    long scrubRounds() {
        return scrubRounds;
    }
}
