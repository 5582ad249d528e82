package org.tallystick.serving;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Problem;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Answers one connection's questions. An answer from the log covers all that was announced when it was asked for. */
final class Queries {
    private final Session session;
    private final Shard shard;
    private boolean isAwaitingStatus;

    Queries(Session session) {
        this.session = session;
        this.shard = session.shard;
    }

    void answer(ToNode.SequenceQuery query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                new ToClient.Latest(query.id(), partition, null),
                (log, _) -> new ToClient.Latest(
                        query.id(),
                        partition,
                        log.latestSlice(partition, query.publisher())
                                .map(ToClient.Logged::proof)
                                .orElse(null)));
    }

    void answer(ToNode.Locate query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                new ToClient.Located(query.id(), partition, 0),
                (log, _) -> new ToClient.Located(query.id(), partition, log.heightOfOffset(partition, query.offset())));
    }

    void answer(ToNode.HeadProofQuery query) {
        int partition = query.partition();
        answerFromLog(
                query.id(),
                partition,
                new ToClient.HeadProof(query.id(), partition, null),
                (log, height) -> new ToClient.HeadProof(query.id(), partition, log.headerAtOrAbove(partition, height)));
    }

    void answer(ToNode.HeadQuery query) {
        if (!shard.mayAnswer()) {
            int first = query.partitions().isEmpty() ? 0 : query.partitions().getFirst();
            session.send(new ToClient.Failed(query.id(), first, Problem.UNAVAILABLE));
            return;
        }
        session.send(new ToClient.Heads(
                query.id(),
                query.partitions().stream()
                        .map(partition -> new PartitionHeight(partition, shard.heights.of(partition)))
                        .toList()));
    }

    void answer(ToNode.StatusQuery query) {
        if (isAwaitingStatus) {
            session.send(new ToClient.Failed(query.id(), 0, Problem.BUSY));
            return;
        }
        isAwaitingStatus = true;
        shard.host.withReplica(replica -> {
            NodeStatus status = describe(replica.status(), query.withViews() ? Map.copyOf(replica.views()) : Map.of());
            shard.thread.execute(() -> {
                isAwaitingStatus = false;
                session.send(new ToClient.Status(query.id(), status));
                shard.settle();
            });
        });
    }

    private NodeStatus describe(ReplicaStatus replica, Map<Integer, Long> views) {
        var counters = new TreeMap<>(shard.host.counters());
        shard.counters.addTo(counters);
        return new NodeStatus(
                replica.standing(),
                replica.partitions(),
                replica.abstaining(),
                replica.changingView(),
                replica.leaderChanges(),
                replica.certifiedBatches(),
                replica.governanceHeight(),
                replica.alive(),
                replica.ledBy(),
                counters,
                views);
    }

    private void answerFromLog(long id, int partition, ToClient ifEmpty, BiFunction<LogReader, Long, ToClient> read) {
        Consumer<Problem> fail = problem -> session.send(new ToClient.Failed(id, partition, problem));
        Problem problem = session.problemWith(partition);
        long height = shard.heights.of(partition);
        if (problem != null) {
            fail.accept(problem);
        } else if (height == 0) {
            session.send(ifEmpty);
        } else {
            session.reads.add(partition, height, log -> read.apply(log, height), session::send, fail);
        }
    }
}
