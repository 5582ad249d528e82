package org.tallystick.consensus;

import java.util.Collections;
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
 * @param voting by member, whether it is heard and says that it is current, remembers its votes, has room and agrees on the time
 * @param longestWaitMillis how long the oldest slice that is next in line has waited for its certificate, or 0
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
        List<Integer> ledBy,
        List<Boolean> voting,
        long longestWaitMillis) {

    /** How many members vote, as far as this replica can tell. */
    public int voters() {
        return Collections.frequency(voting, true);
    }
}
