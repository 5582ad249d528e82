package org.tallystick.ledger.roster;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.MalformedException;

/**
 * The nodes that host a set of partitions together: one per member.
 *
 * @param nodes by seat. A vacant seat has a placeholder, under whose key no signature is valid
 * @param mask a bit for each seat that has a member
 */
public record Group(List<NodeEntry> nodes, int mask) {
    public static final int MIN_SIZE = 4;
    public static final int MAX_SIZE = 31;

    public Group {
        nodes = List.copyOf(nodes);
        MalformedException.require(nodes.size() >= MIN_SIZE && nodes.size() <= MAX_SIZE, "a group needs 4 to 31 nodes");
    }

    /** With no vacant seat. */
    public Group(List<NodeEntry> nodes) {
        this(nodes, maskOfAll(nodes.size()));
    }

    static int maskOfAll(int seats) {
        return (1 << seats) - 1;
    }

    /** How many seats it has, vacant ones included. */
    public int size() {
        return nodes.size();
    }

    public int memberCount() {
        return Integer.bitCount(mask);
    }

    public boolean hasSeat(int seat) {
        return seat >= 0 && seat < size() && (mask >>> seat & 1) != 0;
    }

    /** Those that have a member, rising. */
    public IntStream seats() {
        return IntStream.range(0, size()).filter(this::hasSeat);
    }

    /** The nodes of those seats. */
    public List<NodeEntry> presentNodes() {
        return seats().mapToObj(nodes::get).toList();
    }

    public NodeEntry node(int member) {
        return nodes.get(member);
    }

    /** How many members may lie: f. */
    public int maxFaulty() {
        return maxFaultyOf(memberCount());
    }

    /** The fewest members such that any two such sets share an honest one. It is 2f+1 when there are 3f+1. */
    public int quorum() {
        return quorumOf(memberCount());
    }

    static int maxFaultyOf(int size) {
        return (size - 1) / 3;
    }

    static int quorumOf(int size) {
        return (size + maxFaultyOf(size)) / 2 + 1;
    }
}
