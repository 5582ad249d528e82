package org.tallystick.consensus.core;

import org.jspecify.annotations.Nullable;

/**
 * Checks the core's own invariants, in production too. Each holds whatever the peers send, however many of them lie, so a failure
 * is a bug in this node. What a peer has sent is never checked here: it is refused with an ordinary condition.
 */
final class Invariants {
    private @Nullable IllegalStateException broken;

    void check(boolean holds, int partition, String rule) {
        if (!holds) {
            broken = new IllegalStateException("This node has found a bug in itself. In partition ID " + partition
                    + " it was about to break the rule that " + rule + ". It signs nothing more.");
            throw broken;
        }
    }

    /** Comes before each flush and proposal, so that a caller which swallows the failure still gets nothing signed. */
    void checkIntact() {
        if (broken != null) {
            throw broken;
        }
    }
}
