package org.tallystick.simulator.invariant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.simulator.world.SimulatedMembers;

/** Which members are honest. Only the simulator knows. One that has left stays so until its keys leak. */
public final class HonestMembers {
    private final SimulatedMembers founders;
    private final Set<Integer> honest;
    private final Set<Integer> underNotice = new TreeSet<>();

    /** The seats of each generation so far, which some nodes may not know yet. */
    private final List<List<Integer>> generations = new ArrayList<>();

    /** By generation, the true date of the last honest vote in its views. */
    private final Map<Integer, Long> lastVoteMillis = new HashMap<>();

    private int size;

    HonestMembers(SimulatedMembers founders) {
        this.founders = founders;
        honest = new TreeSet<>(founders.members());
        generations.add(founders.members());
        size = founders.size();
    }

    public void addSeat() {
        generations.add(Stream.concat(present().stream(), Stream.of(size)).toList());
        honest.add(size++);
    }

    /** Its leaving has been approved. */
    public void giveNotice(int member) {
        underNotice.add(member);
    }

    public boolean isStaying(int member) {
        return !underNotice.contains(member);
    }

    public void vacate(int member) {
        generations.add(present().stream().filter(seat -> seat != member).toList());
        requireFewLiars();
    }

    public void addLiar(int member) {
        honest.remove(member);
        requireFewLiars();
    }

    private void requireFewLiars() {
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

    /** Among the present members. */
    public int liarCount() {
        return (int) present().stream().filter(member -> !isHonest(member)).count();
    }

    /** How many seats there are by now, vacant ones included. */
    public int size() {
        return size;
    }

    public List<Integer> present() {
        return generations.getLast();
    }

    public int generation() {
        return generations.size() - 1;
    }

    public List<Integer> seatsOf(int generation) {
        return generations.get(generation);
    }

    public int maxFaulty() {
        return SimulatedMembers.maxFaultyOf(present().size());
    }

    static int generationOf(long view) {
        return (int) (view >> 32 & 0xff);
    }

    /** How many members vote in that view. */
    int sizeIn(long view) {
        return seatsOf(generationOf(view)).size();
    }

    public int leaderOf(int partition, long view) {
        return seatsOf(generationOf(view)).get(LeaderSchedule.leader(partition, view, sizeIn(view)));
    }

    /** How many honest members any quorum of that generation holds. */
    int honestInQuorumOf(int generation) {
        List<Integer> seats = seatsOf(generation);
        return SimulatedMembers.quorumOf(seats.size())
                - (int) seats.stream().filter(member -> !isHonest(member)).count();
    }

    boolean isQuorumWithLiarsIn(long view, long honestMembers) {
        return honestMembers >= honestInQuorumOf(generationOf(view));
    }

    /** An honest member has voted. */
    void onVote(long view, long dateMillis) {
        lastVoteMillis.put(generationOf(view), dateMillis);
    }

    /**
     * For what no view dates: whether the liars and these members are a quorum of a generation that was still at work on that date, or
     * began later. An older one does not count, since its leaked keys may be a quorum by themselves.
     */
    boolean isQuorumWithLiarsAfter(long dateMillis, IntPredicate isCounted) {
        int first = IntStream.range(0, generation())
                .filter(generation -> lastVoteMillis.getOrDefault(generation, Long.MIN_VALUE) >= dateMillis)
                .findFirst()
                .orElse(generation());
        return IntStream.rangeClosed(first, generation())
                .anyMatch(generation -> honestInQuorumOf(generation)
                        <= seatsOf(generation).stream()
                                .filter(member -> isHonest(member) && isCounted.test(member))
                                .count());
    }

    /** For words that name that generation or a later one. */
    public boolean isQuorumWithLiarsSince(int first, long honestMembers) {
        return IntStream.range(first, generations.size())
                .anyMatch(generation -> honestMembers >= honestInQuorumOf(generation));
    }

    String nameOf(int member) {
        return founders.nameOf(member);
    }
}
