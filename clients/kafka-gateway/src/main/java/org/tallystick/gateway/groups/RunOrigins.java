package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a group that has run through a recovery of the app's registers, and may have lost its offsets, from one that has begun since.
 * The table looks the same for both. So each member ID ends in the run's origin, which is the {@link
 * org.tallystick.client.positions.GroupPositions#recoveriesOfRegisters recoveries} that there had been when the run began. Only the coordinator's thread calls it.
 */
final class RunOrigins {
    /** Of a group that does not run. */
    static final long NONE = Long.MAX_VALUE;

    private static final int MAX_GROUPS = 8192;
    private static final Pattern SUFFIX = Pattern.compile("[+]([0-9]{1,18})$");

    private final SequencedMap<String, Long> byGroup = new LinkedHashMap<>();

    static String suffixOf(long origin) {
        return origin == 0 ? "" : "+" + origin;
    }

    /** Also for an ID that the group does not have, since the recovery may have lost the list of its consumers too. */
    void onHeard(String group, String memberId) {
        if (!memberId.isEmpty()) {
            Matcher suffix = SUFFIX.matcher(memberId);
            lower(group, suffix.find() ? Long.parseLong(suffix.group(1)) : 0);
        }
    }

    void lower(String group, long origin) {
        long lowest = Math.min(origin, of(group).orElse(NONE));
        byGroup.putLast(group, lowest);
        if (byGroup.size() > MAX_GROUPS) {
            byGroup.pollFirstEntry();
        }
    }

    OptionalLong of(String group) {
        Long origin = byGroup.get(group);
        return origin == null ? OptionalLong.empty() : OptionalLong.of(origin);
    }

    void forget(String group) {
        byGroup.remove(group);
    }

    void keepOnly(Set<String> groups) {
        byGroup.keySet().retainAll(groups);
    }
}
