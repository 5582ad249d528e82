package org.tallystick.ledger.roster;

import java.util.stream.IntStream;

/** Which node of which exchange this is. */
public record Seat(Roster roster, int groupId, int member) {
    public Group group() {
        return roster.group(groupId);
    }

    /** False in the groups that only follow the governance log. */
    public boolean ordersGovernance() {
        return groupId == 0;
    }

    /** It is the same for the life of a node, which starts again when the number of members changes. */
    public Generation generation() {
        return roster.generation();
    }

    /** True if the present generation began by adding this seat. */
    public boolean isNew() {
        int firstEpoch = generation().firstEpoch();
        return firstEpoch > 0
                && !roster.seatHistory().generationIn(firstEpoch - 1).hasSeat(member);
    }

    /** True if that roster is of a later generation. */
    public boolean isOutgrownBy(Roster other) {
        return other.generation().number() > generation().number();
    }

    /** How many seats there are, vacant ones included. It is the length of whatever is kept by seat. */
    public int size() {
        return roster.members().size();
    }

    /** How many members there are: n. Every so many views have each of them for a leader once. */
    public int memberCount() {
        return generation().size();
    }

    /** The seats that have a member, rising. */
    public IntStream seats() {
        return roster.seats();
    }

    /** Those of the other members. */
    public IntStream peers() {
        return seats().filter(other -> other != member);
    }

    public boolean hasPeer(int other) {
        return other != member && roster.hasSeat(other);
    }

    public int quorum() {
        return group().quorum();
    }

    public int maxFaulty() {
        return group().maxFaulty();
    }
}
