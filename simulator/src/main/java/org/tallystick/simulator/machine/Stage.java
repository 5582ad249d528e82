package org.tallystick.simulator.machine;

import org.tallystick.consensus.Tuning;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.simulator.invariant.Auditor;
import org.tallystick.simulator.world.Chronicle;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Founders;
import org.tallystick.simulator.world.World;

/** What all the machines and apps of one simulation share. */
public record Stage(
        World world,
        Founders founders,
        Chronicle chronicle,
        Auditor auditor,
        Network network,
        SignatureCache signatures,
        Tuning tuning) {

    public static Stage of(World world, int members, Tuning tuning) {
        var founders = Founders.of(members);
        var chronicle = new Chronicle(world);
        var auditor = new Auditor(world, founders, chronicle);
        var network = new Network(world, chronicle, auditor);
        return new Stage(world, founders, chronicle, auditor, network, new SignatureCache(1 << 15), tuning);
    }

    public Dice dice() {
        return world.dice();
    }
}
