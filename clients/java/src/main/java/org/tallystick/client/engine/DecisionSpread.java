package org.tallystick.client.engine;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.GovernanceReader;
import org.tallystick.client.engine.route.AnswersByKey;
import org.tallystick.client.engine.route.QuorumQuery;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.ClientTimings;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicGrowth;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.DecisionGrace;
import org.tallystick.ledger.governance.SetCreators;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Finds out which groups go by the governance log as the client has read it. A group does once a quorum of its nodes has stored it: f + 1
 * of those are honest, and no batch is prepared without one of them. A group that has not heard goes on by its old rules, since it must
 * work while group 0 is down (P8). So nobody may be told that a right has ended before every group has heard.
 */
public final class DecisionSpread {
    private final Scheduler scheduler;
    private final Routes routes;
    private final GovernanceReader governance;

    DecisionSpread(Scheduler scheduler, Routes routes, GovernanceReader governance) {
        this.scheduler = scheduler;
        this.routes = routes;
        this.governance = governance;
    }

    /** Completes with the decision once it binds every group, or at once if it binds none. */
    public CompletableFuture<Decision> confirm(Decision decision) {
        // Group 0 alone judges the creation of topics, in the order of its log.
        boolean bindsGroups = decision.state() == Decision.State.ENACTED
                && !decision.motion().changes().stream()
                        .allMatch(change -> change instanceof CreateTopic || change instanceof SetCreators);
        return bindsGroups
                ? confirm(decision, "Proposal " + decision.number() + " is enacted", GroupTree.ROOT)
                        .thenCompose(this::outwaitGrace)
                : CompletableFuture.completedFuture(decision);
    }

    private CompletableFuture<Decision> outwaitGrace(Decision decision) {
        long micros = decision.motion().changes().stream()
                .mapToLong(change -> DecisionGrace.microsAfter(change, decision.height(), governance.catalog()))
                .max()
                .orElse(0);
        if (micros == 0) {
            return CompletableFuture.completedFuture(decision);
        }
        var inForce = new CompletableFuture<Decision>();
        scheduler.alarm(() -> inForce.complete(decision)).setIn(micros);
        return inForce;
    }

    /** The same for a change of the roster. Group 0 is not asked, because the change may just have stopped one of its nodes. */
    public CompletableFuture<Roster> confirm(Roster changed) {
        return changed.groups().size() > 1
                ? confirm(changed, "Epoch " + changed.epoch() + " has begun", GroupTree.ROOT + 1)
                : CompletableFuture.completedFuture(changed);
    }

    /** The same for a change of an encrypted topic's readers. */
    CompletableFuture<Topic> confirm(Topic changed) {
        return confirm(changed, "The new key of " + changed.name() + " is handed out", GroupTree.ROOT);
    }

    /** The same for a growth, which concerns only the groups that get the new partitions. */
    void confirm(TopicGrowth growth, CompletableFuture<TopicGrowth> result) {
        Topic topic = growth.topic();
        poll(topic.lastPlacement().groups(), routes.requestDeadline(), News.ALL_THAT_WAS_READ)
                .thenAccept(behind -> {
                    if (behind.isEmpty()) {
                        result.complete(growth);
                    } else {
                        result.completeExceptionally(
                                new ClientException(
                                        Failure.NOT_IN_FORCE,
                                        "The topic " + topic.name() + " has grown to " + topic.partitionCount()
                                                + " partitions, but the new ones in " + namesOf(behind)
                                                + " take no message yet: no quorum there says that it knows of them. Nothing needs to be sent again. See to those nodes."));
                    }
                });
    }

    /** A group that has not heard of a recovery may still host a lost plain topic of that name, and vouch for it to new publishers. */
    CompletableFuture<Void> ruleOutAPlainNamesakeOf(String topic) {
        Catalog catalog = governance.catalog();
        if (catalog.recovery() == 0
                || catalog.roster().groups().size() == 1
                || catalog.everCreated(topic)
                        .filter(found -> !found.isEncrypted()
                                || !catalog.keys().grantsOf(found).isEmpty())
                        .isPresent()) {
            return CompletableFuture.completedFuture(null);
        }
        return poll(groupsFrom(GroupTree.ROOT + 1), routes.requestDeadline(), News.THE_LAST_RECOVERY)
                .thenAccept(behind -> {
                    if (!behind.isEmpty()) {
                        throw new ClientException(
                                Failure.UNAVAILABLE,
                                "Nothing was created. A recovery may have lost a plain topic called " + topic
                                        + ", and no quorum in " + namesOf(behind)
                                        + " says that it knows of that recovery. See to those nodes, and try again.");
                    }
                });
    }

