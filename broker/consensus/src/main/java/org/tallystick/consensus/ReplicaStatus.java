package org.tallystick.consensus;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.health.Heartbeats;
import org.tallystick.consensus.health.PeerGauges;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.intake.RequestTimers;
import org.tallystick.consensus.intake.Requests;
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
 * @param voting by member, whether it is heard and says that it has caught up, remembers its votes, has room and agrees on the time
 * @param hasSteppedDown whether it is shown as catching up only for want of disk speed or CPU
 * @param slow by member, whether it says that it votes, but has stepped down or trails
 * @param hasLinksToSpare whether a quorum of the other voters would all reach each other, whichever member stopped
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
        boolean hasSteppedDown,
        List<Boolean> slow,
        boolean hasLinksToSpare,
        long longestWaitMillis) {

    static ReplicaStatus of(
            Core core,
            PeerGauges gauges,
            Heartbeats heartbeats,
            Requests requests,
            RequestTimers timers,
            long leaderChanges,
            long certifiedBatches) {
        Peers peers = gauges.peers();
        Partitions partitions = core.partitions();
        long spreadHeight = partitions.spreadHeight();
        int abstaining = 0;
        int changingView = 0;
        int[] led = new int[gauges.env().seat().size()];
        for (Partition partition : partitions.all()) {
            abstaining += partition.maySpeak() || partition.isNewSince(spreadHeight) ? 0 : 1;
            changingView += timers.awaitsLeader(partition) ? 1 : 0;
            led[partition.leader()]++;
        }
        List<Boolean> voting = gauges.voters(heartbeats.hasRoom());
        return new ReplicaStatus(
                peers.standing(),
                partitions.all().size(),
                Math.max(abstaining, core.amnesia().isRejoining() ? 1 : 0),
                changingView,
                leaderChanges,
                certifiedBatches,
                partitions.governanceHeight(),
                IntStream.range(0, led.length).mapToObj(peers::isAlive).toList(),
                Arrays.stream(led).boxed().toList(),
                voting,
                peers.hasSteppedDown(gauges.env().self()),
                IntStream.range(0, led.length)
                        .mapToObj(member -> voting.get(member) && gauges.isSlow(member))
                        .toList(),
                gauges.areLinkedWithOneToSpare(voting),
                requests.longestWaitMicros() / 1000);
    }

    /** How many members vote, as far as this replica can tell. */
    public int voters() {
        return Collections.frequency(voting, true);
    }

    /** How many of those are not to spare. */
    public int slowVoters() {
        return Collections.frequency(slow, true);
    }
}
