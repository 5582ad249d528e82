package org.tallystick.ledger.roster;

import java.util.List;
import org.tallystick.ledger.codec.MalformedException;

/** The nodes that host a set of partitions together: one per member, in the roster's order of members. */
public record Group(List<NodeEntry> nodes) {
    public static final int MIN_SIZE = 4;
    public static final int MAX_SIZE = 31;

    public Group {
        nodes = List.copyOf(nodes);
        MalformedException.require(nodes.size() >= MIN_SIZE && nodes.size() <= MAX_SIZE, "a group needs 4 to 31 nodes");
    }

    public int size() {
        return nodes.size();
    }

    public NodeEntry node(int member) {
        return nodes.get(member);
    }

    /** How many members may lie: f. */
    public int maxFaulty() {
        return maxFaultyOf(size());
    }

    /** The fewest members such that any two such sets share an honest one. It is 2f+1 when there are 3f+1. */
    public int quorum() {
        return quorumOf(size());
    }

    static int maxFaultyOf(int size) {
        return (size - 1) / 3;
    }

    static int quorumOf(int size) {
        return (size + maxFaultyOf(size)) / 2 + 1;
    }
}
