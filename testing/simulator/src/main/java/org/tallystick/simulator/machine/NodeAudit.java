package org.tallystick.simulator.machine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.assembly.NodeObserver;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** Observes one run of a node, for the trace and the invariants. */
final class NodeAudit implements NodeObserver {
    private final GroupContext context;
    private final World world;
    private final SimulatedMachine machine;
    private final Map<Integer, Long> heights = new HashMap<>();

    /** By peer, the latest connection on which a survey for this run has come. */
    private final Map<Integer, PresentedIdentity> surveyors = new HashMap<>();

    private final IntSupplier epochKnown;
    private boolean hasBeenCurrent;
    private Standing standing = Standing.CATCHING_UP;
    private long recoveredCounter;
    private long scrubRounds;

    NodeAudit(GroupContext context, SimulatedMachine machine, IntSupplier epochKnown) {
        this.epochKnown = epochKnown;
        this.context = context;
        this.world = context.world();
        this.machine = machine;
    }

    @Override
    public void onRecovered(RecoveredState recovered) {
        recoveredCounter = recovered.counter();
        machine.storage().onRecovered(recovered);
        for (RecoveredPartition partition : recovered.partitions()) {
            heights.put(
                    partition.partition(),
                    partition.certified() == null ? 0 : partition.certified().height());
        }
    }

    @Override
    public void onCertified(List<Batch> batches, Supplier<CertifiedRange> range) {
        CertifiedRange certified = range.get();
        world.trace(machine, () -> "certified " + TraceFormat.range(certified));
        context.checker().onCertified(machine.member(), certified);
        context.rosters().onCertified(machine, certified);
        if (certified.certificate().anchor() != null) {
            world.coverage().count(Milestone.ANCHOR_SERVED);
        }
        long before = heights.getOrDefault(certified.partition(), 0L);
        long after = batches.getFirst().height() - 1;
        heights.put(certified.partition(), certified.last().height());
        if (after > before
                && machine.storage().bucket() != null
                && batches.getFirst().isCheckpoint()
                && after > context.messageRecord().trimmedHeights(certified.partition())) {
            // RandomColdHistory checks that it can read what lies between.
            world.record(Milestone.RESUMED_FROM_COLD_HISTORY, machine);
        } else if (after != before) {
            // Only a node that does not know the recovery may take a lost branch, and that has trim points of its own.
            boolean isLost = context.messageRecord().isLost(certified.last().hash());
            Invariant.NOTHING_IS_DROPPED_EARLY.require(
                    after > before
                            && (after <= context.messageRecord().trimmedHeights(certified.partition())
                                    || (isLost
                                            && after
                                                    <= context.messageRecord()
                                                            .lostTrimmedHeights(certified.partition()))),
                    () -> machine + " announced " + TraceFormat.range(certified) + " after height " + before);
            world.record(Milestone.JUMPED_TO_A_TRIM_POINT, machine);
        }
    }

    @Override
    public void onStandingChanged(Standing changed) {
        standing = changed;
        world.trace(machine, () -> "is " + changed);
        if (changed == Standing.CURRENT) {
            context.checker().onCurrent(machine.member(), heights);
            if (!hasBeenCurrent && machine.isHonest()) {
                requireSurveysByKeysInUse();
            }
            hasBeenCurrent = true;
        } else if (changed == Standing.CUT_OFF) {
            world.coverage().count(Milestone.CUT_OFF);
        }
    }

    @Override
    public void onDiskSpaceChanged(DiskSpace space, long freeBytes) {
        world.trace(machine, () -> "finds its disk space " + space);
    }

    @Override
    public void onDamagedRead(DamagedHistoryException damage) {
        if (!isALiarBehindTwoRecoveries()) {
            machine.storage().onFailedRead(damage.toString());
        }
    }

    @Override
    public void onDamageWaiting(List<Height> places) {
        if (!places.isEmpty() && !isALiarBehindTwoRecoveries()) {
            machine.storage().onDamageWaiting(places);
        }
    }

    /** A liar hides recoveries from its own node. After two, that node cannot tell which branch its segments from in between are of. */
    private boolean isALiarBehindTwoRecoveries() {
        if (machine.isHonest() || machine.storage().bucket() == null) {
            return false;
        }
        var log = machine.store().localLog();
        int known = log.enactedRecovery().number();
        return log.partitions().stream().anyMatch(id -> log.branch(id).recovery() > known + 1);
    }

    @Override
    public void onRepaired() {
        world.record(Milestone.DAMAGED_HISTORY_REPAIRED, machine);
    }

    @Override
    public void onScrubRoundEnded(int damagedPlaces) {
        scrubRounds++;
    }

    @Override
    public void onNote(String event) {
        world.trace(machine, () -> "notes: " + event);
    }

    void onSurvey(PresentedIdentity sender) {
        surveyors.put(sender.member(), sender);
    }

    private void requireSurveysByKeysInUse() {
        Roster known = context.rosters().in(epochKnown.getAsInt());
        long inUse = surveyors.values().stream()
                .filter(sender -> !sender.isRetiredIn(known))
                .count();
        Invariant.WORDS_GO_WITH_THEIR_KEY.require(
                inUse + 1 >= SimulatedMembers.quorumOf(known.presentMembers().size()),
                () -> machine + " is current on the surveys of " + inUse + " keys that are in use");
    }

    Standing standing() {
        return standing;
    }

    long recoveredCounter() {
        return recoveredCounter;
    }

    long scrubRounds() {
        return scrubRounds;
    }
}
