package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ScarceHistory;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryImport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.RecoveryRefusedException;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.simulator.app.SimulatedApp;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** One numbered recovery of one group, as docs/guides/recovery.md has honest operators and authorities carry it out. */
final class RecoveryAttempt {
    private final SimulatedExchange group;
    private final GroupContext context;
    private final World world;
    private final Dice dice;
    private final int groupId;
    private final int number;
    private final Map<Integer, NodeReport> reports = new TreeMap<>();
    private final Map<Integer, Integer> epochs = new TreeMap<>();
    private final Map<Integer, List<SuppliedRange>> supplied = new TreeMap<>();
    private final Map<Integer, List<QuorumProof>> ends = new TreeMap<>();
    private final Map<Integer, List<SuppliedRange>> governanceCopies = new TreeMap<>();
    private RecoveryPlanner.@Nullable Outcome outcome;
    private @Nullable ApprovedRecovery approved;
    /** The approval of one that has left since stays in the folder. */
    private final Set<Integer> honestSigners = new TreeSet<>();

    private int signedInEpoch;
    private boolean losesDecisions;
    private boolean isSupplied = true;

    RecoveryAttempt(SimulatedExchange group, int number) {
        this.group = group;
        this.number = number;
        context = group.context();
        world = context.world();
        dice = world.dice();
        groupId = context.founders().group();
    }

    private Roster roster() {
        return context.keyring().latest();
    }

    private SigningKey keyOf(int member) {
        return context.keyring()
                .nodeKeys(context.keyring().lastWith(member), groupId, member)
                .signing();
    }

    void report(SimulatedMachine machine) {
        if (roster().hasLeft(machine.member())) {
            return;
        }
        machine.storage().keep(roster());
        machine.updateFromColdHistory(false);
        reportAsItIs(machine);
    }

    /** Other reports here leave out what a store holds beyond a gap, since no simulated member supplies that. */
    void reportWithWhatIsStranded(SimulatedMachine machine) {
        report(machine);
        int member = machine.member();
        long nowMillis = machine.clock().dateMillis();
        reports.put(
                member,
                machine.whileStoppedWithWhatIsStranded(replica -> replica.report(number, keyOf(member), nowMillis))
                        .report());
    }

    /** As if its object store were down, and the operator overlooked the note. */
    void reportAsItIs(SimulatedMachine machine) {
        world.trace(machine, () -> "reports for recovery " + number);
        long nowMillis = machine.clock().dateMillis();
        int member = machine.member();
        reports.put(
                member,
                onStopped(machine, replica -> replica.report(number, keyOf(member), nowMillis))
                        .report());
        epochs.put(member, roster().epoch());
    }

    /** Every claim needs its proof, so all that a liar can do is leave some out. */
    void reportFalsely(SimulatedMachine liar) {
        if (roster().hasLeft(liar.member())) {
            return;
        }
        report(liar);
        NodeReport real = Objects.requireNonNull(reports.get(liar.member()));
        List<NodeReport.Claim> claims = dice.someOf(real.claims(), dice.oneOf(List.of(0.0, 0.5, 1.0, 1.0))).stream()
                .map(claim -> dice.chance(0.2) ? new NodeReport.Claim(claim.partition(), claim.head(), null) : claim)
                .toList();
        RecoveryBases enacted = dice.nextBoolean() ? real.enacted() : RecoveryBases.NONE;
        reports.put(liar.member(), new NodeReport(groupId, liar.member(), number, real.counter(), claims, enacted));
    }

    private <T> T onStopped(SimulatedMachine machine, Function<StoppedReplica, T> step) {
        try {
            return machine.whileStopped(step);
        } catch (RecoveryRefusedException | DamagedHistoryException e) {
            throw new InvariantViolation(Invariant.HONEST_MEMBERS_CAN_RECOVER, machine + " was told: " + e, e);
        }
    }

    private List<SimulatedMachine> honestReporters() {
        return group.honest().stream()
                .filter(machine -> reports.containsKey(machine.member()))
                .toList();
    }

