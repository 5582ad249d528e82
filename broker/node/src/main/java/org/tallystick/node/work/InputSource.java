package org.tallystick.node.work;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Lane;

/**
 * A peer, or one of the node's own parts. Each source gets the same share of a turn, so a liar gains nothing by filling all its lanes.
 * Its inboxes that have work divide that share in fixed parts, and what one leaves goes to those after it.
 */
final class InputSource {
    private final List<ReplicaInbox> inboxes = new ArrayList<>();
    private long leftNanos;
    private int leftParts;

    /** Votes cost about twice what their proposals do, so neither falls behind the other. Views and history get an eighth together. */
    static int partsFor(Lane lane) {
        return switch (lane) {
            case VOTES -> 8;
            case PROPOSALS -> 4;
            case REQUESTS -> 2;
            case VIEWS, HISTORY -> 1;
        };
    }

    void add(ReplicaInbox inbox) {
        inboxes.add(inbox);
    }

    void beginTurn(long shareNanos) {
        leftNanos = shareNanos;
        leftParts = 0;
        for (ReplicaInbox inbox : inboxes) {
            leftParts += inbox.enterTurn() ? inbox.parts : 0;
        }
    }

    /** For an inbox that had work when the turn began. */
    long nextShareNanos(int parts) {
        long shareNanos = leftNanos * parts / leftParts;
        leftParts -= parts;
        return shareNanos;
    }

    void spend(long nanos) {
        leftNanos -= nanos;
    }
}
