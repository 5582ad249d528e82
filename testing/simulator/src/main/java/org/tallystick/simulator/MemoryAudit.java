package org.tallystick.simulator;

import java.util.Optional;
import java.util.function.Predicate;
import org.tallystick.ledger.log.Limits;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.World;

/**
 * Holds each honest node of one group to a bound on its memory (P9). Each peer has a share, and the node's own clients have
 * one together. A share is no more than a few times what its owner has sent, so a quiet member's cannot hide a liar's excess.
 */
final class MemoryAudit {
    /** A node's tables and caches, with as few partitions and apps as a run has. */
    private static final long BASE_BYTES = 16L * Limits.MIB;

    /** The sum of a node's limits on one peer's rounds, deferred proposals, uncertified batches and waiting slices. */
    private static final long SHARE_BYTES = 200L * Limits.MIB;

    private static final int BYTES_HELD_PER_BYTE_SENT = 4;
    private static final long GAP_MICROS = 4 * World.SECOND;

    private final SimulatedExchange group;

    MemoryAudit(SimulatedExchange group) {
        this.group = group;
        group.context().world().repeat(GAP_MICROS, () -> true, () -> {
            Optional<String> excess = firstExcess(_ -> true);
            Invariant.P9_MEMORY_IS_BOUNDED.require(excess.isEmpty(), excess::orElseThrow);
        });
    }

    /** Once all is acknowledged, only the liars' shares may stay in use. */
    void awaitRelease() {
        group.await(Invariant.P9_MEMORY_IS_BOUNDED, () -> firstExcess(sender -> !sender.isHonest()));
    }

    private Optional<String> firstExcess(Predicate<SimulatedMachine> hasAShare) {
        for (SimulatedMachine machine : group.honest()) {
            long allowed = BASE_BYTES
                    + (hasAShare.test(machine) ? shareOf(machine.costs().bytesFromApps()) : 0)
                    + group.machines().stream()
                            .filter(hasAShare)
                            .mapToLong(sender -> shareOf(sender.costs().bytesTo(machine)))
                            .sum();
            long held = machine.bytesInMemory();
            if (held > allowed) {
                return Optional.of(machine + " holds " + held / Limits.MIB + " MiB, where " + allowed / Limits.MIB
                        + " are allowed");
            }
        }
        return Optional.empty();
    }

    private static long shareOf(long bytesSent) {
        return Math.min(SHARE_BYTES, BYTES_HELD_PER_BYTE_SENT * bytesSent);
    }
}
