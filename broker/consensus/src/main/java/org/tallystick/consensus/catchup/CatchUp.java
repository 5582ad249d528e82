package org.tallystick.consensus.catchup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.Lag;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.health.PerPartition;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.wire.Standing;

/** Fetches the certified batches that peers say they have. A false claim wastes only the liar's own turn. */
public final class CatchUp {
    /** If a quorum has prepared the next batch, its certificate is probably on its way too. */
    private static final long GRACE_IN_ROUND_MICROS = 4 * Timings.HEARTBEAT_MICROS;

    private static final long RESERVATION_MICROS = Timings.SILENCE_MICROS;
    static final long LEFT_TO_OTHERS_MICROS = 2 * Lag.GRACE_MICROS;
    private static final long REPLY_TIMEOUT_MICROS = 2 * Timings.SILENCE_MICROS;
    private static final long MAX_GIVEN_UP = Timings.LONGEST_DELAY_MICROS / REPLY_TIMEOUT_MICROS;

    /** The one query that may be open with a peer, and when the next may go. */
    private static final class Source {
        long queryId;
        List<Partition> asked = List.of();
        long askedAt;
        /** No more than its replies have room for, so that the other partitions are left to other peers. */
        int mostPartitions = HistoryQuery.MAX_PARTITIONS;

        long busyUntil = Clock.NEVER;
        /** When its heartbeat last led to a look at its claims. A liar can have 100,000, and send heartbeats without a pause. */
        long promptedAt = Clock.NEVER;

        /** Those that were given up for lost, oldest first. On a narrow line their replies come after all. */
        final ArrayDeque<Query> givenUp = new ArrayDeque<>(0);
        /** How long its last reply took, and when that came. */
        long tookMicros;

        long repliedAt = Clock.NEVER;
    }

    private record Query(long id, long askedAt) {}

    /** Who is fetching one partition, and who has tried. */
    private static final class Turns {
        long reservedUntil = Clock.NEVER;
        /** Bit m is set if member m has had its turn to supply the partition's missing batches. */
        int fetchedFrom;
    }

    private final PerPartition<Turns> turns = new PerPartition<>(Turns::new);
    private final Environment env;
    private final Core core;
    private final Peers peers;
    private final DiskState disk;
    private final List<Source> sources;
    private final CatchUpThrottle throttle;
    private final StripeFetcher stripes;
    private final ResumePoints resumePoints;
    private long lastQueryId;
    private int firstToAsk;
    private long bytesFetched;

    public CatchUp(Environment env, Core core, Peers peers, DiskState disk) {
        this.env = env;
        this.core = core;
        this.peers = peers;
        this.disk = disk;
        throttle = new CatchUpThrottle(env, peers);
        resumePoints = new ResumePoints(env, core, peers);
        stripes = new StripeFetcher(env, throttle, () -> ++lastQueryId);
        sources = IntStream.range(0, env.seat().size())
                .mapToObj(_ -> new Source())
                .toList();
    }

    public void onProposal(Proposal proposal) {
        for (int i = 0; throttle.isBehind() && i < proposal.entries().size(); i++) {
            throttle.onProposal(proposal.entries().get(i).batch().sizeBytes());
        }
    }

    public void onHeartbeat(int member, Heartbeat heartbeat) {
        if (heartbeat.survey() == null && !heartbeat.heights().isEmpty()) {
            throttle.onProgress(member);
        }
        // Some leader's batches may reach this node only by fetching, and its clients wait for those.
        if (peers.fitness.unfit() != 0 && !throttle.isBehind() && !disk.isBehind() && isFree(member)) {
            Source source = sources.get(member);
            if (env.since(source.promptedAt) >= Timings.TICK_MICROS) {
                source.promptedAt = env.now();
                fetchFrom(peers.get(member));
            }
        }
    }

    public void step() {
        throttle.setBehind(peers.standing() == Standing.CATCHING_UP);
        stripes.expire();
        resumePoints.step();
        takeStripes();
        fetch();
    }

