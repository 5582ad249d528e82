package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Has one group's members name it on the connections on which they read. No look-up or fetch names a group, but the question for a
 * coordinator does, and goes on such a connection. So a member that is known to bear it is told that this is not its coordinator, until as
 * many connections have asked here as members have been told so. A standby hangs up after that question, which leaves the client its
 * connection to the holder.
 *
 * <p>It has no thread or clock.
 */
final class NamingRound {
    /** A client that still has not asked here then begins where its own setting says, at each rebalance, as on Kafka. */
    static final int MAX_REFUSALS = 24;

    /** A client that leaves its group at a refusal would never start. One that was killed just then looks the same. */
    private static final int MAX_LOSSES_IN_A_ROW = 3;

    /** Such a client has started by then. */
    private static final long SPARED_MILLIS = 60_000;

    /** Of the members that have yet to be answered. */
    private final Map<String, Integer> refusals = new HashMap<>();

    /** With the generation in which they were. Some clients ask about each partition apart. */
    private final Map<String, Integer> answered = new HashMap<>();

    private final Set<String> refused = new HashSet<>();
    private final Set<Long> connections = new HashSet<>();
    private int lossesInARow;
    private long lostAtMillis;

    void onNamed(long connection) {
        if (connections.size() < refused.size()) {
            connections.add(connection);
        }
    }

    /**
     * Call it before a member is told of no offset.
     *
     * @param hasAName if not, it may only look like a client that bears this
     */
    boolean mustAskAgain(String member, int generation, Predicate<String> isPresent, boolean hasAName, long nowMillis) {
        answered.keySet().removeIf(isPresent.negate());
        if (refusals.keySet().removeIf(isPresent.negate())) {
            lossesInARow++;
            lostAtMillis = nowMillis;
            refused.removeIf(isPresent.negate());
            forgetIfAllAreAnswered();
        }
        boolean isSpared = !hasAName && lossesInARow >= MAX_LOSSES_IN_A_ROW && nowMillis - lostAtMillis < SPARED_MILLIS;
        if (isSpared || answered.getOrDefault(member, -1) == generation) {
            return false;
        }
        int count = refusals.getOrDefault(member, 0);
        if (count == 0 || (connections.size() < refused.size() && count < MAX_REFUSALS)) {
            refusals.put(member, count + 1);
            refused.add(member);
            return true;
        }
        lossesInARow = 0;
        answered.put(member, generation);
        refusals.remove(member);
        forgetIfAllAreAnswered();
        return false;
    }

    private void forgetIfAllAreAnswered() {
        if (refusals.isEmpty()) {
            refused.clear();
            connections.clear();
        }
    }
}
