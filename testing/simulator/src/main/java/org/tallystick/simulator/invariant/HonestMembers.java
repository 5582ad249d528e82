package org.tallystick.simulator.invariant;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import org.tallystick.simulator.world.SimulatedMembers;

/** Which members are honest. Only the simulator knows. */
public final class HonestMembers {
    private final SimulatedMembers founders;
    private final Set<Integer> honest;

    HonestMembers(SimulatedMembers founders) {
        this.founders = founders;
        honest = new TreeSet<>(founders.members());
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
        return founders.size();
    }

    int maxFaulty() {
        return founders.maxFaulty();
    }

    /** How many honest members any quorum holds. */
    int honestInQuorum() {
        return founders.quorum() - liarCount();
    }

    boolean isQuorumWithLiars(long honestMembers) {
        return honestMembers >= honestInQuorum();
    }

    String nameOf(int member) {
        return founders.nameOf(member);
    }
}
