package org.tallystick.consensus.intake;

import java.util.LinkedHashMap;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.log.PublisherId;

/** One partition's slices that wait to be certified, and its places on the lists of work that they cause. */
public final class Backlog {
    /** By {@link PublisherId#rowOwner}. */
    final LinkedHashMap<PublisherId, PublisherQueue> queues = new LinkedHashMap<>();

    /** The chain's {@link Chain#rewinds} when this leader last proposed all that it could, or -1 if a slice has come since or was held back. */
    long drainedAt = -1;
    /** True while the partition is in the {@link Proposer}'s line. */
    boolean isReady;
    /** Its place among those that {@link RequestTimers} times, or -1. */
    int watchIndex = -1;
    /** True until the waiting slices have been sent to a new leader. */
    boolean hasNewLeader;

    /** The last answer of {@link Requests#oldestLoggableSince}, and the time and certified height for which it holds. */
    long oldestSince;

    long oldestFoundAt = Clock.NEVER;
    long oldestFoundAtHeight;
}
