package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/** How far this replica is behind its peers, and which of them can vote, for operators. */
public record PeerGauges(Environment env, HeightTable certified, Peers peers, Turnout turnout) {
    /** A replica that needs longer to reach what its peers had casts no vote that counts there. */
    private static final long FAR_BEHIND_MICROS = 3 * Timings.SILENCE_MICROS;

    /** Counts only heights that more than f peers claim, so that a liar cannot inflate it. */
    public long batchesBehind() {
        var claimsByPartition = new HashMap<Integer, List<Long>>();
        for (Peer peer : peers.others()) {
            peer.claims.forEach((partition, claim) -> claimsByPartition
                    .computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(claim.latest));
        }
        int maxFaulty = env.seat().maxFaulty();
        long behind = 0;
        for (Map.Entry<Integer, List<Long>> entry : claimsByPartition.entrySet()) {
            List<Long> heights = entry.getValue();
            if (heights.size() > maxFaulty) {
                heights.sort(Comparator.reverseOrder());
                behind += Math.max(0, heights.get(maxFaulty) - certified.get(entry.getKey()));
            }
        }
        return behind;
    }

    /** In how many partitions more than f peers are seconds ahead. It may be current all the same: see {@link Lag}. */
    public int partitionsFarBehind() {
        var aheadByPartition = new HashMap<Integer, Integer>();
        for (Peer peer : peers.others()) {
            peer.claims.forEach((partition, claim) -> {
                if (claim.latest > certified.get(partition)
                        && Math.max(claim.lastLapMicros, env.since(claim.since)) > FAR_BEHIND_MICROS) {
                    aheadByPartition.merge(partition, 1, Integer::sum);
                }
            });
        }
        return (int) aheadByPartition.values().stream()
                .filter(ahead -> ahead > env.seat().maxFaulty())
                .count();
    }

    /** True if the member may vote, but is not one to spare. */
    public boolean isSlow(int member) {
        return peers.hasSteppedDown(member) || turnout.isTrailing(member);
    }

    /** True if a quorum of these voters, without the slow ones, reach each other after any one has stopped. */
    public boolean areLinkedWithOneToSpare(List<Boolean> voting) {
        long voters = IntStream.range(0, voting.size())
                .filter(member -> voting.get(member) && !isSlow(member))
                .mapToLong(member -> 1L << member)
                .sum();
        var dead = new DeadLinks(
                voting.size(),
                member -> member == env.self() ? DeadLinks.unheardAmong(peers) : peers.get(member).unheard);
        return dead.leaveOneToSpare(voters, env.seat().quorum());
    }

    /**
     * By member, the most that could vote for one leader's batch, by their own word: they have caught up, remember their votes, have
     * room and agree on the time. It is for operators. The protocol goes by {@link Peers#isVoting}.
     */
    public List<Boolean> voters(boolean hasRoom) {
        List<Integer> able = IntStream.range(0, env.seat().size())
                .filter(member -> peers.isVoting(member) || peers.hasSteppedDown(member))
                .filter(member -> member == env.self() ? hasRoom : peers.get(member).hasRoom)
                .boxed()
                .toList();
        List<Integer> most = able.stream()
                .map(leader -> able.stream()
                        .filter(member ->
                                Math.abs(peers.get(member).wallAheadMillis - peers.get(leader).wallAheadMillis)
                                        <= env.tuning().clockToleranceMillis())
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return IntStream.range(0, env.seat().size()).mapToObj(most::contains).toList();
    }
}
