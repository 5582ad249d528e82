package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

/** The groups that a command names for new partitions. */
final class NamedGroups {
    /** Bounds the work of a replay, whatever a liar logs. */
    private static final int MAX = 1000;

    private NamedGroups() {}

    static List<Integer> require(List<Integer> groups) {
        MalformedException.require(
                groups.size() <= MAX
                        && Set.copyOf(groups).size() == groups.size()
                        && groups.stream().allMatch(group -> group >>> Short.SIZE == 0),
                "groups are numbered from 0, and each may be named once");
        return List.copyOf(groups);
    }

    /** Why nobody can have them, or null. */
    static @Nullable String objectionTo(List<Integer> groups, Catalog catalog) {
        int count = catalog.roster().groups().size();
        return groups.stream()
                .filter(group -> group >= count)
                .findFirst()
                .map(group -> "there is no group " + group + ", as the last is " + (count - 1))
                .orElse(null);
    }

    /** P9: a member that picks its groups gets only its share of each, or it could fill one with its shares of all. */
    static @Nullable String excess(Placement placement, String owner, TopicTable counts, Catalog catalog) {
        long allowed = catalog.rules().limit(Limit.PARTITIONS, owner);
        return placement.groups().stream()
                .filter(group -> counts.partitionsOf(owner, group) + placement.countIn(group) > allowed)
                .findFirst()
                .map(group -> owner + " would exceed its limit '" + Limit.PARTITIONS.label() + "' of " + allowed
                        + " in group " + group)
                .orElse(null);
    }

    static List<Integer> read(ByteReader in) {
        return in.list(MAX, ByteReader::u16);
    }

    static void write(List<Integer> groups, ByteWriter out) {
        out.u32(groups.size());
        groups.forEach(out::u16);
    }
}