    public void onReply(Peer peer, HistoryReply reply) {
        if (stripes.onReply(peer, reply)) {
            takeStripes();
            askForStripes();
            return;
        }
        Source source = sources.get(peer.member);
        boolean isAwaited = reply.id() == source.queryId && !source.asked.isEmpty();
        measure(source, reply.id(), isAwaited);
        boolean helped = false;
        boolean lacksRoom = false;
        long replyBytes = 0;
        var starts = reply.startsByPartition();
        for (CertifiedRange range : reply.ranges()) {
            replyBytes += range.sizeBytes();
            Partition partition = core.partitions().get(range.partition());
            if (partition != null && range.last().height() > partition.certifiedHeight() && !disk.isBehind()) {

                long heightBefore = partition.certifiedHeight();
                LogStart start = starts.get(partition.id);
                boolean hasRoom = disk.space().mayStore(range.batches());
                lacksRoom |= !hasRoom;
                ResumePoint point = resumePoints.pointBefore(partition, range);
                if (hasRoom && point != null) {
                    core.onRangeAfter(partition, range, point);
                }
                if (partition.certifiedHeight() > heightBefore
                        || ((hasRoom || makesRoom(partition, range, start)) && core.onRange(partition, range, start))) {
                    helped = true;
                    if (isAwaited) {
                        stripes.onSupplied(peer, partition, range, env.since(source.askedAt));
                    }
                }
                bytesFetched += partition.certifiedHeight() > heightBefore ? range.sizeBytes() : 0;
                // To the back of the line, so that a long partition does not starve the others.
                Peer.Claim claim = peer.claims.get(partition.id);
                if (claim != null) {
                    peer.claims.putLast(partition.id, claim);
                }
            }
        }
        takeStripes();
        if (isAwaited) {
            source.mostPartitions = replyBytes > HistoryServer.REPLY_BYTES / 2
                    ? Math.min(2 * reply.ranges().size(), HistoryQuery.MAX_PARTITIONS)
                    : HistoryQuery.MAX_PARTITIONS;
            source.asked.stream()
                    .map(turns::of)
                    .forEach(turn -> turn.reservedUntil = Math.min(turn.reservedUntil, env.now()));
            source.asked = List.of();
            throttle.charge(helped ? replyBytes - HistoryServer.REPLY_BYTES : -HistoryServer.REPLY_BYTES);
            // A full disk goes on asking, for governance and checkpoints, but most of what comes is wasted on it.
            source.busyUntil = env.now() + (lacksRoom ? REPLY_TIMEOUT_MICROS : helped ? 0 : Lag.GRACE_MICROS);
            if (helped) {
                fetch();
            }
        }
    }

    /**
     * Even a full disk takes a range that frees twice its size, by a checkpoint in it or by a jump to the peer's trim point. It could
     * never trim otherwise, since the checkpoints follow records that it refuses.
     */
    private static boolean makesRoom(Partition partition, CertifiedRange range, @Nullable LogStart start) {
        long freed = start != null
                        && start.snapshot().height() > partition.certifiedHeight()
                        && start.isFollowedBy(range.first())
                ? partition.chain.bytesFreedBy(start.snapshot())
                : 0;
        for (Batch batch : range.batches()) {
            Checkpoint checkpoint = batch.checkpoint();
            freed = checkpoint == null ? freed : Math.max(freed, partition.chain.bytesFreedBy(checkpoint.start()));
        }
        return freed >= 2L * range.sizeBytes();
    }

    /** A reply that comes late shows that the later ones are queued and not lost. Asking again would only put copies in their way (P7). */
    private void measure(Source source, long id, boolean isAwaited) {
        long askedAt = isAwaited ? source.askedAt : Clock.NEVER;
        while (!source.givenUp.isEmpty() && source.givenUp.getFirst().id() <= id) {
            Query query = source.givenUp.removeFirst();
            askedAt = query.id() == id ? query.askedAt() : askedAt;
        }
        if (askedAt != Clock.NEVER) {
            source.tookMicros = env.since(askedAt);
            source.repliedAt = env.now();
            if (!source.asked.isEmpty()) {
                source.busyUntil = Math.max(source.busyUntil, source.askedAt + patienceMicros(source));
            }
        }
    }

    /** How long a reply may take, by what the last one took. */
    private long patienceMicros(Source source) {
        boolean isRecent = env.since(source.repliedAt) < Timings.LONGEST_DELAY_MICROS;
        return isRecent ? Math.min(2 * source.tookMicros, Timings.LONGEST_DELAY_MICROS) : 0;
    }

    /** It goes by what more than f peers need, so that a liar cannot keep partitions to itself by answering slowly. */
    private long reservationMicros() {
        long[] patience =
                sources.stream().mapToLong(this::patienceMicros).sorted().toArray();
        return Math.max(
                RESERVATION_MICROS, patience[patience.length - 1 - env.seat().maxFaulty()]);
    }

    private void takeStripes() {
        if (disk.isBehind()) {
            return;
        }
        stripes.drain((partition, range) -> {
            if (disk.space().mayStore(range.batches()) && core.onRange(partition, range, null)) {
                bytesFetched += range.sizeBytes();
            }
        });
    }

    private void askForStripes() {
        for (Peer peer : peers.others()) {
            if (peers.isAlive(peer.member) && !disk.isBehind() && disk.space() != DiskSpace.EXHAUSTED) {
                stripes.ask(peer);
            }
        }
    }

    /** True while this replica is catching up with peers that are moving on without it. */
    public boolean isChasing() {
        return throttle.isBehind() && throttle.isLive();
    }

    public ResumePoints resumePoints() {
        return resumePoints;
    }

    public long bytesFetched() {
        return bytesFetched;
    }