    /** Collects the batches, works out the plan, checks it and signs it. Returns false if a change of the roster is lost, or an earlier recovery's folder is needed. */
    boolean plan(boolean mayLose) {
        reports.keySet().removeIf(roster()::hasLeft);
        for (SimulatedMachine machine : honestReporters()) {
            if (!Objects.equals(epochs.get(machine.member()), roster().epoch())) {
                report(machine);
            }
        }
        Map<Integer, List<Leaf>> held = new TreeMap<>();
        honestReporters()
                .forEach(machine -> held.put(machine.member(), context.checker().decidedOnDiskOf(machine.member())));
        if (groupId == 0) {
            honestReporters().forEach(machine -> supplyGovernance(machine.member()));
        }
        reports.keySet().stream()
                .filter(member -> !ends.containsKey(member))
                .forEach(member -> supply(group.member(member)));
        RecoveryPlanner.Outcome found;
        try {
            found = planWithoutLiarsBranches(held, mayLose);
        } catch (InvalidProofException e) {
            boolean isChangeLost = mayLose && String.valueOf(e.getMessage()).contains("A lost change of the roster");
            Invariant.HONEST_MEMBERS_CAN_RECOVER.require(
                    isChangeLost || (mayLose && (isAboutAForgottenRecovery(e) || isAboutAnUnreportedBranch(e))),
                    () -> "no plan, because " + e.getMessage());
            return false;
        }
        outcome = found;
        world.trace("authorities", () -> "plan " + found);
        Set<Integer> losing = context.checker().onRecoveryPlanned(found.bases(), held);
        Invariant.P1_NOTHING_IS_LOST.require(
                mayLose || (losing.isEmpty() && found.losses().stream().allMatch(this::isOnlyALiarsLock)),
                () -> "recovery " + number + " loses batches of " + losing + ", and lists " + found.losses());
        if (losing.contains(Catalog.GOVERNANCE_PARTITION)) {
            world.record(Milestone.DECISIONS_LOST, "authorities");
            losesDecisions = true;
        } else if (!losing.isEmpty()) {
            world.record(Milestone.RECOVERY_LOST_BATCHES, "authorities");
            List.copyOf(group.apps()).forEach(SimulatedApp::onLoss);
        }
        sign(found);
        group.machines().stream().filter(_ -> dice.nextBoolean()).forEach(SimulatedMachine::start);
        return true;
    }

    /** A liar's supply must not end a recovery, so the authorities take it out if the plan is refused for it. */
    private RecoveryPlanner.Outcome planWithoutLiarsBranches(Map<Integer, List<Leaf>> held, boolean mayLose)
            throws InvalidProofException {
        try {
            return planWithoutStrays(held, mayLose);
        } catch (InvalidProofException refusal) {
            for (int member : List.copyOf(supplied.keySet())) {
                String named = roster().memberName(member) + " has supplied batches of partition ID";
                if (!group.member(member).isHonest()
                        && String.valueOf(refusal.getMessage()).startsWith(named)) {
                    supplied.remove(member);
                    return planWithoutLiarsBranches(held, mayLose);
                }
            }
            throw refusal;
        }
    }

    /** The guide then has members enact that recovery's folder again, which the simulator does not keep. */
    private boolean isAboutAForgottenRecovery(InvalidProofException refusal) {
        return IntStream.range(1, number)
                .filter(earlier -> String.valueOf(refusal.getMessage())
                        .contains("no report truly states what recovery " + earlier + " kept"))
                .anyMatch(earlier -> reports.values().stream()
                        .filter(report -> group.member(report.member()).isHonest())
                        .allMatch(report -> report.enacted().only(earlier).isEmpty()));
    }

    /** The guide then has the authorities choose a branch. That is needed only if no honest report has a head on the later one. */
    private boolean isAboutAnUnreportedBranch(InvalidProofException refusal) {
        Matcher named = Pattern.compile("supplied batches of partition ID (\\d+) from after recovery (\\d+),")
                .matcher(String.valueOf(refusal.getMessage()));
        return named.find()
                && reports.values().stream()
                        .filter(report -> group.member(report.member()).isHonest())
                        .flatMap(report -> report.claims().stream())
                        .filter(claim -> claim.partition() == Integer.parseInt(named.group(1)))
                        .flatMap(claim -> Stream.ofNullable(claim.head()))
                        .allMatch(head -> head.recovery() < Integer.parseInt(named.group(2)));
    }

    /** A liar may show a quorum's PREPAREs that no honest disk has, and withhold what leads to them. No receipt rests on that. */
    private boolean isOnlyALiarsLock(RecoveryPlan.Loss loss) {
        return reports.values().stream()
                .filter(report -> !group.member(report.member()).isHonest())
                .flatMap(report -> report.claims().stream())
                .filter(claim -> claim.partition() == loss.partition())
                .flatMap(claim -> Stream.ofNullable(claim.lock()))
                .anyMatch(lock -> lock.proof().phase() != Phase.ATTEST
                        && lock.proof().leaf().height() == loss.provenHeight());
    }

