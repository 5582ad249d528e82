package org.tallystick.consensus.catchup;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;

/**
 * Mends a replica that has jumped to a trim point whose checkpoint a recovery has lost. It lacks the marks before that point, and so
 * expects other checkpoints than its peers (P8). It reads a peer's longer log through once, keeps none of it, and works out the
 * summary that the peer has. The hash chain vouches for the result, so no peer is trusted.
 */
public final class SummaryFetcher {
    private static final int LOOKED_AT_PER_STEP = 512;
    private static final int ASKED_PER_STEP = 2;

    /** No peer may have more of the log, so a partition that gets nowhere is asked for ever more rarely, down to once a minute. */
    private static final long MOST_STEPS_BETWEEN_QUERIES = 600;

    /** Catch-up numbers its queries from 1 up, and repairs count down. */
    private static final long QUERY_ID = 0;

    /** One partition's reading. */
    private static final class Replay {
        /** Both are null until some peer has shown a log that begins lower. */
        @Nullable
        LogSummary summary;

        @Nullable
        ChainHead head;

        long dueAtStep;
        int queries;
        int queriesInVain;

        long height() {
            return head == null ? 0 : head.height();
        }
    }

    private final Map<Partition, Replay> replays = new LinkedHashMap<>();
    private final Environment env;
    private final Core core;
    private final Peers peers;
    private long steps;
    private int cursor;

    public SummaryFetcher(Environment env, Core core, Peers peers) {
        this.env = env;
        this.core = core;
        this.peers = peers;
    }

    /** Once for each heartbeat. A node that is catching up lacks marks too, but only until it has reached the checkpoint. */
    public void step() {
        if (core.recovery().enacted().number() == 0 || !peers.isCaughtUp()) {
            return;
        }
        steps++;
        List<Partition> all = core.partitions().all();
        for (int i = 0; i < Math.min(LOOKED_AT_PER_STEP, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            if (all.get(cursor).chain.lacksMarks()) {
                replays.computeIfAbsent(all.get(cursor), _ -> new Replay());
            }
        }
        replays.keySet().removeIf(partition -> !partition.chain.lacksMarks());
        List<Peer> others = peers.others().stream()
                .filter(peer -> peers.isAlive(peer.member))
                .toList();
        replays.entrySet().stream()
                .filter(entry -> entry.getValue().dueAtStep <= steps && !others.isEmpty())
                .sorted(Comparator.comparingLong(entry -> entry.getValue().dueAtStep))
                .limit(ASKED_PER_STEP)
                .forEach(entry -> {
                    Replay replay = entry.getValue();
                    long rounds = replay.queriesInVain++ / others.size();
                    replay.dueAtStep = steps + Math.min(MOST_STEPS_BETWEEN_QUERIES, 1 + rounds * rounds * rounds);
                    Peer peer = others.get((entry.getKey().id + replay.queries++) % others.size());
                    ask(peer.member, new Height(entry.getKey().id, replay.height()));
                });
    }

    private void ask(int member, Height after) {
        env.effects().send(member, new HistoryQuery(Purpose.CATCH_UP, QUERY_ID, List.of(after)));
    }

    public void onReply(int member, HistoryReply reply) {
        if (replays.isEmpty()) {
            return;
        }
        Map<Integer, LogStart> starts = reply.startsByPartition();
        for (CertifiedRange range : reply.ranges()) {
            Partition partition = core.partitions().get(range.partition());
            Replay replay = replays.get(partition);
            if (partition != null
                    && replay != null
                    && !core.recovery().enacted().givesUp(range.certificate())
                    && advance(partition, replay, range, starts.get(partition.id))) {
                replay.queriesInVain = 0;
                replay.dueAtStep = Math.min(replay.dueAtStep, steps + 1);
                if (replay.summary != null && replay.height() == partition.certifiedHeight()) {
                    core.onFullerSummary(partition, replay.summary);
                    replays.remove(partition);
                } else {
                    ask(member, new Height(partition.id, replay.height()));
                }
            }
        }
    }

    /** A reading only moves up, and each that ends lowers the start of the next. So liars cannot keep it from an honest peer's log. */
    private boolean advance(Partition partition, Replay replay, CertifiedRange range, @Nullable LogStart start) {
        if (replay.head == null && range.first().height() == 1) {
            replay.head = ChainHead.genesis(env.seat().roster().exchange(), partition.id);
            replay.summary = LogSummary.empty(replay.head);
        } else if (start != null
                && start.isFollowedBy(range.first())
                && start.snapshot().height() > replay.height()
                && start.snapshot().height() < partition.chain.marksKnownFrom()) {
            replay.head = start.snapshot().head();
            replay.summary = LogSummary.at(start);
        }
        long before = replay.height();
        for (Batch batch : range.batches()) {
            if (replay.head != null
                    && replay.summary != null
                    && replay.head.isFollowedBy(batch.header())
                    && batch.height() <= partition.certifiedHeight()) {
                replay.summary.add(batch);
                replay.head = batch.head();
            }
        }
        return replay.height() > before;
    }
}
