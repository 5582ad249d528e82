package org.tallystick.client.engine.route;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The members that have said that their release cannot serve this library's. More than f of them include an honest one. */
final class OtherReleases {
    private final int maxFaulty;
    private final Map<Integer, String> reasonsByMember = new TreeMap<>();

    OtherReleases(int maxFaulty) {
        this.maxFaulty = maxFaulty;
    }

    /** Returns true if this is the member that makes it certain. */
    boolean add(int member, String name, String reason) {
        return reasonsByMember.put(member, name + ": " + reason + ".") == null
                && reasonsByMember.size() == maxFaulty + 1;
    }

    /** It has served this library after all. */
    void remove(int member) {
        reasonsByMember.remove(member);
    }

    /** Null unless it is certain. */
    @Nullable
    String advice() {
        if (reasonsByMember.size() <= maxFaulty) {
            return null;
        }
        return "This app's library does not fit the exchange's release. Upgrade the older of the two. "
                + String.join(
                        " ",
                        reasonsByMember.values().stream().limit(maxFaulty + 1).toList());
    }
}
