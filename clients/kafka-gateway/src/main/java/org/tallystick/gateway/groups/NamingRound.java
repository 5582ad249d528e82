package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Has one group's members name it on the connections on which they read. No look-up or fetch names a group, but the question for a
 * coordinator does, and goes on such a connection. So a member is told that this is not its coordinator, until as many connections have
 * asked here as members have been told so. A standby hangs up after that question, which leaves the client its connection to the holder.
 *
 * <p>It has no thread or clock.
 */
final class NamingRound {
    /** A client that still has not asked here then begins where its own setting says, at each rebalance, as on Kafka. */
    static final int MAX_REFUSALS = 24;

    /** Of the members that have yet to be answered. */
    private final Map<String, Integer> refusals = new HashMap<>();

    private final Set<String> refused = new HashSet<>();
    private final Set<Long> connections = new HashSet<>();

    void onNamed(long connection) {
        if (connections.size() < refused.size()) {
            connections.add(connection);
        }
    }

    /** Call it before a member is told of no offset. */
    boolean mustAskAgain(String member) {
        int count = refusals.getOrDefault(member, 0);
        if (count == 0 || (connections.size() < refused.size() && count < MAX_REFUSALS)) {
            refusals.put(member, count + 1);
            refused.add(member);
            return true;
        }
        refusals.remove(member);
        forgetIfAllAreAnswered();
        return false;
    }

    void onGone(String member) {
        if (refusals.remove(member) != null) {
            refused.remove(member);
            forgetIfAllAreAnswered();
        }
    }

    private void forgetIfAllAreAnswered() {
        if (refusals.isEmpty()) {
            refused.clear();
            connections.clear();
        }
    }
}
