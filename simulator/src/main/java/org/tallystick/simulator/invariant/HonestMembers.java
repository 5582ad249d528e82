package org.tallystick.simulator.invariant;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.tallystick.simulator.world.SimulatedMembers;

/** Which members are honest. Only the simulator knows. */
public final class HonestMembers {
    private final SimulatedMembers simulatedMembers;
    private final Set<Integer> honest;

    HonestMembers(SimulatedMembers simulatedMembers) {
        this.simulatedMembers = simulatedMembers;
        honest = new TreeSet<>(simulatedMembers.members());
    }

    public void addLiar(int member) {
        honest.remove(member);
        if (liarCount() > maxFaulty()) {
            throw new IllegalArgumentException("Nothing is promised with more than f liars");
        }
    }

    public Set<Integer> honest() {
        return Collections.unmodifiableSet(honest);
    }

    public boolean isHonest(int member) {
        return honest.contains(member);
    }

    public int liarCount() {
        return size() - honest.size();
    }

    int size() {
        return simulatedMembers.size();
    }

    int maxFaulty() {
        return simulatedMembers.maxFaulty();
    }

    /** How many honest members any quorum holds. */
    int honestInQuorum() {
        return simulatedMembers.quorum() - liarCount();
    }

    boolean isQuorumWithLiars(long honestMembers) {
        return honestMembers >= honestInQuorum();
    }

    String nameOf(int member) {
        return simulatedMembers.nameOf(member);
    }
}
