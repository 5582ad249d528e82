package org.tallystick.consensus.intake;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.log.PublisherId;

/** One partition's slices that wait to be certified, and its places on the lists of work that they cause. */
public final class Backlog {
    private static final Map<PublisherId, PublisherQueue> NONE = Collections.emptyMap();

    /** Null while it would be empty. A new map lies in the cache, beside the slice that it is made for. */
    private @Nullable LinkedHashMap<PublisherId, PublisherQueue> queues;

    /** The chain's {@link Chain#rewinds} when this leader last proposed all that it could, or -1 if a slice has come since or was held back. */
    long drainedAt = -1;
    /** True while the partition is in the {@link Proposer}'s line. */
    boolean isReady;
    /** True until the waiting slices have been sent to a new leader. */
    boolean hasNewLeader;

    /** The last answer of {@link Requests#oldestLoggableSince}, and the time and certified height for which it holds. */
    long oldestSince;

    long oldestFoundAt = Clock.NEVER;
    long oldestFoundAtHeight;

    /** By {@link PublisherId#rowOwner}, in the order in which they are served. Nothing may be put there. */
    Map<PublisherId, PublisherQueue> queues() {
        return queues == null ? NONE : queues;
    }

    /** Puts it at the end of the line, even if it is there already. */
    void add(PublisherId publisher, PublisherQueue queue) {
        if (queues == null) {
            queues = new LinkedHashMap<>(4);
        }
        queues.putLast(publisher, queue);
    }

    void remove(PublisherId publisher) {
        if (queues != null && queues.remove(publisher) != null && queues.isEmpty()) {
            queues = null;
        }
    }
}
