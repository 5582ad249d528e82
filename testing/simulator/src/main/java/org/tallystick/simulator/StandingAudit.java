package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/**
 * Checks that liars alone cannot harm an honest member's standing in one group. From the moment that it begins there are
 * no accidents, so once their effects have died down no honest node may be cut off, or begin to accuse another.
 */
final class StandingAudit {
    /** Longer than a storm can keep a message on its way, and than a starting node waits for its peers. */
    private static final long SETTLING_MICROS = 6 * World.SECOND;

    /** On a slower network the jitter alone makes a node miss a heartbeat now and then, and it says so. */
    private static final long STEADY_LATENCY_MICROS = 20 * World.MILLISECOND;

    private static final long GAP_MICROS = 100 * World.MILLISECOND;

    /** From the last heartbeat before a timeout until the heartbeat that tells of it. */
    private static final long ACCUSATION_DELAY_MICROS = 500 * World.MILLISECOND;

    /** What each batch takes of its leader's window beyond its own size. */
    private static final int OVERHEAD_BYTES = 512;

    private record Proposed(SimulatedMachine leader, long view, Batch batch, long atMicros) {
        /** True once its leader can no longer be timed out for it. */
        boolean isOver() {
            return !leader.isRunning()
                    || leader.height(batch.partition()) >= batch.height()
                    || leader.views().getOrDefault(batch.partition(), 0L) > view;
        }
    }

    private final SimulatedExchange group;
    private final World world;
    private final Map<SimulatedMachine, Long> votingSinceMicros = new HashMap<>();
    private final Map<SimulatedMachine, Long> accusedBy = new HashMap<>();
    private final List<Proposed> uncertified = new ArrayList<>();

    /** When each leader last had an uncertified proposal from the time of the accidents. Its timeout may outlast the settling. */
    private final Map<SimulatedMachine, Long> leftoverSeenAtMicros = new HashMap<>();

    /** When each leader last had a full window, and owned up to it. */
    private final Map<SimulatedMachine, Long> backlogSeenAtMicros = new HashMap<>();

    /** When each leader last had a proposal that liars may be behind: one that was stuck, or that held work of their apps. */
    private final Map<SimulatedMachine, Long> hindranceSeenAtMicros = new HashMap<>();

    private List<SimulatedMachine> running = List.of();
    private long restartsAndEpochs;
    private long changedAtMicros;

    /** Make it before the accidents, since it notes what honest leaders propose during them. */
    StandingAudit(SimulatedExchange group) {
        this.group = group;
        world = group.context().world();
        group.network().tap(this::noteProposal);
    }

    void begin() {
        changedAtMicros = world.nowMicros();
        world.repeat(GAP_MICROS, () -> true, this::look);
        group.network().tap(this::onSent);
    }

    private void noteProposal(SimulatedMachine from, PeerMessage message) {
        if (from.isHonest() && message instanceof Proposal proposal) {
            for (Proposal.Entry entry : proposal.entries()) {
                uncertified.add(new Proposed(from, entry.view(), entry.batch(), world.nowMicros()));
            }
        }
    }

    private void noteLeftovers() {
        uncertified.removeIf(Proposed::isOver);
        uncertified.stream()
                .filter(batch -> batch.atMicros() <= changedAtMicros)
                .forEach(batch -> leftoverSeenAtMicros.put(batch.leader(), world.nowMicros()));
    }

    private void noteBacklog(SimulatedMachine leader, Heartbeat heartbeat) {
        long bytes = 0;
        for (Proposed proposed : uncertified) {
            if (world.nowMicros() - proposed.atMicros() > Timings.LEADER_STALL_MICROS
                    || !group.context().checker().apps().isAllHonestWork(proposed.batch())) {
                hindranceSeenAtMicros.put(proposed.leader(), world.nowMicros());
            }
            bytes += proposed.leader().equals(leader) ? proposed.batch().sizeBytes() + OVERHEAD_BYTES : 0;
        }
        if (bytes > Rounds.windowBytes(group.context().tuning().uncertifiedBytes())
                && heartbeat.opinion().strainMicros() >= Timings.LEADER_STALL_MICROS) {
            backlogSeenAtMicros.put(leader, world.nowMicros());
        }
    }

    private void look() {
        for (SimulatedMachine machine : group.honest()) {
            Invariant.LIARS_CANNOT_HARM_A_STANDING.require(
                    !machine.is(Standing.CUT_OFF) || !isSettled(), () -> machine + " is cut off");
            for (SimulatedMachine other : group.honest()) {
                Invariant.NO_MEMBER_IS_FRAMED.require(
                        machine.equivocationsOf(other.member()) == 0,
                        () -> machine + " takes " + other + " for an equivocator");
            }
            if (machine.isVoting()) {
                votingSinceMicros.putIfAbsent(machine, world.nowMicros());
            } else {
                votingSinceMicros.remove(machine);
            }
        }
        noteStartsAndStops();
    }

    private void onSent(SimulatedMachine from, PeerMessage message) {
        if (!from.isHonest()
                || group.network().latencyMicros() > STEADY_LATENCY_MICROS
                || group.network().hasShapedLinks()
                || !(message instanceof Heartbeat heartbeat)) {
            return;
        }
        // Not in look(), whose gaps are random, and now and then longer than an accusation takes.
        noteLeftovers();
        noteBacklog(from, heartbeat);
        long accused = heartbeat.opinion().accused();
        Long before = accusedBy.put(from, accused);
        long newlyAccused = before == null ? 0 : accused & ~before;
        for (SimulatedMachine other : newlyAccused == 0 ? List.<SimulatedMachine>of() : group.honest()) {
            Invariant.LIARS_CANNOT_HARM_A_STANDING.require(
                    (newlyAccused >> other.member() & 1) == 0
                            || isRecent(leftoverSeenAtMicros.get(other))
                            || isSlowByItself(other)
                            || !(hasLongVoted(from) && hasLongVoted(other) && isSettled()),
                    () -> from + " accuses " + other);
        }
    }

    /** True if honest apps have given it more work than its window passes in time. To accuse it of that is to tell the truth. */
    private boolean isSlowByItself(SimulatedMachine leader) {
        return isRecent(backlogSeenAtMicros.get(leader)) && !isRecent(hindranceSeenAtMicros.get(leader));
    }

    private boolean isRecent(@Nullable Long seenAtMicros) {
        return seenAtMicros != null && world.nowMicros() - seenAtMicros <= ACCUSATION_DELAY_MICROS;
    }

    private boolean hasLongVoted(SimulatedMachine machine) {
        return world.nowMicros() - votingSinceMicros.getOrDefault(machine, Long.MAX_VALUE) > SETTLING_MICROS;
    }

    /** True if a quorum of honest nodes is up, and for some time no node has started or stopped. */
    private boolean isSettled() {
        noteStartsAndStops();
        return running.size() >= group.context().quorum() && world.nowMicros() - changedAtMicros > SETTLING_MICROS;
    }

    private void noteStartsAndStops() {
        List<SimulatedMachine> up =
                group.honest().stream().filter(SimulatedMachine::isRunning).toList();
        // A node whose key is retired is not heard from then on, though it stops only a little later.
        long total = group.count(Milestone.RESTART)
                + group.context().keyring().latest().epoch();
        if (!up.equals(running) || total != restartsAndEpochs) {
            running = up;
            restartsAndEpochs = total;
            changedAtMicros = world.nowMicros();
        }
    }
}
