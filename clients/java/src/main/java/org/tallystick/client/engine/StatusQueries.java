package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Asks one group's nodes about themselves. A node takes one such question at a time, so calls that pile up share the next. */
final class StatusQueries {
    private final TrustedRoster trusted;
    private final Route route;
    private final List<CompletableFuture<List<MemberStatus>>> awaitingNext = new ArrayList<>();
    private boolean wantsViews;
    private boolean isAsking;

    StatusQueries(TrustedRoster trusted, Route route) {
        this.trusted = trusted;
        this.route = route;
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

    private void askNext() {
        if (isAsking || awaitingNext.isEmpty()) {
            return;
        }
        var waiting = List.copyOf(awaitingNext);
        boolean withViews = wantsViews;
        awaitingNext.clear();
        wantsViews = false;
        isAsking = true;
        var answers = new TreeMap<Integer, NodeStatus>();
        QuorumQuery.run(
                route,
                id -> new ToNode.StatusQuery(id, withViews),
                (member, answer) -> {
                    if (answer instanceof ToClient.Status status) {
                        answers.put(member, status.status());
                    }
                    return answers.containsKey(member);
                },
                route.members::size,
                count -> {
                    List<MemberStatus> all = route.members.all().stream()
                            .map(member -> new MemberStatus(
                                    route.group, member, trusted.memberName(member), answers.get(member)))
                            .toList();
                    isAsking = false;
                    askNext();
                    waiting.forEach(result -> result.complete(all));
                });
    }
}
