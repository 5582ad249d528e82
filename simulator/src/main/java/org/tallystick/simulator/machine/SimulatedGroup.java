package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.tallystick.consensus.Tuning;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.simulator.invariant.InvariantChecker;
import org.tallystick.simulator.invariant.RosterAudit;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** What the machines of one group share. The world and the chronicle are the same for all groups. */
public record SimulatedGroup(
        World world,
        SimulatedMembers founders,
        Keyring keyring,
        RosterAudit rosters,
        MessageRecord chronicle,
        InvariantChecker auditor,
        SimulatedNetwork network,
        SignatureCache signatures,
        Tuning tuning,
        IntFunction<SimulatedGroup> groups) {

    /** Returns one for each group. */
    public static List<SimulatedGroup> of(World world, int members, int groups, int founded, Tuning tuning) {
        var messageRecord = new MessageRecord(world);
        var signatures = new SignatureCache(1 << 15);
        var keyring = new Keyring(SimulatedMembers.of(members, groups, founded));
        var rosters = new RosterAudit(keyring, signatures);
        var stages = new ArrayList<SimulatedGroup>();
        for (int group = 0; group < groups; group++) {
            SimulatedMembers simulatedMembers =
                    SimulatedMembers.of(members, groups, founded).inGroup(group);
            var invariantChecker = new InvariantChecker(
                    world,
                    simulatedMembers,
                    messageRecord,
                    group == 0 ? null : stages.getFirst().auditor());
            var simulatedNetwork = new SimulatedNetwork(world, messageRecord, invariantChecker);
            stages.add(new SimulatedGroup(
                    world,
                    simulatedMembers,
                    keyring,
                    rosters,
                    messageRecord,
                    invariantChecker,
                    simulatedNetwork,
                    signatures,
                    tuning,
                    stages::get));
        }
        return stages;
    }

    public SimulatedGroup group(int group) {
        return groups.apply(group);
    }

    public Dice dice() {
        return world.dice();
    }
}
