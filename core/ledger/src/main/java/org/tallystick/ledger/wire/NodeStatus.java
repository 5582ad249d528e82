package org.tallystick.ledger.wire;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Names;

/**
 * A node's unproven word about itself and its peers, for operators.
 *
 * @param abstaining partitions in which it may not vote
 * @param changingView partitions that are waiting for a new leader
 * @param voters how many members it hears that say that they vote, itself included
 * @param longestWaitMillis how long the oldest slice that is next in line has waited for its certificate, or 0
 * @param leaderChanges since the node started
 * @param alive by member
 * @param ledBy by member, how many partitions it leads
 * @param counters whatever else the node counts, by name
 * @param views each partition's view, by partition ID; empty unless asked for
 */
public record NodeStatus(
        Standing standing,
        int partitions,
        int abstaining,
        int changingView,
        int voters,
        long longestWaitMillis,
        long leaderChanges,
        long certifiedBatches,
        long governanceHeight,
        List<Boolean> alive,
        List<Integer> ledBy,
        Map<String, Long> counters,
        Map<Integer, Long> views)
        implements Encodable {
    /** The counter that a node adds while it says that it is catching up only for want of disk speed or CPU. It still votes. */
    public static final String STEPPED_DOWN = "stepped-down";

    /** With a member's number, the counter that a node adds while that one's votes do not arrive, or it stays seconds behind. */
    public static final String TRAILING = "peers.trailing.";

    /** The counter that a node adds once its member has announced an encryption key for its present authority key. */
    public static final String NEEDS_SECRET = "needs-secret";

    private static final int MAX_COUNTERS = 1024;

    public boolean hasSteppedDown() {
        return counters.containsKey(STEPPED_DOWN);
    }

    /** Without the views and the counts, which tell of the members' traffic. */
    public NodeStatus forAGuest() {
        return new NodeStatus(
                standing,
                partitions,
                abstaining,
                changingView,
                voters,
                longestWaitMillis,
                leaderChanges,
                0,
                governanceHeight,
                alive,
                ledBy,
                Map.of(),
                Map.of());
    }

    static NodeStatus read(ByteReader in) {
        return new NodeStatus(
                in.oneOf(Standing.values()),
                in.u32(),
                in.u32(),
                in.u32(),
                in.u8(),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64(),
                in.list(Group.MAX_SIZE, ByteReader::bool),
                in.list(Group.MAX_SIZE, ByteReader::u32),
                readMap(in, MAX_COUNTERS, NodeStatus::readName),
                readMap(in, Catalog.MAX_HOSTED_PER_GROUP + 1, ByteReader::u32));
    }

    /** A counter's name ends up on an operator's terminal, so it follows the rule for names. */
    private static String readName(ByteReader in) {
        String name = in.string(Names.MAX_LENGTH);
        Names.require(name);
        return name;
    }

    private static <K extends Comparable<K>> Map<K, Long> readMap(
            ByteReader in, int maxCount, Function<ByteReader, K> readKey) {
        var map = new TreeMap<K, Long>();
        for (Map.Entry<K, Long> entry : in.list(maxCount, rest -> Map.entry(readKey.apply(rest), rest.i64()))) {
            MalformedException.require(
                    map.isEmpty() || map.lastKey().compareTo(entry.getKey()) < 0, "a map's keys do not ascend");
            map.put(entry.getKey(), entry.getValue());
        }
        return Collections.unmodifiableMap(map);
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(standing.ordinal()).u32(partitions).u32(abstaining).u32(changingView);
        out.u8(voters).i64(longestWaitMillis);
        out.i64(leaderChanges).i64(certifiedBatches).i64(governanceHeight);
        out.u32(alive.size());
        alive.forEach(out::bool);
        out.u32(ledBy.size());
        ledBy.forEach(out::u32);
        out.u32(counters.size());
        new TreeMap<>(counters).forEach((name, value) -> out.string(name).i64(value));
        out.u32(views.size());
        new TreeMap<>(views).forEach((partition, view) -> out.u32(partition).i64(view));
    }
}
