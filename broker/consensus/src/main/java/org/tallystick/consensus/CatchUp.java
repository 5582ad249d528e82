package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.wire.Standing;

/** Fetches the certified batches that peers say they have. A false claim wastes only the liar's own turn. */
final class CatchUp {
    /** A peer is often a moment ahead, and the missing certificate is on its way. */
    private static final long GRACE_MICROS = 100_000;
    /** More so if the next batch is here already. */
    private static final long GRACE_IN_ROUND_MICROS = 400_000;

    private static final long LAST_LAP_MICROS = 1_000_000;

    private static final long RESERVATION_MICROS = 1_000_000;
    private static final long LEFT_TO_OTHERS_MICROS = 2 * GRACE_MICROS;
    private static final long REPLY_TIMEOUT_MICROS = 2_000_000;

    /** The one query that may be open with a peer, and when the next may go. */
    private static final class Source {
        long queryId;
        List<Partition> asked = List.of();
        long busyUntil = Context.NEVER;
    }

    private final Context context;
    private final Partitions partitions;
    private final HeightTable certified;
    private final Peers peers;
    private final Certification certification;
    private final List<Source> sources;
    private final CatchUpThrottle pace;
    private long lastQueryId;
    private int firstToAsk;
    private long bytesFetched;

    CatchUp(Context context, Partitions partitions, HeightTable certified, Peers peers, Certification certification) {
        this.context = context;
        this.partitions = partitions;
        this.certified = certified;
        this.peers = peers;
        this.certification = certification;
        pace = new CatchUpThrottle(context);
        sources = IntStream.range(0, context.seat.size())
                .mapToObj(_ -> new Source())
                .toList();
    }

    void onProposal(Proposal proposal) {
        for (int i = 0; pace.isBehind() && i < proposal.entries().size(); i++) {
            pace.onProposal(proposal.entries().get(i).batch().sizeBytes());
        }
    }

    void onHeights(Peer peer, List<Height> heights, boolean isSurvey) {
        if (!isSurvey && !heights.isEmpty()) {
            pace.onProgress(peer.member);
        }
        for (Height height : heights) {
            if (!has(height) && peer.claims.size() <= Catalog.MAX_PARTITIONS_PER_GROUP) {
                Peer.Claim claim = peer.claims.computeIfAbsent(height.partition(), _ -> new Peer.Claim());
                claim.latest = Math.max(claim.latest, height.height());
                renew(claim, certified.get(height.partition()));
            }
        }
    }

    void onReply(Peer peer, HistoryReply reply) {
        boolean helped = false;
        boolean lacksRoom = false;
        long replyBytes = 0;
        var starts = reply.startsByPartition();
        for (CertifiedRange range : reply.ranges()) {
            replyBytes += range.sizeBytes();
            Partition partition = partitions.get(range.partition());
            if (partition != null && range.last().height() > partition.certifiedHeight() && !context.isDiskBehind()) {
                LogStart start = starts.get(partition.id);
                long heightBefore = partition.certifiedHeight();
                if (!context.diskSpace.mayStore(range.batches())) {
                    lacksRoom = true;
                } else if (certification.adopt(partition, range)) {
                    helped = true;
                } else if (start != null
                        && start.snapshot().height() > partition.certifiedHeight()
                        && start.snapshot().head().isFollowedBy(range.first().header())) {
                    certification.skipTo(partition, start, range);
                    helped = true;
                }
                bytesFetched += partition.certifiedHeight() > heightBefore ? range.sizeBytes() : 0;
                // To the back of the line, so that a long partition does not starve the others.
                Peer.Claim claim = peer.claims.get(partition.id);
                if (claim != null) {
                    peer.claims.putLast(partition.id, claim);
                }
            }
        }
        Source source = sources.get(peer.member);
        if (reply.id() == source.queryId && !source.asked.isEmpty()) {
            source.asked.forEach(partition -> partition.partitionTimes.catchUpReservedUntil =
                    Math.min(partition.partitionTimes.catchUpReservedUntil, context.now));
            source.asked = List.of();
            pace.charge(helped ? replyBytes - HistoryServer.REPLY_BYTES : -HistoryServer.REPLY_BYTES);
            // A full disk goes on asking, for governance and checkpoints, but most of what comes is wasted on it.
            source.busyUntil = context.now + (lacksRoom ? REPLY_TIMEOUT_MICROS : helped ? 0 : GRACE_MICROS);
            if (helped) {
                fetch();
            }
        }
    }

    /** True if an honest peer is ahead here, so that a delay may be this replica's own. */
    boolean isBehind(Partition partition) {
        int ahead = 0;
        for (Peer peer : peers.others()) {
            Peer.Claim claim = peer.claims.get(partition.id);
            if (claim != null
                    && peers.isAlive(peer.member)
                    && claim.height > partition.certifiedHeight()
                    && context.since(claim.since) >= GRACE_MICROS) {
                ahead++;
            }
        }
        return ahead > context.seat.maxFaulty();
    }

    /** True while this replica is catching up with peers that are moving on without it. */
    boolean isChasing() {
        return pace.isBehind() && pace.isLive();
    }

    long bytesFetched() {
        return bytesFetched;
    }

