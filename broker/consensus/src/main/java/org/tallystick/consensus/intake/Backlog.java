package org.tallystick.consensus.intake;

import java.util.LinkedHashMap;
import org.tallystick.consensus.core.Chain;
import org.tallystick.ledger.log.PublisherId;

/** One partition's slices that wait to be certified, and what the {@link Proposer} notes about them. */
public final class Backlog {
    final LinkedHashMap<PublisherId, PublisherQueue> queues = new LinkedHashMap<>();

    /** The chain's {@link Chain#rewinds} when this leader last proposed all that it could, or -1 if a slice has come since or was held back. */
    long drainedAt = -1;
    /** True while the partition is in the {@link Proposer}'s line. */
    boolean isReady;
}
