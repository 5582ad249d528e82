package org.tallystick.serving;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.tallystick.consensus.ReplicaGauges;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.ledger.wire.NodeStatus;

/**
 * Answers a shard's waiting status queries from one look at the replica. So however many connections ask, the replica's thread has one
 * task of theirs, and the answers that count towards a quorum do not wait behind them (P9).
 */
final class StatusAnswers {
    private record Waiting(boolean withViews, Consumer<NodeStatus> answer) {}

    private final Shard shard;
    private ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private boolean isAnswering;

    StatusAnswers(Shard shard) {
        this.shard = shard;
    }

    /** The answer is from after this call. A connection must have only one unanswered. */
    void ask(boolean withViews, Consumer<NodeStatus> answer) {
        waiting.add(new Waiting(withViews, answer));
        lookIfIdle();
    }

    private void lookIfIdle() {
        if (isAnswering || waiting.isEmpty()) {
            return;
        }
        isAnswering = true;
        ArrayDeque<Waiting> askers = waiting;
        waiting = new ArrayDeque<>();
        boolean needsViews = askers.stream().anyMatch(Waiting::withViews);
        shard.host.withReplica(replica -> {
            ReplicaStatus status = replica.status();
            NodeStatus brief = describe(status, replica.gauges(), Map.of());
            NodeStatus full = needsViews ? describe(status, replica.gauges(), Map.copyOf(replica.views())) : brief;
            shard.thread.execute(() -> answerNext(askers, brief, full));
        });
    }

    /** One in each task, since an answer with views is long, and the shard's other work must go on. */
    private void answerNext(ArrayDeque<Waiting> askers, NodeStatus brief, NodeStatus full) {
        Waiting next = askers.remove();
        next.answer.accept(next.withViews ? full : brief);
        shard.settle();
        if (askers.isEmpty()) {
            isAnswering = false;
            lookIfIdle();
        } else {
            shard.thread.execute(() -> answerNext(askers, brief, full));
        }
    }

    private NodeStatus describe(ReplicaStatus replica, ReplicaGauges gauges, Map<Integer, Long> views) {
        var counters = new TreeMap<>(shard.host.counters());
        shard.servingCounters.addTo(counters);
        if (replica.hasSteppedDown()) {
            counters.put(NodeStatus.STEPPED_DOWN, 1L);
        }
        for (int member = 0; member < replica.alive().size(); member++) {
            if (gauges.isTrailing(member)) {
                counters.put(NodeStatus.TRAILING + member, 1L);
            }
        }
        if (shard.host.needsItsMembersSecret()) {
            counters.put(NodeStatus.NEEDS_SECRET, 1L);
        }
        return new NodeStatus(
                replica.standing(),
                replica.partitions(),
                replica.abstaining(),
                replica.changingView(),
                replica.voters(),
                replica.longestWaitMillis(),
                replica.leaderChanges(),
                replica.certifiedBatches(),
                replica.governanceHeight(),
                replica.alive(),
                replica.ledBy(),
                counters,
                views);
    }
}