    /** Counts only heights that more than f peers claim, so that a liar cannot inflate it. */
    long batchesBehind() {
        var claimsByPartition = new HashMap<Integer, List<Long>>();
        for (Peer peer : peers.others()) {
            peer.claims.forEach((partition, claim) -> claimsByPartition
                    .computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(claim.latest));
        }
        int maxFaulty = context.seat.maxFaulty();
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

    void step() {
        pace.setBehind(peers.standing() == Standing.CATCHING_UP);
        for (Peer peer : peers.others()) {
            if (peer.head != null && peer.head.removeIf(this::has) && peer.head.isEmpty()) {
                raiseTarget(peer);
            }
            peer.claims.entrySet().removeIf(entry -> !renew(entry.getValue(), certified.get(entry.getKey())));
        }
        if (peers.standing() == Standing.CURRENT && (context.isDiskBehind() || context.sendInterval.isAtLongest())) {
            ownUpIfOutrun();
        }
        fetch();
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
                        peer.claims.values().stream().anyMatch(claim -> context.since(claim.since) > toleratedMicros))
                .toList();
        if (ahead.size() > context.seat.maxFaulty()) {
            ahead.forEach(this::aimAtLatest);
        }
    }

    /** After a long catch-up the peer has moved on. Calling this node current would draw clients to stale data. */
    private void raiseTarget(Peer peer) {
        if (peers.standing() != Standing.CURRENT && context.since(peer.headAt) > LAST_LAP_MICROS) {
            aimAtLatest(peer);
        }
    }

    private void aimAtLatest(Peer peer) {
        var head = new ArrayList<Height>();
        peer.claims.forEach((partition, claim) -> head.add(new Height(partition, claim.latest)));
        head.removeIf(this::has);
        peer.head = head;
        peer.headAt = context.now;
    }

    /** Peers take turns at first pick, so that a slow one cannot keep the same partitions to itself. */
    private void fetch() {
        List<Peer> others = peers.others();
        firstToAsk = (firstToAsk + 1) % others.size();
        for (int i = 0; i < others.size() && !context.isDiskBehind() && pace.allowsQuery(); i++) {
            Peer peer = others.get((firstToAsk + i) % others.size());
            if (peers.isAlive(peer.member) && context.now >= sources.get(peer.member).busyUntil) {
                fetchFrom(peer);
            }
        }
    }

    private void fetchFrom(Peer peer) {
        var asked = new ArrayList<Partition>();
        Peer.Claim governance = peer.claims.get(Catalog.GOVERNANCE_PARTITION);
        if (governance != null && context.diskSpace == DiskSpace.EXHAUSTED) {
            peer.claims.putFirst(Catalog.GOVERNANCE_PARTITION, governance);
        }
        for (Map.Entry<Integer, Peer.Claim> entry : peer.claims.entrySet()) {
            Partition partition = partitions.get(entry.getKey());
            if (partition != null && isDue(partition, entry.getValue()) && tryReserve(partition, peer)) {
                asked.add(partition);
                if (asked.size() == HistoryQuery.MAX_PARTITIONS) {
                    break;
                }
            }
        }
        if (!asked.isEmpty()) {
            Source source = sources.get(peer.member);
            source.queryId = ++lastQueryId;
            pace.charge(HistoryServer.REPLY_BYTES);
            source.asked = asked;
            source.busyUntil = context.now + REPLY_TIMEOUT_MICROS;
            List<Height> after = asked.stream()
                    .map(partition -> new Height(partition.id, partition.certifiedHeight()))
                    .toList();
            context.effects.send(peer.member, new HistoryQuery(source.queryId, after));
        }
    }

    private boolean isDue(Partition partition, Peer.Claim claim) {
        boolean hasNextBatch = !partition.slots.isEmpty()
                && partition.slots.getFirst().leaf.height() <= partition.certifiedHeight() + 1;
        return claim.height > partition.certifiedHeight()
                && context.since(claim.since) >= (hasNextBatch ? GRACE_IN_ROUND_MICROS : GRACE_MICROS);
    }

    /**
     * A partition is fetched from one peer at a time, and from more than f in turn, so one of them is honest. A peer gets a second
     * turn sooner only if no other has wanted it. Liars could otherwise pass the partition back and forth, and never answer.
     */
    private boolean tryReserve(Partition partition, Peer peer) {
        PartitionTimes partitionTimes = partition.partitionTimes;
        boolean hasHadTurn = (partitionTimes.fetchedFrom >> peer.member & 1) != 0;
        if (context.since(partitionTimes.catchUpReservedUntil) < (hasHadTurn ? LEFT_TO_OTHERS_MICROS : 0)) {
            return false;
        }
        int turns = partitionTimes.fetchedFrom | 1 << peer.member;
        partitionTimes.fetchedFrom = Integer.bitCount(turns) > context.seat.maxFaulty() ? 0 : turns;
        partitionTimes.catchUpReservedUntil = context.now + RESERVATION_MICROS;
        return true;
    }

    /** Starts timing the peer's latest height once the earlier one is reached. Returns false if nothing is left. */
    private boolean renew(Peer.Claim claim, long certifiedHeight) {
        if (claim.height <= certifiedHeight) {
            claim.height = claim.latest;
            claim.since = context.now;
        }
        return claim.height > certifiedHeight;
    }

    private boolean has(Height height) {
        return certified.get(height.partition()) >= height.height();
    }
}
