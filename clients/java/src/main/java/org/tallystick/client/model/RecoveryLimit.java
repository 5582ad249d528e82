package org.tallystick.client.model;

/**
 * A group logs only slices that are signed for its last recovery. So an app that bounds that number decides whether its messages, those
 * under way too, can still be logged after one. They wait meanwhile.
 */
@FunctionalInterface
public interface RecoveryLimit {
    /** Returns that recovery or an earlier one, and never less than it has allowed before. It runs often on the client's thread, and must not block. */
    int latestToSignFor(int group, int recovery);
}