    boolean losesDecisions() {
        return losesDecisions;
    }

    /** A member whose folder is of a lost branch, or rests on retired keys, reports again from an empty one. */
    private RecoveryPlanner.Outcome planWithoutStrays(Map<Integer, ?> held, boolean mayLose)
            throws InvalidProofException {
        while (true) {
            RecoveryPlanner.Outcome found = planOnce();
            var refused = new TreeSet<>(found.strayed());
            refused.addAll(found.unproven());
            refused.retainAll(context.checker().honestMembers().honest());
            if (refused.isEmpty()) {
                for (SimulatedMachine machine : honestReporters()) {
                    Invariant.HONEST_MEMBERS_CAN_RECOVER.require(
                            !found.unsupplied().contains(machine.member()),
                            () -> machine + " has supplied all that it can, and the plan still lacks "
                                    + found.losses());
                }
                return found;
            }
            Invariant.HONEST_MEMBERS_CAN_RECOVER.require(
                    mayLose || found.strayed().stream().noneMatch(refused::contains),
                    () -> found.strayed() + " are said to be on a lost branch");
            for (int member : refused) {
                world.record(Milestone.STRAYED_NODE_REBUILT, group.member(member));
                held.remove(member);
                group.member(member).storage().loseAll();
                report(group.member(member));
            }
            honestReporters().stream()
                    .filter(machine -> held.containsKey(machine.member()))
                    .forEach(this::supply);
        }
    }

    private RecoveryPlanner.Outcome planOnce() throws InvalidProofException {
        RecoveryPlanner planner = plannerWithReports();
        for (Map<Integer, List<SuppliedRange>> files : List.of(supplied, governanceCopies)) {
            for (Map.Entry<Integer, List<SuppliedRange>> file : files.entrySet()) {
                try {
                    for (SuppliedRange range : file.getValue()) {
                        planner.addSupplied(file.getKey(), range);
                    }
                } catch (InvalidProofException e) {
                    onInvalid(file.getKey(), e);
                }
            }
        }
        for (QuorumProof end : ends.values().stream().flatMap(List::stream).toList()) {
            planner.addEnd(end);
        }
        return planner.plan();
    }

    private RecoveryPlanner plannerWithReports() {
        var planner = new RecoveryPlanner(roster(), groupId, number);
        reports.forEach((member, report) -> {
            byte[] file = report.signedBy(keyOf(member), roster().exchange()).encode();
            try {
                planner.addReport(member, ByteReader.decode(file, NodeReport.WithSignature::read));
            } catch (InvalidProofException e) {
                onInvalid(member, e);
            }
        });
        return planner;
    }

    private void onInvalid(int member, InvalidProofException e) {
        Invariant.HONEST_MEMBERS_ARE_BELIEVED.require(
                !group.member(member).isHonest(),
                () -> "a file of " + group.member(member) + " is left out of recovery " + number + ": "
                        + e.getMessage());
    }

    /** Operators supply only if the plan lacks something. Here they otherwise always do. */
    void supplyNothing() {
        isSupplied = false;
    }

    /** What {@code sign} would say of the reports so far. */
    List<ScarceHistory> scarceHistory() {
        var scarce = new ScarceHistory.Finder();
        reports.values().forEach(scarce::add);
        return scarce.below(plannerWithReports()::floorHeight, roster().group(groupId));
    }

    /** As {@code sign} asks of members with a hole that nobody can fill. They keep the folders that have reported. */
    void reportFromEmptyFoldersAndSupplyFromTheOld(List<SimulatedMachine> machines) {
        List<SimulatedStorage.Backup> old =
                machines.stream().map(machine -> machine.storage().backUp()).toList();
        for (SimulatedMachine machine : machines) {
            machine.storage().loseAll();
            report(machine);
        }
        for (int i = 0; i < machines.size(); i++) {
            SimulatedMachine machine = machines.get(i);
            SimulatedStorage.Backup reported = machine.storage().backUp();
            machine.storage().loseAllSince(old.get(i));
            supply(machine);
            ends.put(machine.member(), onStopped(machine, replica -> replica.unreportedEnds(plannerWithReports())));
            machine.storage().loseAllSince(reported);
        }
    }

