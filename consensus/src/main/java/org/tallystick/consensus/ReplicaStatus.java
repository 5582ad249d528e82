package org.tallystick.consensus;

import java.util.List;
import org.tallystick.ledger.wire.Standing;

/**
 * A replica's view of itself and its peers, for operators and tests.
 *
 * @param abstaining partitions in which it may not vote, because it has forgotten its votes or is still finding out;
 *     at least 1 until its rejoining is on the disk, since operators wait for 0 before they wipe another node
 * @param changingView partitions that are waiting for a new leader
 * @param leaderChanges since this start; a new view under the same leader does not count
 * @param alive by member
 * @param ledBy by member, how many partitions it leads
 */
public record ReplicaStatus(
        Standing standing,
        int partitions,
        int abstaining,
        int changingView,
        long leaderChanges,
        long certifiedBatches,
        long governanceHeight,
        List<Boolean> alive,
        List<Integer> ledBy) {}
