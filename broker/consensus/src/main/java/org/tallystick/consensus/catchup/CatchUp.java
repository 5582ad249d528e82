package org.tallystick.consensus.catchup;

import static org.tallystick.consensus.catchup.ClaimGrace.LEFT_TO_OTHERS_MICROS;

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
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.wire.Standing;

/**
 * Fetches the certified batches that peers say they have. A false claim wastes only the liar's own turn. It asks as fast as they answer,
 * since each of them holds its answers to a fixed share of its own time.
 */
public final class CatchUp {
    private static final long RESERVATION_MICROS = Timings.SILENCE_MICROS;

    /** Fewer batches are fetched with the gap. A peer has its head's certificate at hand, and must read and hash a bundle for any other. */
    private static final int LEAST_WORTH_KEEPING = 16;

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
    private final List<HistorySource> sources;
    private final ClaimGrace grace;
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
        grace = new ClaimGrace(env, peers);
        resumePoints = new ResumePoints(env, core, peers);
        stripes = new StripeFetcher(env, () -> ++lastQueryId);
        sources = IntStream.range(0, env.seat().size())
                .mapToObj(_ -> new HistorySource(env.clock()))
                .toList();
    }

    public void onHeartbeat(int member) {
        // Some leader's batches may reach this node only by fetching, and its clients wait for those.
        HistorySource source = sources.get(member);
        if (peers.fitness.unfit() != 0
                && peers.standing() != Standing.CATCHING_UP
                && !disk.isBehind()
                && grace.unreadMicros() == 0
                && source.isFree()
                && source.tryPrompt()) {
            fetchFrom(peers.get(member));
        }
    }

    public void step() {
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
        HistorySource source = sources.get(peer.member);
        HistorySource.Query awaited = source.onReply(reply.id());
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
                    if (awaited != null) {
                        stripes.onSupplied(peer, partition, range, env.since(awaited.askedAt()));
                    }
                }
                bytesFetched += partition.certifiedHeight() > heightBefore ? range.sizeBytes() : 0;
                // Where clients wait, a long partition must not starve the others. A node that is behind finishes
                // each in turn instead, since from then on the live proposals keep that one level.
                Peer.Claim claim = peer.claims.get(partition.id);
                if (claim != null && peers.isCaughtUp()) {
                    peer.claims.putLast(partition.id, claim);
                }
            }
        }
        takeStripes();
        if (awaited != null) {
            source.onAnswered(peer, helped ? replyBytes : 0, reply.ranges().size());
            for (Partition partition : awaited.partitions()) {
                // What it has kept behind a gap is taken at the end of this turn, and must not be asked for meanwhile.
                boolean isJoined = keptAfter(partition) <= partition.certifiedHeight();
                Turns turn = turns.of(partition);
                turn.reservedUntil = Math.min(turn.reservedUntil, env.now() + (isJoined ? 1 : 0));
            }
            // A full disk goes on asking, for governance and checkpoints, but most of what comes is wasted on it.
            long strainMicros = peers.lacksQuorum() ? 0 : peers.excessStrainMicros(peer);
            long restMicros = helped ? HistorySource.sparedMicros(strainMicros, replyBytes) : Lag.GRACE_MICROS;
            source.rest(lacksRoom ? HistorySource.REPLY_TIMEOUT_MICROS : restMicros);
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

    /** It goes by what more than f peers need, so that a liar cannot keep partitions to itself by answering slowly. */
    private long reservationMicros() {
        long[] patience = sources.stream()
                .mapToLong(HistorySource::patienceMicros)
                .sorted()
                .toArray();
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
        for (int i = 0; i < others.size() && !disk.isBehind(); i++) {
            Peer peer = others.get((firstToAsk + i) % others.size());
            boolean mayHaveMore = peers.isAlive(peer.member);
            while (mayHaveMore && sources.get(peer.member).isFree()) {
                mayHaveMore = fetchFrom(peer);
            }
        }
        askForStripes();
    }

    /** Returns true if it has asked for as many partitions as a reply has room for. */
    private boolean fetchFrom(Peer peer) {
        if (!core.takesHistory()) {
            return false;
        }
        HistorySource source = sources.get(peer.member);
        long extraMicros = grace.extraMicros(peer);
        var asked = new ArrayList<Partition>();
        long reservationMicros = reservationMicros();
        Peer.Claim governance = peer.claims.get(Catalog.GOVERNANCE_PARTITION);
        if (governance != null && disk.space() == DiskSpace.EXHAUSTED) {
            peer.claims.putFirst(Catalog.GOVERNANCE_PARTITION, governance);
        }
        for (Map.Entry<Integer, Peer.Claim> entry : peer.claims.entrySet()) {
            boolean isYoung = env.since(entry.getValue().since()) < extraMicros;
            Partition partition = isYoung ? null : core.partitions().get(entry.getKey());
            if (partition != null
                    && grace.isOver(partition, entry.getValue(), extraMicros)
                    && !resumePoints.isAwaited(partition)
                    && tryReserve(partition, peer, reservationMicros)) {
                asked.add(partition);
                if (asked.size() == source.mostPartitions()) {
                    break;
                }
            }
        }
        if (!asked.isEmpty()) {
            source.onAsked(++lastQueryId, asked);
            List<Height> after = asked.stream()
                    .map(partition -> new Height(
                            partition.id,
                            resumePoints.askAfter(
                                    partition,
                                    Objects.requireNonNull(peer.claims.get(partition.id))
                                            .latest())))
                    .toList();
            boolean asksForGaps = core.partitions().catalog().has(LevelRule.QUERIES_END_WITH_THE_GAP);
            List<Long> until =
                    asksForGaps ? asked.stream().map(CatchUp::endOfGap).toList() : List.of();
            env.effects().send(peer.member, new HistoryQuery(Purpose.CATCH_UP, lastQueryId, after, until));
        }
        return asked.size() == source.mostPartitions();
    }

    private static long endOfGap(Partition partition) {
        long height = keptAfter(partition);
        return height > partition.certifiedHeight() ? height : Long.MAX_VALUE;
    }

    /** The height after which the replica has kept every proposal with its certificate, as far as those go. MAX_VALUE if they are few. */
    private static long keptAfter(Partition partition) {
        long height = Long.MAX_VALUE;
        int kept = 0;
        for (Slot slot : partition.slots().reversed()) {
            if (slot.isClosed() || !slot.hasCertificate()) {
                continue;
            }
            if (kept > 0 && slot.leaf.height() < height) {
                break;
            }
            height = slot.leaf.height() - 1;
            kept++;
        }
        return kept < LEAST_WORTH_KEEPING ? Long.MAX_VALUE : height;
    }

    /**
     * A partition is fetched from one peer at a time, and from more than f in turn, so one of them is honest. A peer gets a second
     * turn sooner only if no other has wanted it. Liars could otherwise pass the partition back and forth, and never answer.
     * One that owes an answer lets the others go first too, though not for as long.
     */
    private boolean tryReserve(Partition partition, Peer peer, long micros) {
        Turns turn = turns.of(partition);
        boolean hasHadTurn = (turn.fetchedFrom >> peer.member & 1) != 0;
        // A new leader that sat out a liar's turn would be accused of the delay.
        boolean isUrgent = !hasHadTurn && partition.isLeader() && partition.awaitsBase() && peers.isCaughtUp();
        long firstTurnMicros = sources.get(peer.member).isInArrears() ? LEFT_TO_OTHERS_MICROS / 2 : 0;
        if (!isUrgent && env.since(turn.reservedUntil) < (hasHadTurn ? LEFT_TO_OTHERS_MICROS : firstTurnMicros)) {
            return false;
        }
        int tried = turn.fetchedFrom | 1 << peer.member;
        turn.fetchedFrom = Integer.bitCount(tried) > env.seat().maxFaulty() ? 0 : tried;
        turn.reservedUntil = env.now() + micros;
        return true;
    }
}