    private static String namesOf(List<Integer> groups) {
        return (groups.size() == 1 ? "group " : "the groups ")
                + groups.stream().map(String::valueOf).collect(Collectors.joining(", "));
    }

    private <T> CompletableFuture<T> confirm(T outcome, String whatIsDone, int firstGroup) {
        return groupsBehind(firstGroup, routes.requestDeadline()).thenApply(behind -> {
            if (!behind.isEmpty()) {
                throw new ClientException(
                        Failure.NOT_IN_FORCE,
                        whatIsDone + ", but it is NOT in force in "
                                + namesOf(behind)
                                + ": no quorum there says that it has stored the decision. The old rights and keys may"
                                + " count there until it has. Nothing needs to be sent again. See to those nodes, and run"
                                + " `tally status` until it succeeds.");
            }
            return outcome;
        });
    }

    /** The groups, in order, of which no quorum has shown within so long that it holds all that the client has read. */
    public CompletableFuture<List<Integer>> groupsBehind(Duration patience) {
        return groupsBehind(GroupTree.ROOT, scheduler.now() + Scheduler.microsOf(patience));
    }

    private CompletableFuture<List<Integer>> groupsBehind(int firstGroup, long deadlineMicros) {
        return poll(groupsFrom(firstGroup), deadlineMicros, News.ALL_THAT_WAS_READ);
    }

    private List<Integer> groupsFrom(int firstGroup) {
        return IntStream.range(
                        firstGroup, governance.catalog().roster().groups().size())
                .boxed()
                .toList();
    }

    private CompletableFuture<List<Integer>> poll(List<Integer> groups, long deadlineMicros, News news) {
        Catalog catalog = governance.catalog();
        var poll = new Poll(catalog.head().height(), catalog.recovery(), deadlineMicros, news);
        poll.unsettled = groups.size();
        groups.forEach(group -> poll.ask(routes.main(group)));
        return poll.result;
    }

    /** What a group must have heard. */
    private enum News {
        ALL_THAT_WAS_READ,

        /** The members sign that in their standings, so one of them can relay it. */
        THE_LAST_RECOVERY
    }

    private final class Poll {
        final CompletableFuture<List<Integer>> result = new CompletableFuture<>();
        int unsettled;
        private final SortedSet<Integer> behind = new TreeSet<>();
        private final long height;
        private final int recovery;
        private final long deadlineMicros;
        private final News news;

        Poll(long height, int recovery, long deadlineMicros, News news) {
            this.news = news;
            this.height = height;
            this.recovery = recovery;
            this.deadlineMicros = deadlineMicros;
        }

        void ask(Route route) {
            if (news == News.ALL_THAT_WAS_READ) {
                askEach(route);
                return;
            }
            route.standings.askForAQuorum(reports -> {
                if (!reports.isEmpty()
                        && reports.stream().allMatch(report -> report.recoveryOfGroupZero() >= recovery)) {
                    onRound(route, true);
                } else {
                    askEach(route);
                }
            });
        }

        /** Each round counts afresh, because a node that once had the decision may have lost its disk since. */
        private void askEach(Route route) {
            var holders = new AnswersByKey<Boolean>(route);
            IntPredicate hasQuorum = answers -> Collections.frequency(holders.values(), true) >= route.members.quorum();
            QuorumQuery.runUntil(
                    route,
                    id -> governance.readsExcerpts()
                            ? new ToNode.ExcerptQuery(id)
                            : new ToNode.HeadProofQuery(id, Catalog.GOVERNANCE_PARTITION),
                    (member, answer) -> {
                        if (governance.readsExcerpts() && answer instanceof ToClient.Excerpt shown) {
                            holders.add(
                                    member,
                                    shown.height() >= height && shown.excerpt().recovery() >= recovery);
                            return true;
                        }
                        holders.add(member, answer instanceof ToClient.HeadProof head && holdsAll(head.proof()));
                        return answer instanceof ToClient.HeadProof;
                    },
                    hasQuorum,
                    answers -> onRound(route, hasQuorum.test(answers)));
        }

        /**
         * A node shows only what it has synced. The certificate is not checked, as a liar could show a true one without heeding it.
         * A copy from before the last recovery may be a lost branch, which lacks the decision however long it is.
         */
        private boolean holdsAll(@Nullable CertifiedHeader head) {
            return head == null ? height == 0 : head.header().height() >= height && head.recovery() >= recovery;
        }

        private void onRound(Route route, boolean hasQuorum) {
            if (!hasQuorum && scheduler.now() < deadlineMicros) {
                scheduler.alarm(() -> ask(route)).setIn(ClientTimings.QUIET_MICROS);
                return;
            }
            if (!hasQuorum) {
                behind.add(route.group);
            }
            if (--unsettled == 0) {
                result.complete(List.copyOf(behind));
            }
        }
    }
}
