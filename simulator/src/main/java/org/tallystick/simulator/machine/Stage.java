package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.tallystick.consensus.Tuning;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.simulator.invariant.Auditor;
import org.tallystick.simulator.invariant.RosterAudit;
import org.tallystick.simulator.world.Chronicle;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Founders;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.World;

/** What the machines of one group share. The world and the chronicle are the same for all groups. */
public record Stage(
        World world,
        Founders founders,
        Keyring keyring,
        RosterAudit rosters,
        Chronicle chronicle,
        Auditor auditor,
        Network network,
        SignatureCache signatures,
        Tuning tuning,
        IntFunction<Stage> groups) {

    /** Returns one for each group. */
    public static List<Stage> of(World world, int members, int groups, int founded, Tuning tuning) {
        var chronicle = new Chronicle(world);
        var signatures = new SignatureCache(1 << 15);
        var keyring = new Keyring(Founders.of(members, groups, founded));
        var rosters = new RosterAudit(keyring, signatures);
        var stages = new ArrayList<Stage>();
        for (int group = 0; group < groups; group++) {
            Founders founders = Founders.of(members, groups, founded).inGroup(group);
            var auditor = new Auditor(
                    world,
                    founders,
                    chronicle,
                    group == 0 ? null : stages.getFirst().auditor());
            var network = new Network(world, chronicle, auditor);
            stages.add(new Stage(
                    world, founders, keyring, rosters, chronicle, auditor, network, signatures, tuning, stages::get));
        }
        return stages;
    }

    public Stage group(int group) {
        return groups.apply(group);
    }

    public Dice dice() {
        return world.dice();
    }
}
