package org.tallystick.client.engine;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Asks one group's nodes about themselves. A node takes one such question at a time, so calls that pile up share the next. */
final class StatusQueries {
    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final Route route;
    private final Collection<StatusQueries> ofAllGroups;
    private final List<CompletableFuture<List<MemberStatus>>> awaitingNext = new ArrayList<>();
    private boolean wantsViews;
    private boolean isAsking;
    private boolean awaitsFirstAnswer;
    private long answeredAtMicros = Long.MIN_VALUE / 2;

    /** @param ofAllGroups a view of the client's instances */
    StatusQueries(Scheduler scheduler, TrustedRoster trusted, Route route, Collection<StatusQueries> ofAllGroups) {
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.route = route;
        this.ofAllGroups = ofAllGroups;
    }

    CompletableFuture<List<MemberStatus>> ask(boolean withViews) {
        var result = new CompletableFuture<List<MemberStatus>>();
        awaitingNext.add(result);
        wantsViews |= withViews;
        askNext();
        return result;
    }

    /** It asks for the time, which costs a node nothing. A node's standing comes with its connection. */
    static CompletableFuture<Boolean> hasQuorum(Route route) {
        var result = new CompletableFuture<Boolean>();
        QuorumQuery.run(
                route,
                ToNode.ClockQuery::new,
                (member, answer) -> route.linkTo(member).standing() == Standing.CURRENT,
                route.members::quorum,
                count -> result.complete(count >= route.members.quorum()));
        return result;
    }

    /**
     * To ask a thousand nodes takes the client seconds of handshakes. A node that has a connection already answers at once, which says
     * nothing of the rest of its group. So no group's time runs out before the others' does.
     */
    private boolean isAnotherGroupUnderWay() {
        return ofAllGroups.stream()
                .anyMatch(other -> other.route.group != route.group
                        && (other.awaitsFirstAnswer || scheduler.now() - other.answeredAtMicros < SLOW_RETRY_MICROS));
    }

    private void askNext() {
        if (isAsking || awaitingNext.isEmpty()) {
            return;
        }
        var waiting = List.copyOf(awaitingNext);
        boolean withViews = wantsViews;
        awaitingNext.clear();
        wantsViews = false;
        isAsking = true;
        awaitsFirstAnswer = true;
        var answers = new TreeMap<Integer, NodeStatus>();
        QuorumQuery.runInACrowd(
                route,
                id -> new ToNode.StatusQuery(id, withViews),
                (member, answer) -> {
                    if (answer instanceof ToClient.Status status) {
                        answers.put(member, status.status());
                        awaitsFirstAnswer = false;
                        answeredAtMicros = scheduler.now();
                    }
                    return answers.containsKey(member);
                },
                this::isAnotherGroupUnderWay,
                count -> {
                    List<MemberStatus> all = route.members.all().stream()
                            .map(member -> new MemberStatus(
                                    route.group, member, trusted.memberName(member), answers.get(member)))
                            .toList();
                    isAsking = false;
                    awaitsFirstAnswer = false;
                    askNext();
                    waiting.forEach(result -> result.complete(all));
                });
    }
}
