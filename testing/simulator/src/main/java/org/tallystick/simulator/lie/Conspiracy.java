package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.simulator.invariant.RightsAudit;
import org.tallystick.simulator.invariant.RosterAudit;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedNetwork;
import org.tallystick.simulator.world.Dice;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** The lying members. They share their keys and their victims, and know all that has ever been sent. */
public final class Conspiracy {
    final World world;
    final Dice dice;
    final SimulatedMembers founders;
    final MessageRecord messageRecord;
    final RightsAudit rights;
    final SimulatedNetwork network;
    final Keyring keyring;
    final RosterAudit rosters;
    final Forger forger;

    private final SignatureCache signatures;
    private final RogueApp rogueApp;
    private final List<Liar> liars = new ArrayList<>();
    private final Set<BundleId> backed = new HashSet<>();
    private List<Integer> victims = List.of();
    private boolean isLying = true;

    public Conspiracy(GroupContext context) {
        world = context.world();
        dice = context.dice();
        founders = context.founders();
        messageRecord = context.messageRecord();
        network = context.network();
        rights = context.checker().rights();
        keyring = context.keyring();
        rosters = context.rosters();
        forger = new Forger(founders, keyring, messageRecord, dice);
        signatures = context.signatures();
        rogueApp = new RogueApp(context);
    }

    public RogueApp rogueApp() {
        return rogueApp;
    }

    /** Makes the machine tell each of these lies, at that share of its opportunities. */
    public Liar recruit(SimulatedMachine machine, Collection<Lie> lies, double eagerness) {
        var liar = new Liar(this, machine, lies, eagerness);
        liars.add(liar);
        machine.setBehaviour(liar);
        return liar;
    }

    /** Those who are told the other story, or kept in the dark. */
    public void targets(List<Integer> members) {
        victims = List.copyOf(members);
    }

    public void setLying(boolean isLying) {
        this.isLying = isLying;
        world.trace("liars", () -> isLying ? "lie again" : "stop lying");
    }

    public boolean isLying() {
        return isLying;
    }

    public boolean isVictim(int member) {
        return victims.contains(member);
    }

    List<Integer> members() {
        return liars.stream().map(Liar::member).distinct().toList();
    }

    /** Tells a liar what a peer will make of a message. It lacks the peer's key for tags, so it goes by signatures. */
    Inspector inspectorAt(int peer, int liar) {
        return new Inspector(
                new Seat(keyring.latest(), founders.group(), peer),
                keyring::latest,
                founders.nodeKeys(liar).agreement(),
                signatures,
                world::nowMicros);
    }

    /** Has every liar cast all three votes on a bundle, without looking at it. */
    void back(Bundle bundle) {
        if (backed.add(bundle.id())) {
            liars.forEach(liar -> liar.votes.castAll(bundle));
        }
    }
}
