package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryImport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/** One recovery of one group, as its operators and authorities carry it out. It stands for the folder that they pass around. */
final class RecoveryRun {
    final Map<Integer, NodeReport.WithSignature> reports = new TreeMap<>();

    /** By member, why its report was left out of the last plan. */
    final Map<Integer, String> rejected = new TreeMap<>();

    private final Map<Integer, List<SuppliedRange>> supplied = new TreeMap<>();
    private final SimulatedMembers founders;
    private final int number;

    RecoveryRun(SimulatedExchange group, int number) {
        this.founders = group.context().founders();
        this.number = number;
    }

    RecoveryRun report(List<SimulatedMachine> machines) {
        for (SimulatedMachine machine : machines) {
            SigningKey key = founders.nodeKeys(machine.member()).signing();
            long now = machine.clock().dateMillis();
            reports.put(machine.member(), machine.whileStopped(replica -> replica.report(number, key, now)));
        }
        return this;
    }

    /** Puts a report with other claims in place of the liar's own. */
    void falsify(int liar, UnaryOperator<List<NodeReport.Claim>> change) {
        NodeReport real = Objects.requireNonNull(reports.get(liar)).report();
        var told =
                new NodeReport(real.group(), liar, number, real.counter(), change.apply(real.claims()), real.enacted());
        reports.put(
                liar,
                told.signedBy(
                        founders.nodeKeys(liar).signing(), founders.roster().exchange()));
    }

    List<SuppliedRange> supply(SimulatedMachine machine) {
        var ranges = new ArrayList<SuppliedRange>();
        RecoveryPlanner planner = plannerWithReports();
        machine.whileStopped(replica -> {
            replica.supply(planner, ranges::add);
            return ranges;
        });
        supplied.put(machine.member(), ranges);
        return ranges;
    }

    private RecoveryPlanner plannerWithReports() {
        var planner = new RecoveryPlanner(founders.roster(), founders.group(), number);
        rejected.clear();
        reports.forEach((member, report) -> {
            try {
                planner.addReport(member, ByteReader.decode(report.encode(), NodeReport.WithSignature::read));
            } catch (InvalidProofException e) {
                rejected.put(member, String.valueOf(e.getMessage()));
            }
        });
        return planner;
    }

    RecoveryPlanner.Outcome plan() throws InvalidProofException {
        RecoveryPlanner planner = plannerWithReports();
        for (Map.Entry<Integer, List<SuppliedRange>> file : supplied.entrySet()) {
            for (SuppliedRange range : file.getValue()) {
                planner.addSupplied(file.getKey(), range);
            }
        }
        return planner.plan();
    }

    ApprovedRecovery signedBy(List<SimulatedMachine> signers) throws InvalidProofException {
        RecoveryPlan plan = plan().plan();
        return new ApprovedRecovery(
                plan,
                signers.stream()
                        .map(signer -> ApprovedRecovery.Approval.sign(
                                founders.roster().exchange(),
                                founders.authority(signer.member()),
                                signer.member(),
                                plan))
                        .toList());
    }

    /** Returns whether the node's forgotten votes are excused. It stays stopped. */
    boolean enact(SimulatedMachine machine, ApprovedRecovery recovery) throws InvalidProofException {
        RecoveryBases bases = plan().bases();
        return machine.whileStopped(replica -> {
            RecoveryImport into = replica.enact(recovery, bases);
            try {
                for (var pass : into.passes()) {
                    for (SuppliedRange range :
                            supplied.values().stream().flatMap(List::stream).toList()) {
                        pass.addSupplied(range);
                    }
                    for (int member : reports.keySet()) {
                        if (!rejected.containsKey(member)) {
                            pass.addLocks(
                                    Objects.requireNonNull(reports.get(member)).report());
                        }
                    }
                }
            } catch (InvalidProofException e) {
                throw new AssertionError(e);
            }
            return into.finish();
        });
    }

    /** These members sign, enact, and start their nodes. */
    ApprovedRecovery finish(List<SimulatedMachine> members) throws InvalidProofException {
        ApprovedRecovery recovery = signedBy(members);
        for (SimulatedMachine member : members) {
            assertThat(enact(member, recovery)).as("%s is excused", member).isTrue();
        }
        members.forEach(SimulatedMachine::start);
        return recovery;
    }
}
