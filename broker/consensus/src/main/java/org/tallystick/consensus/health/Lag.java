package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.governance.Catalog;

/** Follows how far the peers say that they are ahead of this replica, which decides whether it counts as current. */
public final class Lag {
    /** A peer is often a moment ahead, and the missing certificate is on its way. */
    public static final long GRACE_MICROS = Timings.HEARTBEAT_MICROS;

    private static final long LAST_LAP_MICROS = Timings.SILENCE_MICROS;

    private final Environment env;
    private final HeightTable certified;
    private final Peers peers;
    private final Shortage shortage;
    private final Catalog catalog;

    public Lag(Environment env, HeightTable certified, Peers peers, Shortage shortage, Catalog catalog) {
        this.catalog = catalog;
        this.env = env;
        this.certified = certified;
        this.peers = peers;
        this.shortage = shortage;
    }

    public void onHeights(Peer peer, List<Height> heights) {
        for (Height height : heights) {
            if (!has(height) && peer.claims.size() <= Catalog.MAX_HOSTED_PER_GROUP) {
                Peer.Claim claim = peer.claims.computeIfAbsent(height.partition(), _ -> new Peer.Claim());
                claim.latest = Math.max(claim.latest, height.height());
                renew(claim, certified.get(height.partition()));
            }
        }
    }

    /** True if an honest peer is ahead here, so that a delay may be this replica's own. */
    public boolean isBehind(Partition partition) {
        int ahead = 0;
        for (Peer peer : peers.others()) {
            Peer.Claim claim = peer.claims.get(partition.id);
            if (claim != null
                    && peers.isAlive(peer.member)
                    && claim.height > partition.certifiedHeight()
                    && env.since(claim.since) >= GRACE_MICROS) {
                ahead++;
            }
        }
        return ahead > env.seat().maxFaulty();
    }

    public void step() {
        for (Peer peer : peers.others()) {
            if (!peers.isCaughtUp() && peer.head != null && peer.claimsSortedAt < peer.headAt) {
                putLongestGapsFirst(peer);
            }
            if (peer.head != null && peer.head.removeIf(this::has) && peer.head.isEmpty()) {
                raiseTarget(peer);
            } else if (peer.head != null && env.since(peer.headAt) / 2 > peer.lastLapMicros) {
                // It has had what the peer had at first, and is only losing ground. That lap could take any time (P8).
                peer.head.clear();
            }
            peer.claims
                    .entrySet()
                    .removeIf(entry ->
                            !renew(entry.getValue(), certified.get(entry.getKey())) || catalog.isLost(entry.getKey()));
        }
        if (shortage.mayStayAway() && isOutrun()) {
            shortage.stayAway();
        }
    }

    /** Their live proposals take the most memory while they wait. The governance log comes before all, since it creates the others. */
    private void putLongestGapsFirst(Peer peer) {
        peer.claimsSortedAt = env.now();
        record Gap(int partition, Peer.Claim claim, long batches) {}
        var gaps = new ArrayList<Gap>(peer.claims.size());
        peer.claims.forEach((id, claim) -> gaps.add(new Gap(
                id, claim, id == Catalog.GOVERNANCE_PARTITION ? Long.MAX_VALUE : claim.latest - certified.get(id))));
        gaps.sort(Comparator.comparingLong(Gap::batches).reversed());
        gaps.forEach(gap -> peer.claims.putLast(gap.partition, gap.claim));
    }

    /** Liars can bring this about, so it only keeps a node away that has lately found itself short. */
    private boolean isOutrun() {
        return peers.others().stream()
                        .filter(peer -> peers.isAlive(peer.member))
                        .filter(peer -> peer.claims.values().stream()
                                .anyMatch(claim -> env.since(claim.since) > LAST_LAP_MICROS))
                        .count()
                > env.seat().maxFaulty();
    }

    /**
     * After a long catch-up the peer has moved on. Calling this node current would draw clients to stale data. But each lap must be
     * clearly shorter than the last, because liars that lead can hide new batches as fast as this node fetches the old (P8).
     */
    private void raiseTarget(Peer peer) {
        long lapMicros = env.since(peer.headAt);
        if (!peers.isCaughtUp() && lapMicros > LAST_LAP_MICROS && lapMicros < peer.lastLapMicros / 4 * 3) {
            peer.lastLapMicros = lapMicros;
            var head = new ArrayList<Height>();
            peer.claims.forEach((partition, claim) -> head.add(new Height(partition, claim.latest)));
            head.removeIf(this::has);
            peer.head = head;
            peer.headAt = env.now();
        }
    }

    /** Starts timing the peer's latest height once the earlier one is reached. Returns false if nothing is left. */
    private boolean renew(Peer.Claim claim, long certifiedHeight) {
        if (claim.height <= certifiedHeight) {
            claim.lastLapMicros = claim.height == 0 ? 0 : env.since(claim.since);
            claim.height = claim.latest;
            claim.since = env.now();
        }
        return claim.height > certifiedHeight;
    }

    /** A peer that is yet to be rebuilt may still host a topic that a recovery of group 0 has lost. */
    private boolean has(Height height) {
        return certified.get(height.partition()) >= height.height() || catalog.isLost(height.partition());
    }
}
