package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.wire.Standing;

/** Follows how far the peers say that they are ahead of this replica, which decides whether it counts as current. */
public final class Lag {
    /** A peer is often a moment ahead, and the missing certificate is on its way. */
    public static final long GRACE_MICROS = 100_000;

    private static final long LAST_LAP_MICROS = 1_000_000;

    private final Environment env;
    private final HeightTable certified;
    private final Peers peers;
    private final DiskState disk;
    private final SendInterval sendInterval;

    public Lag(Environment env, HeightTable certified, Peers peers, DiskState disk, SendInterval sendInterval) {
        this.env = env;
        this.certified = certified;
        this.peers = peers;
        this.disk = disk;
        this.sendInterval = sendInterval;
    }

    public void onHeights(Peer peer, List<Height> heights) {
        for (Height height : heights) {
            if (!has(height) && peer.claims.size() <= Catalog.MAX_PARTITIONS_PER_GROUP) {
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

    public void step() {
        for (Peer peer : peers.others()) {
            if (peer.head != null && peer.head.removeIf(this::has) && peer.head.isEmpty()) {
                raiseTarget(peer);
            }
            peer.claims.entrySet().removeIf(entry -> !renew(entry.getValue(), certified.get(entry.getKey())));
        }
        if (peers.standing() == Standing.CURRENT && (disk.isBehind() || sendInterval.isAtLongest())) {
            ownUpIfOutrun();
        }
    }

    /**
     * A node whose disk or processor cannot keep up with the others' falls ever further behind, and its clients with it. So it counts as
     * catching up again, which sends them elsewhere. Delay alone is not enough for that, because liars can cause some.
     */
    private void ownUpIfOutrun() {
        // Where the others' clients wait longer than this node lags, sending them more would only deepen the overload.
        long toleratedMicros = LAST_LAP_MICROS + 2 * peers.sharedWaitMicros();
        List<Peer> ahead = peers.others().stream()
                .filter(peer -> peers.isAlive(peer.member) && peer.isCaughtUpWith())
                .filter(peer ->
                        peer.claims.values().stream().anyMatch(claim -> env.since(claim.since) > toleratedMicros))
                .toList();
        if (ahead.size() > env.seat().maxFaulty()) {
            ahead.forEach(this::aimAtLatest);
        }
    }

    /** After a long catch-up the peer has moved on. Calling this node current would draw clients to stale data. */
    private void raiseTarget(Peer peer) {
        if (peers.standing() != Standing.CURRENT && env.since(peer.headAt) > LAST_LAP_MICROS) {
            aimAtLatest(peer);
        }
    }

    private void aimAtLatest(Peer peer) {
        var head = new ArrayList<Height>();
        peer.claims.forEach((partition, claim) -> head.add(new Height(partition, claim.latest)));
        head.removeIf(this::has);
        peer.head = head;
        peer.headAt = env.now();
    }

    /** Starts timing the peer's latest height once the earlier one is reached. Returns false if nothing is left. */
    private boolean renew(Peer.Claim claim, long certifiedHeight) {
        if (claim.height <= certifiedHeight) {
            claim.height = claim.latest;
            claim.since = env.now();
        }
        return claim.height > certifiedHeight;
    }

    private boolean has(Height height) {
        return certified.get(height.partition()) >= height.height();
    }
}
