package org.tallystick.simulator.machine;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** As a real node does once its member has left: it calls the others until a quorum knows. */
final class SimulatedFarewell {
    private static final HistoryQuery CALL = new HistoryQuery(HistoryQuery.Purpose.CATCH_UP, 0, List.of());

    private final GroupContext context;
    private final SimulatedMachine machine;

    /** Null while it is not running. */
    private @Nullable Set<Integer> informed;

    SimulatedFarewell(GroupContext context, SimulatedMachine machine) {
        this.context = context;
        this.machine = machine;
    }

    @SuppressWarnings("ReferenceEquality")
    void begin() {
        Roster roster = machine.storage().roster();
        if (informed == null && machine.isHonest()) {
            var own = new HashSet<Integer>();
            informed = own;
            context.world()
                    .repeat(
                            World.SECOND / 5,
                            () -> informed == own
                                    && own.size() < roster.generation().quorum(),
                            () -> roster.seats()
                                    .filter(member -> !own.contains(member))
                                    .forEach(member -> call(member, roster, own)));
        }
    }

    void end() {
        informed = null;
    }

    private void call(int member, Roster roster, Set<Integer> knowing) {
        SimulatedMachine peer = context.network().machines().get(member);
        context.network().sendAcrossGroups(machine, peer, CALL, () -> {
            SimulatedNode node = peer.process();
            if (node != null) {
                node.after(0, () -> {
                    if (!peer.isHonest() || node.rosters().get().epoch() >= roster.epoch()) {
                        knowing.add(member);
                    } else {
                        context.world().record(Milestone.FAREWELL_BROUGHT_THE_NEWS, peer);
                        node.learnOfChanges(roster);
                    }
                });
            }
        });
    }
}
