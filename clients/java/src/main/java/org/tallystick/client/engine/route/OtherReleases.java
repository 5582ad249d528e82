package org.tallystick.client.engine.route;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The members that have said that their release cannot serve this library's. More than f of them include an honest one. */
final class OtherReleases {
    private final IntSupplier maxFaulty;
    private final Map<Integer, String> reasonsByMember = new TreeMap<>();

    OtherReleases(IntSupplier maxFaulty) {
        this.maxFaulty = maxFaulty;
    }

    /** Returns true if this is the member that makes it certain. */
    boolean add(int member, String name, String reason) {
        return reasonsByMember.put(member, name + ": " + reason + ".") == null
                && reasonsByMember.size() == maxFaulty.getAsInt() + 1;
    }

    /** It has served this library after all. */
    void remove(int member) {
        reasonsByMember.remove(member);
    }

    /** Null unless it is certain. */
    @Nullable
    String advice() {
        if (reasonsByMember.size() <= maxFaulty.getAsInt()) {
            return null;
        }
        return "This app's library does not fit the exchange's release. Upgrade the older of the two. "
                + String.join(
                        " ",
                        reasonsByMember.values().stream()
                                .limit(maxFaulty.getAsInt() + 1)
                                .toList());
    }
}