    /** Peers take turns at first pick, so that a slow one cannot keep the same partitions to itself. */
    private void fetch() {
        List<Peer> others = peers.others();
        firstToAsk = (firstToAsk + 1) % others.size();
        for (int i = 0; i < others.size() && !disk.isBehind() && throttle.allowsQuery(); i++) {
            Peer peer = others.get((firstToAsk + i) % others.size());
            if (peers.isAlive(peer.member) && isFree(peer.member)) {
                fetchFrom(peer);
            }
        }
        askForStripes();
    }

    private boolean isFree(int member) {
        return env.now() >= sources.get(member).busyUntil;
    }

    private void fetchFrom(Peer peer) {
        if (!core.takesHistory()) {
            return;
        }
        var asked = new ArrayList<Partition>();
        long reservationMicros = reservationMicros();
        Peer.Claim governance = peer.claims.get(Catalog.GOVERNANCE_PARTITION);
        if (governance != null && disk.space() == DiskSpace.EXHAUSTED) {
            peer.claims.putFirst(Catalog.GOVERNANCE_PARTITION, governance);
        }
        for (Map.Entry<Integer, Peer.Claim> entry : peer.claims.entrySet()) {
            Partition partition = core.partitions().get(entry.getKey());
            if (partition != null
                    && isDue(partition, entry.getValue(), throttle.extraWaitMicros(peer.member))
                    && !isInInbox(partition, entry.getValue())
                    && !resumePoints.isAwaited(partition)
                    && tryReserve(partition, peer, reservationMicros)) {
                asked.add(partition);
                if (asked.size() == sources.get(peer.member).mostPartitions) {
                    break;
                }
            }
        }
        if (!asked.isEmpty()) {
            Source source = sources.get(peer.member);
            if (!source.asked.isEmpty()) {
                if (source.givenUp.size() == MAX_GIVEN_UP) {
                    source.givenUp.removeFirst();
                }
                source.givenUp.add(new Query(source.queryId, source.askedAt));
            }
            source.queryId = ++lastQueryId;
            throttle.charge(HistoryServer.REPLY_BYTES);
            source.asked = asked;
            source.askedAt = env.now();
            source.busyUntil = env.now() + Math.max(REPLY_TIMEOUT_MICROS, patienceMicros(source));
            List<Height> after = asked.stream()
                    .map(partition -> new Height(
                            partition.id,
                            resumePoints.askAfter(
                                    partition,
                                    Objects.requireNonNull(peer.claims.get(partition.id))
                                            .latest())))
                    .toList();
            env.effects().send(peer.member, new HistoryQuery(Purpose.CATCH_UP, source.queryId, after));
        }
    }

    private boolean isDue(Partition partition, Peer.Claim claim, long extraMicros) {
        return claim.height() > partition.certifiedHeight()
                && env.since(claim.since()) >= graceMicros(partition) + extraMicros;
    }

    /**
     * How long a missing certificate may still be on its way. None is expected from a leader that this node does not hear, or does not
     * trust. And a batch that no quorum has prepared may be a rival of the one that was certified.
     */
    private long graceMicros(Partition partition) {
        if ((peers.fitness.unfit() >> partition.leader() & 1) != 0) {
            return 0;
        }
        Slot next = partition.slots().isEmpty() ? null : partition.slots().getFirst();
        boolean isInRound = next != null && next.isLocked() && next.leaf.height() <= partition.certifiedHeight() + 1;
        return isInRound ? GRACE_IN_ROUND_MICROS : Lag.GRACE_MICROS;
    }

    /**
     * Heartbeats overtake the proposals that wait for a busy replica. Fetching those batches would make it pay twice when it can
     * least afford to. A gap shows that they are not on their way, and the wait has an end because a liar can flood its own lane.
     */
    private boolean isInInbox(Partition partition, Peer.Claim claim) {
        return 2 * peers.get(partition.leader()).proposalWaitMicros(env.now()) >= Lag.GRACE_MICROS
                && env.since(claim.since()) < REPLY_TIMEOUT_MICROS
                && (partition.slots().isEmpty()
                        || partition.slots().getFirst().leaf.height() <= partition.certifiedHeight() + 1);
    }

    /**
     * A partition is fetched from one peer at a time, and from more than f in turn, so one of them is honest. A peer gets a second
     * turn sooner only if no other has wanted it. Liars could otherwise pass the partition back and forth, and never answer.
     */
    private boolean tryReserve(Partition partition, Peer peer, long micros) {
        Turns turn = turns.of(partition);
        boolean hasHadTurn = (turn.fetchedFrom >> peer.member & 1) != 0;
        // A new leader that sat out a liar's turn would be accused of the delay.
        boolean isUrgent = !hasHadTurn && partition.isLeader() && partition.awaitsBase() && peers.isCaughtUp();
        if (!isUrgent && env.since(turn.reservedUntil) < (hasHadTurn ? LEFT_TO_OTHERS_MICROS : 0)) {
            return false;
        }
        int tried = turn.fetchedFrom | 1 << peer.member;
        turn.fetchedFrom = Integer.bitCount(tried) > env.seat().maxFaulty() ? 0 : tried;
        turn.reservedUntil = env.now() + micros;
        return true;
    }
}
