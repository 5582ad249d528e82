package org.tallystick.ledger.roster;

import java.util.stream.IntStream;

/**
 * The epochs between two changes of the number of members. Every view names its generation, which gives its voters, its quorum and its
 * leader, so a vote or a certificate means the same to everybody for ever.
 *
 * @param number 0 at the founding, and one more with each such change
 * @param firstEpoch the epoch that began it
 * @param seatCount how many seats there are. One that has been vacated keeps its number, and stays vacant
 * @param mask a bit for each seat that has a member
 */
public record Generation(int number, int firstEpoch, int seatCount, int mask) {
    public static Generation founding(int members) {
        return new Generation(0, 0, members, Group.maskOfAll(members));
    }

    /** How many members it has: n. */
    public int size() {
        return Integer.bitCount(mask);
    }

    /** False for a vacant seat, and for one that it does not have. */
    public boolean hasSeat(int seat) {
        return seat >= 0 && seat < seatCount && (mask >>> seat & 1) != 0;
    }

    /** Those of its members, rising. */
    public IntStream seats() {
        return IntStream.range(0, seatCount).filter(this::hasSeat);
    }

    /** How many members have a lower seat. */
    public int placeOf(int seat) {
        return Integer.bitCount(mask & Group.maskOfAll(seat));
    }

    /** The seat of the member at that place, which is less than the {@link #size}. */
    public int seatAt(int place) {
        int rest = mask;
        for (int passed = 0; passed < place; passed++) {
            rest &= rest - 1;
        }
        return Integer.numberOfTrailingZeros(rest);
    }

    /** How many members may lie: f. */
    public int maxFaulty() {
        return Group.maxFaultyOf(size());
    }

    public int quorum() {
        return Group.quorumOf(size());
    }

    public boolean owns(long view) {
        return LeaderSchedule.generationOf(view) == number;
    }

    /** The seat that leads a partition in one of its views. */
    public int leader(int partition, long view) {
        return seatAt(LeaderSchedule.leader(partition, view, size()));
    }

    /** Its lowest view after that recovery in which every partition has its first choice for a leader. */
    public long firstView(int recovery) {
        return LeaderSchedule.firstViewOf(recovery, number, size());
    }

    /** The generation that one more seat would begin in that epoch. */
    public Generation grownIn(int epoch) {
        return new Generation(number + 1, epoch, seatCount + 1, mask | 1 << seatCount);
    }

    /** The generation that would begin if that seat's member left in that epoch. */
    public Generation without(int seat, int epoch) {
        return new Generation(number + 1, epoch, seatCount, mask & ~(1 << seat));
    }
}
