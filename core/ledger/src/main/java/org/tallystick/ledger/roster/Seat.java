package org.tallystick.ledger.roster;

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

    /** True if that roster is of a later generation. */
    public boolean isOutgrownBy(Roster other) {
        return other.generation().number() > generation().number();
    }

    public int size() {
        return roster.members().size();
    }

    public int quorum() {
        return group().quorum();
    }

    public int maxFaulty() {
        return group().maxFaulty();
    }
}
