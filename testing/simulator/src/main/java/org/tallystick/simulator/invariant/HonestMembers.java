package org.tallystick.simulator.invariant;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.tallystick.simulator.world.SimulatedMembers;

/** Which members are honest. Only the simulator knows. */
public final class HonestMembers {
    private final SimulatedMembers founders;
    private final Set<Integer> honest;
    private int size;

    HonestMembers(SimulatedMembers founders) {
        this.founders = founders;
        honest = new TreeSet<>(founders.members());
        size = founders.size();
    }

    public void addSeat() {
        honest.add(size++);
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

    /** How many members there are by now, which some nodes may not know yet. */
    public int size() {
        return size;
    }

    public int maxFaulty() {
        return SimulatedMembers.maxFaultyOf(size);
    }

    /** How many members vote in that view. */
    int sizeIn(long view) {
        return founders.size() + (int) (view >> 32 & 0xff);
    }

    /** How many honest members any quorum of the first so many holds. */
    int honestInQuorumOf(int members) {
        return SimulatedMembers.quorumOf(members)
                - members
                + (int) honest.stream().filter(member -> member < members).count();
    }

    boolean isQuorumWithLiarsIn(long view, long honestMembers) {
        return honestMembers >= honestInQuorumOf(sizeIn(view));
    }

    /** For what no view dates: among the members of any time so far. */
    public boolean isQuorumWithLiars(long honestMembers) {
        return IntStream.rangeClosed(founders.size(), size)
                .anyMatch(members -> honestMembers >= honestInQuorumOf(members));
    }

    String nameOf(int member) {
        return founders.nameOf(member);
    }
}
