package org.tallystick.simulator.lie;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.tallystick.faults.lies.Knowledge;
import org.tallystick.faults.lies.Liar;
import org.tallystick.faults.lies.Lie;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.machine.SimulatedMachine;

/** The lying members. They share their keys and their victims, and know all that has ever been sent. */
public final class Conspiracy {
    final Knowledge knowledge;
    private final GroupContext context;
    private final SimulatedRogueApps rogueApps;
    private final List<SimulatedLiar> hosts = new ArrayList<>();
    private List<Integer> victims = List.of();
    private boolean isLying = true;

    public Conspiracy(GroupContext context) {
        this.context = context;
        knowledge = new FullKnowledge(context.messageRecord(), context.checker().rights());
        rogueApps = new SimulatedRogueApps(context, knowledge);
    }

    public SimulatedRogueApps rogueApps() {
        return rogueApps;
    }

    /** Makes the machine tell each of these lies, at that share of its opportunities. */
    public SimulatedLiar recruit(SimulatedMachine machine, Collection<Lie> lies, double eagerness) {
        var host = new SimulatedLiar(this, context, machine, lies, eagerness);
        hosts.add(host);
        machine.setBehaviour(host.behaviour());
        return host;
    }

    /** Those who are told the other story, or kept in the dark. */
    public void targets(List<Integer> members) {
        victims = List.copyOf(members);
    }

    public void setLying(boolean isLying) {
        this.isLying = isLying;
        context.world().trace("liars", () -> isLying ? "lie again" : "stop lying");
    }

    public boolean isLying() {
        return isLying;
    }

    public boolean isVictim(int member) {
        return victims.contains(member);
    }

    List<Integer> members() {
        return hosts.stream().map(host -> host.seat().member()).distinct().toList();
    }

    List<Liar> liars() {
        return hosts.stream().map(host -> host.liar).toList();
    }
}
