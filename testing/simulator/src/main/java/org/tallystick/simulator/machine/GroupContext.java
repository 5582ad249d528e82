package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.simulator.invariant.InvariantChecker;
import org.tallystick.simulator.invariant.RosterAudit;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** What the machines of one group share. The world and the messageRecord are the same for all groups. */
public record GroupContext(
        World world,
        SimulatedMembers founders,
        Keyring keyring,
        RosterAudit rosters,
        MessageRecord messageRecord,
        InvariantChecker checker,
        SimulatedNetwork network,
        SignatureCache signatures,
        Tuning tuning,
        IntFunction<GroupContext> groups) {

    /** Returns one for each group. */
    public static List<GroupContext> of(World world, int members, int groups, int founded, Tuning tuning) {
        var messageRecord = new MessageRecord(world);
        var signatures = new SignatureCache(1 << 15);
        var keyring = new Keyring(SimulatedMembers.of(members, groups, founded));
        var rosters = new RosterAudit(keyring, signatures);
        var stages = new ArrayList<GroupContext>();
        for (int group = 0; group < groups; group++) {
            SimulatedMembers founders =
                    SimulatedMembers.of(members, groups, founded).inGroup(group);
            var checker = new InvariantChecker(
                    world,
                    founders,
                    messageRecord,
                    group == 0 ? null : stages.getFirst().checker());
            var network = new SimulatedNetwork(world, messageRecord, checker);
            stages.add(new GroupContext(
                    world,
                    founders,
                    keyring,
                    rosters,
                    messageRecord,
                    checker,
                    network,
                    signatures,
                    tuning,
                    stages::get));
        }
        return stages;
    }

    public GroupContext group(int group) {
        return groups.apply(group);
    }

    /** How many seats there are by now, vacant ones included. */
    public int size() {
        return checker.honestMembers().size();
    }

    public int maxFaulty() {
        return SimulatedMembers.maxFaultyOf(members().size());
    }

    public int quorum() {
        return SimulatedMembers.quorumOf(members().size());
    }

    public List<Integer> members() {
        return checker.honestMembers().present();
    }

    /** A founder that will not leave, and so can have an app to the end. */
    public int anyHome() {
        return dice().oneOf(keyring.homes());
    }

    public SimulatedMembers.App app(int member, String name) {
        return founders.app(member < founders.size() ? founders.roster() : keyring.latest(), member, name);
    }

    public Dice dice() {
        return world.dice();
    }
}
