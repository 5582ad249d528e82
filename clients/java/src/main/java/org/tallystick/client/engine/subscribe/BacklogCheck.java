package org.tallystick.client.engine.subscribe;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.engine.route.AnswersByKey;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.verify.MemberSet;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Asks the members whether some of a subscriber's partitions have batches that it has yet to get. Their heights are unproven, so it counts
 * them. They cover what each has attested, since a batch can be acknowledged before a quorum has its certificate.
 */
final class BacklogCheck {
    private final Fetcher fetcher;
    private final List<Assignment> assignments;
    private final AnswersByKey<Boolean> level;
    private final AnswersByKey<Boolean> ahead;
    private boolean isMemberInUseLevel;

    private BacklogCheck(Fetcher fetcher, List<Assignment> assignments) {
        this.fetcher = fetcher;
        this.assignments = assignments;
        level = new AnswersByKey<>(fetcher.route);
        ahead = new AnswersByKey<>(fetcher.route);
    }

    /** False only if a quorum has nothing more or, for want of one (P5), the member in use has not and at most f contradict it. */
    static CompletableFuture<Boolean> mayBeBehind(Collection<Fetcher> fetchers) {
        var any = CompletableFuture.completedFuture(false);
        for (Fetcher fetcher : fetchers) {
            List<Assignment> all = List.copyOf(fetcher.assignments().values());
            for (int from = 0; from < all.size(); from += ToNode.MAX_ITEMS) {
                var check = new BacklogCheck(fetcher, all.subList(from, Math.min(all.size(), from + ToNode.MAX_ITEMS)));
                any = any.thenCombine(check.ask(), Boolean::logicalOr);
            }
        }
        return any;
    }

    private CompletableFuture<Boolean> ask() {
        var isBehind = new CompletableFuture<Boolean>();
        MemberSet members = fetcher.route.members;
        List<Integer> partitions =
                assignments.stream().map(one -> one.cursor.partition).toList();
        QuorumQuery.runUntil(
                fetcher.route,
                id -> new ToNode.OwedHeadQuery(id, partitions),
                this::take,
                answers -> level.size() >= members.quorum(),
                answers -> isBehind.complete(level.size() < members.quorum()
                        && (!isMemberInUseLevel || ahead.size() > members.maxFaulty())));
        return isBehind;
    }

    private boolean take(int member, ToClient answer) {
        if (answer instanceof ToClient.Heads heads) {
            count(member, heads.heights(), true);
        } else if (answer instanceof ToClient.UnsureHeads heads) {
            count(member, heads.heights(), false);
        } else {
            return false;
        }
        return true;
    }

    private void count(int member, List<PartitionHeight> heights, boolean countsForAQuorum) {
        if (heights.stream().anyMatch(this::isUnreached)) {
            ahead.add(member, true);
        } else if (heights.size() == assignments.size()) {
            if (countsForAQuorum) {
                level.add(member, true);
            }
            isMemberInUseLevel |= fetcher.readsFrom(fetcher.route.linkTo(member));
        }
    }

    private boolean isUnreached(PartitionHeight head) {
        Assignment assignment = fetcher.assignmentOf(head.partition());
        return assignment != null && assignment.cursor.height() < head.height();
    }
}