    List<RecoveryPlan.Loss> losses() {
        return Objects.requireNonNull(outcome).losses();
    }

    private void supply(SimulatedMachine machine) {
        if (isSupplied && (machine.isHonest() || dice.nextBoolean())) {
            RecoveryPlanner planner = plannerWithReports();
            var ranges = new ArrayList<SuppliedRange>();
            machine.storage().keep(roster());
            machine.updateFromColdHistory(true);
            supplied.put(machine.member(), onStopped(machine, replica -> {
                replica.supply(planner, ranges::add);
                return ranges;
            }));
        }
    }

    /** From the member's node in another group that has the most of that log. */
    private void supplyGovernance(int member) {
        for (SimulatedExchange other : group.groups().subList(1, group.groups().size())) {
            SimulatedMachine machine = other.member(member);
            if (!machine.storage().isRotten()) {
                boolean wasRunning = machine.isRunning();
                var ranges = new ArrayList<SuppliedRange>();
                machine.storage().keep(roster());
                machine.updateFromColdHistory(false);
                governanceCopies.merge(
                        member,
                        onStopped(machine, replica -> {
                            replica.supplyGovernance(ranges::add);
                            return ranges;
                        }),
                        (one, two) -> heightOf(two) > heightOf(one) ? two : one);
                if (wasRunning) {
                    machine.start();
                }
            }
        }
    }

    private static long heightOf(List<SuppliedRange> copy) {
        return copy.isEmpty() ? 0 : copy.getLast().range().last().height();
    }

    private void sign(RecoveryPlanner.Outcome found) {
        signedInEpoch = roster().epoch();
        approved = new ApprovedRecovery(
                found.plan(),
                reports.keySet().stream()
                        .filter(member -> honestSigners.contains(member)
                                || group.member(member).isHonest())
                        .map(member -> ApprovedRecovery.Approval.sign(
                                roster().exchange(), context.keyring().authority(member), member, found.plan()))
                        .toList());
        approved.approvals().forEach(approval -> honestSigners.add(approval.member()));
    }

    void enact(SimulatedMachine machine) {
        if (roster().hasLeft(machine.member())) {
            return;
        }
        world.trace(machine, () -> "enacts recovery " + number);
        if (roster().epoch() > signedInEpoch) {
            // Those who went first have changed the roster since, perhaps an authority's key.
            sign(Objects.requireNonNull(outcome));
        }
        // The approvals are by the latest keys, so every operator needs that roster, and not only the first after a
        // change.
        machine.storage().keep(roster());
        machine.dropWhatHasExpired();
        if (!machine.isHonest()) {
            try {
                machine.whileStopped(this::enactOn);
            } catch (RecoveryRefusedException e) {
                world.trace(machine, () -> "is told: " + e.getMessage());
            }
            return;
        }
        boolean isExcused = dice.chance(0.2) ? enactTwice(machine) : onStopped(machine, this::enactOn);
        Invariant.HONEST_MEMBERS_CAN_RECOVER.require(isExcused, () -> machine + " is not excused by its own report");
        machine.storage().markExcused();
    }

    /** The power may fail in the first run, and the operator then runs the command again. It may have been all but done. */
    private boolean enactTwice(SimulatedMachine machine) {
        machine.losesPowerWhileStopped(this::enactOn);
        onStopped(machine, this::enactOn);
        return !context.checker().hasAmnesiaOnDisk(machine.member());
    }

    private boolean enactOn(StoppedReplica replica) {
        RecoveryImport into = replica.enact(
                Objects.requireNonNull(approved),
                Objects.requireNonNull(outcome).bases());
        for (var pass : into.passes()) {
            Stream.of(supplied, governanceCopies)
                    .forEach(files -> files.forEach((member, ranges) -> {
                        try {
                            for (SuppliedRange range : ranges) {
                                pass.addSupplied(range);
                            }
                        } catch (InvalidProofException e) {
                            onInvalid(member, e);
                        }
                    }));
            reports.forEach((member, report) -> {
                try {
                    pass.addLocks(report);
                } catch (InvalidProofException e) {
                    onInvalid(member, e);
                }
            });
        }
        return into.finish();
    }

    void onEnactedEverywhere() {
        world.record(Milestone.RECOVERY_ENACTED, "authorities");
        context.checker().apps().onRecoveryEnacted();
    }
}
