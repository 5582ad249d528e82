package org.tallystick.ledger.roster;

/**
 * The epochs between two changes of the number of members. Every view names its generation, which gives its voters, its quorum and its
 * leader, so a vote or a certificate means the same to everybody for ever.
 *
 * @param number 0 at the founding, and one more with each such change
 * @param firstEpoch the epoch that began it
 * @param size how many members it has
 */
public record Generation(int number, int firstEpoch, int size) {
    public boolean hasSeat(int seat) {
        return seat < size;
    }

    /** How many members may lie: f. */
    public int maxFaulty() {
        return Group.maxFaultyOf(size);
    }

    public int quorum() {
        return Group.quorumOf(size);
    }

    public boolean owns(long view) {
        return LeaderSchedule.generationOf(view) == number;
    }

    /** The seat that leads a partition in one of its views. */
    public int leader(int partition, long view) {
        return LeaderSchedule.leader(partition, view, size);
    }

    /** Its lowest view after that recovery in which every partition has its first choice for a leader. */
    public long firstView(int recovery) {
        return LeaderSchedule.firstViewOf(recovery, number, size);
    }

    /** The generation that one more seat would begin in that epoch. */
    public Generation grownIn(int epoch) {
        return new Generation(number + 1, epoch, size + 1);
    }
}
