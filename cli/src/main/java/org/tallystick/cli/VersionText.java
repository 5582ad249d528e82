package org.tallystick.cli;

import org.tallystick.ledger.wire.NodeStatus;

/** What a node's status says about its release and the exchange's format level. */
final class VersionText {
    private static final String RELEASE = "release.";

    private VersionText() {}

    static String release(NodeStatus status) {
        return status.counters().keySet().stream()
                .filter(name -> name.startsWith(RELEASE))
                .map(name -> name.substring(RELEASE.length()))
                .findFirst()
                .orElse("?");
    }

    /** Such as "2", or "2 (ready for 3)" once the node has been upgraded. */
    static String level(NodeStatus status) {
        long level = status.counters().getOrDefault("format.level", 0L);
        long highest = status.counters().getOrDefault("format.highest-level", 0L);
        long older = status.counters().getOrDefault("format.older-clients", 0L);
        String but =
                older == 0 ? "" : ", but " + SafeText.count(older, "client") + (older == 1 ? " is not" : " are not");
        return level == 0 ? "?" : level + (highest > level ? " (ready for " + highest + but + ")" : "");
    }
}
