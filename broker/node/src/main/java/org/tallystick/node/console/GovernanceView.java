package org.tallystick.node.console;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.History;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Difference;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;

/**
 * The console's own replay of the governance log, read from the store when somebody asks. It shares nothing with the
 * replica's thread. Thread-safe.
 */
final class GovernanceView {
    /** The console has no credential. It may read what an app of this name, of the node's own member, may read. */
    static final String APP = "console";

    private static final int MAX_PROPOSALS_SHOWN = 200;

    record TopicRow(
            String name,
            String owner,
            List<Placement> placements,
            int partitions,
            List<Integer> groups,
            long retentionMillis,
            long retentionBytes,
            long leastMillis,
            String publishers,
            String readers,
            boolean mayRead) {}

    record ProposalRow(
            int number,
            Decision.State state,
            String proposer,
            String reason,
            long proposedAtMillis,
            long expiresAtMillis,
            List<String> approvals,
            List<String> rejections,
            List<Difference> differences,
            @Nullable String objection) {}

    /** @param proposals the pending ones first, and then the newest */
    record Summary(long height, List<TopicRow> topics, List<ProposalRow> proposals, int proposalCount) {}

    private final Seat seat;
    private final History history;
    private final Catalog catalog;

    GovernanceView(Seat seat, History history) {
        this.seat = seat;
        this.history = history;
        catalog = new Catalog(seat.roster());
    }

    synchronized Summary summary() {
        catchUp();
        long nowMillis = catalog.dateBy(System.currentTimeMillis());
        List<Decision> decisions = catalog.decisions().all();
        return new Summary(
                catalog.head().height(),
                catalog.topics().stream().map(this::rowOf).toList(),
                shown(decisions, decision -> decision.stateAt(nowMillis).isPending(), Decision::proposer)
                        .map(decision -> rowOf(decision, nowMillis))
                        .toList(),
                decisions.size());
    }

    /** Each member has its own room for pending proposals, so that a liar's cannot hide another's. */
    static <T> Stream<T> shown(List<T> oldestFirst, Predicate<T> isPending, Function<T, String> proposer) {
        var pending = new ArrayList<T>();
        var counts = new HashMap<String, Integer>();
        for (T proposal : oldestFirst.reversed()) {
            if (isPending.test(proposal)
                    && counts.merge(proposer.apply(proposal), 1, Integer::sum) <= MAX_PROPOSALS_SHOWN) {
                pending.add(proposal);
            }
        }
        return Stream.concat(
                pending.stream(),
                oldestFirst.reversed().stream().filter(isPending.negate()).limit(MAX_PROPOSALS_SHOWN));
    }

    /** By the latest rules that the store holds. */
    synchronized boolean exists(int partition) {
        catchUp();
        return partition == Catalog.GOVERNANCE_PARTITION
                || catalog.topicOf(partition)
                        .filter(topic -> !topic.isDeleted())
                        .isPresent();
    }

    synchronized boolean mayRead(int partition) {
        catchUp();
        return partition == Catalog.GOVERNANCE_PARTITION
                || catalog.topicOf(partition).filter(this::mayRead).isPresent();
    }

    /** Those of that partition's topic in this group. */
    synchronized List<Integer> hostedBeside(int partition) {
        return catalog.topicOf(partition).stream()
                .flatMap(topic -> topic.placements().stream())
                .flatMap(placement -> placement.partitionsIn(seat.groupId()).boxed())
                .toList();
    }

    private boolean mayRead(Topic topic) {
        String member = catalog.roster().memberName(seat.member());
        return !topic.isDeleted() && topic.access().readers().includes(member, APP);
    }

    private void catchUp() {
        long height = history.height(Catalog.GOVERNANCE_PARTITION);
        while (catalog.head().height() < height) {
            history.read(Catalog.GOVERNANCE_PARTITION, catalog.head().height(), Limits.MIB)
                    .orElseThrow()
                    .batches()
                    .forEach(catalog::apply);
        }
    }

    private TopicRow rowOf(Topic topic) {
        return new TopicRow(
                topic.name(),
                topic.owner(),
                topic.placements(),
                topic.partitionCount(),
                topic.groups(),
                topic.retention().millis(),
                topic.retention().bytes(),
                topic.retention().leastMillis(),
                topic.access().publishers().toString(),
                topic.access().readers().toString(),
                mayRead(topic));
    }

    private ProposalRow rowOf(Decision decision, long nowMillis) {
        return new ProposalRow(
                decision.number(),
                decision.stateAt(nowMillis),
                decision.proposer(),
                decision.motion().reason(),
                decision.opening().timeMillis(),
                decision.motion().expiresAtMillis(),
                decision.side(true, catalog.roster()),
                decision.side(false, catalog.roster()),
                decision.differences(),
                decision.objection());
    }
}
