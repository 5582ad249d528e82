package org.tallystick.cli;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.monitor.GroupHealth;

/** How far the nodes say that they have come with the roster's last change. */
record RosterProgress(Roster roster, List<MemberStatus> nodes) {
    static final String IF_A_CANDIDATE_IS_NOT_REACHED =
            "Its own log says whether it could vote, and the members' logs why they do not reach it. Nodes of an earlier release do not try.";

    private static final int ROUNDS = 4;
    private static final Duration LINK_PATIENCE = Duration.ofSeconds(1);

    static RosterProgress ask(TallyClient client) {
        // The governance log names the added groups.
        client.listTopics().join();
        List<MemberStatus> nodes = client.status(false).join();
        return new RosterProgress(client.roster(), nodes);
    }

    /**
     * Asks again only in the groups that it awaits. Groups finish apart from each other, and of a thousand nodes one is nearly always away.
     *
     * @param latest the roster as it is once the answers have come
     */
    RosterProgress askAgain(IntFunction<CompletableFuture<List<MemberStatus>>> statusOf, Supplier<Roster> latest) {
        var awaited = new HashSet<>(unfinishedGroups());
        awaitedNodes().forEach(node -> awaited.add(node.group()));
        List<CompletableFuture<List<MemberStatus>>> answers = IntStream.range(
                        0, roster.groups().size())
                .mapToObj(group -> awaited.contains(group)
                        ? statusOf.apply(group)
                        : CompletableFuture.completedFuture(nodesOf(group).toList()))
                .toList();
        List<MemberStatus> all =
                answers.stream().flatMap(group -> group.join().stream()).toList();
        return new RosterProgress(latest.get(), all);
    }

    /**
     * Throws what the check throws. A round of questions is short, and with f members away it takes every other answer. So a refusal
     * that may rest on a missing one, or on a link that is silent for a moment, stands only after several rounds.
     */
    static void require(Supplier<RosterProgress> round, Consumer<RosterProgress> check) {
        for (int asked = 1; ; asked++) {
            RosterProgress progress = round.get();
            try {
                check.accept(progress);
                return;
            } catch (CommandException refusal) {
                List<Integer> silent = progress.nodes.stream()
                        .filter(node -> node.status() == null)
                        .map(MemberStatus::member)
                        .distinct()
                        .toList();
                boolean hasADeadLink = progress.hasADeadLink();
                if (silent.isEmpty() && !hasADeadLink) {
                    throw refusal;
                } else if (asked == ROUNDS) {
                    throw new CommandException(refusal.getMessage()
                            + (hasADeadLink ? " Some nodes do not reach each other." : "")
                            + (silent.isEmpty()
                                    ? ""
                                    : " No answer came from nodes of " + SafeText.memberNames(progress.roster, silent)
                                            + "."));
                } else if (hasADeadLink) {
                    LockSupport.parkNanos(LINK_PATIENCE.toNanos());
                }
            }
        }
    }

    /**
     * The groups in which fewer than a quorum are done. While there is one, the changed seat may still count as a faulty one.
     * That goes for a group with no new key too: until it has heard, it takes the word of the groups above it from their retired keys.
     */
    private List<Integer> unfinishedGroups() {
        return IntStream.range(0, roster.groups().size())
                .filter(group -> roster.epoch() > 0
                        && nodes.stream()
                                        .filter(node -> node.group() == group && isDone(node))
                                        .count()
                                < roster.group(group).quorum())
                .boxed()
                .toList();
    }

    /**
     * The nodes that are not done, in groups with new keys. A quorum is not enough there: f nodes that have not heard, f liars and the
     * thief of the retired key would be a whole quorum of the old keys. A node that has moved is awaited at its new address.
     */
    private List<MemberStatus> awaitedNodes() {
        return nodes.stream()
                .filter(node -> (hasNewKeys(node.group()) || hasChanged(node)) && !isDone(node))
                .toList();
    }

    boolean isComplete() {
        return unfinishedGroups().isEmpty() && awaitedNodes().isEmpty();
    }

    private boolean hasChanged(MemberStatus node) {
        return roster.seatHistory().lastChangeOfNode(node.group(), node.member()) > 0;
    }

    private boolean hasNewKeys(int group) {
        return roster.keyEpoch(group) > 0;
    }

    private boolean isDone(MemberStatus node) {
        NodeStatus status = node.status();
        return status != null
                && status.governanceHeight()
                        >= roster.seatHistory().amendments().getLast().height()
                && counter(node, "roster.epoch") >= roster.epoch()
                && counter(node, "roster.partitions-awaiting-rekey") == 0;
    }

    Stream<MemberStatus> nodesOf(int group) {
        return nodes.stream().filter(node -> node.group() == group);
    }

    /** Those that can vote, have nothing left of the last change, keep their seats in that generation, and all reach each other. */
    long votersIn(int group, Generation next) {
        var health = new GroupHealth(
                roster.group(group), ExchangeStatus.answersOf(nodesOf(group).toList()));
        return health.linkedAmong(ExchangeStatus.answersByMember(nodesOf(group)
                .filter(node -> next.hasSeat(node.member()))
                .filter(node -> node.status() != null && health.countsOn(node.status()))
                .filter(node -> counter(node, "recovery.awaited") <= 0 && (roster.epoch() == 0 || isDone(node)))));
    }

    /** Between nodes that have both answered. */
    private boolean hasADeadLink() {
        return IntStream.range(0, roster.groups().size()).anyMatch(group -> {
            Map<Integer, NodeStatus> answers = ExchangeStatus.answersByMember(nodesOf(group));
            return new GroupHealth(roster.group(group), List.copyOf(answers.values())).linkedAmong(answers)
                    < answers.size();
        });
    }

    /** It may not be able to vote. */
    boolean hasACandidateCaughtUpIn(int group) {
        return doesAQuorumState(group, "roster.candidate-caught-up");
    }

    /** A candidate answers at its address only while it passes every check of a member's start. */
    boolean hasACandidateThatCouldVoteIn(int group) {
        return hasACandidateCaughtUpIn(group) && doesAQuorumState(group, "roster.candidate-reached");
    }

    private boolean doesAQuorumState(int group, String fact) {
        return nodesOf(group).filter(node -> counter(node, fact) > 0).count()
                >= roster.generation().quorum();
    }

    /**
     * How many liars the group's log is safe against. Today's may be enough to forge a lock of an earlier generation, or to make up its quorum
     * with a node that is still in it. So each node that is not done takes one, down to what the generations that it may be in bear. In
     * those, each member that has left since counts as a liar.
     */
    int liarsBorneBy(int group) {
        Generation present = roster.generation();
        if (present.number() == 0) {
            return present.maxFaulty();
        }
        List<MemberStatus> unfinished =
                nodesOf(group).filter(node -> !isDone(node)).toList();
        long oldestEpoch = unfinished.stream()
                .mapToLong(node -> Math.max(0, counter(node, "roster.epoch")))
                .reduce(present.firstEpoch() - 1L, Math::min);
        int least = roster.seatHistory().generations().stream()
                .skip(roster.seatHistory().generationIn((int) oldestEpoch).number())
                .mapToInt(then -> then.maxFaulty() - Integer.bitCount(then.mask() & ~present.mask()))
                .min()
                .orElseThrow();
        return Math.max(0, Math.max(least, present.maxFaulty() - unfinished.size()));
    }

    static long counter(MemberStatus node, String name) {
        NodeStatus status = node.status();
        return status == null ? -1 : status.counters().getOrDefault(name, -1L);
    }

    /** The next change waits only for a quorum of each group, so that a dead machine can be replaced. */
    void requireFinished(String remedy) {
        if (!unfinishedGroups().isEmpty()) {
            throw new CommandException("Nothing was done, because the change that began epoch " + roster.epoch()
                    + " is not complete in group " + unfinishedGroups().getFirst()
                    + ", and two at once are not safe. " + remedy);
        }
    }

    void requireComplete() {
        requireFinished(
                "`tally roster status --wait 60` waits for it. If it cannot complete without this change, pass --overlap.");
        IntStream.range(0, roster.groups().size())
                .filter(this::hasNoSignatureToSpare)
                .findFirst()
                .ifPresent(group -> {
                    throw new CommandException(
                            "Nothing was done, because too few authority keys that are still in use have signed the last recovery of group "
                                    + group
                                    + ". After another change, new clients and rebuilt nodes might not follow it. See \"Signing again\" in docs/reference/recovery.md. If this change cannot wait, pass --overlap.");
                });
    }

    private boolean hasNoSignatureToSpare(int group) {
        Group seats = roster.group(group);
        int spare = seats.quorum() - (seats.maxFaulty() + 1);
        return nodes.stream()
                        .filter(node -> node.group() == group
                                && counter(node, "recovery.missing-signatures") >= Math.max(1, spare))
                        .count()
                > seats.maxFaulty();
    }

    void print() {
        var table = new Table("GROUP", "MEMBER", "KEY SINCE", "KNOWS OF", "AWAITING REKEY", "VOTES");
        boolean listsAll = nodes.size() <= StatusCommand.MOST_NODES_LISTED;
        List<MemberStatus> listed = nodes.stream()
                .filter(node -> listsAll || (roster.epoch() > 0 && !isDone(node)))
                .limit(StatusCommand.MOST_NODES_LISTED)
                .toList();
        for (MemberStatus node : listed) {
            NodeStatus status = node.status();
            String name = roster.memberName(node.member());
            String since = "epoch " + roster.keyEpoch(node.group(), node.member());
            if (status == null) {
                table.add(node.group(), name, since, "no answer");
            } else {
                table.add(
                        node.group(),
                        name,
                        since,
                        "epoch " + counter(node, "roster.epoch"),
                        counter(node, "roster.partitions-awaiting-rekey"),
                        status.abstaining() == 0 ? "yes" : "not yet");
            }
        }
        if (!listed.isEmpty()) {
            table.print();
        }
        if (!listsAll && roster.epoch() > 0) {
            System.out.println(nodes.stream().filter(this::isDone).count() + " of " + nodes.size()
                    + " nodes are done, and are not listed.");
        }
        System.out.println("\nThe roster is in epoch " + roster.epoch() + ". " + verdict());
        List<Integer> joined = IntStream.range(0, roster.groups().size())
                .filter(this::hasACandidateThatCouldVoteIn)
                .boxed()
                .toList();
        if (!joined.isEmpty()) {
            System.out.println("The next newcomer has caught up in "
                    + (joined.size() == roster.groups().size()
                            ? "every group, so its seat can be enacted."
                            : "group " + StatusTables.rangesOf(joined) + ", but not in the others."));
        }
        List<Integer> unreached = IntStream.range(0, roster.groups().size())
                .filter(group -> hasACandidateCaughtUpIn(group) && !joined.contains(group))
                .boxed()
                .toList();
        if (!unreached.isEmpty()) {
            System.out.println("The next newcomer has the history of group " + StatusTables.rangesOf(unreached)
                    + ", but does not count there, since no quorum has reached it at its peer address. "
                    + IF_A_CANDIDATE_IS_NOT_REACHED);
        }
    }

    private String verdict() {
        if (roster.epoch() == 0) {
            return "It has never changed.";
        }
        Generation present = roster.generation();
        boolean wasResized = present.firstEpoch() == roster.epoch();
        if (isComplete()) {
            return "That change is complete"
                    + (nodes.stream().allMatch(this::isDone) ? " on every node." : ".")
                    + (wasResized
                            ? " Of the " + present.size() + " members, " + present.maxFaulty() + " may fail or lie."
                            : " The node keys that it retired count for nothing from now on.");
        }
        String awaited = Stream.concat(
                        Stream.of(unfinishedGroups())
                                .filter(groups -> !groups.isEmpty())
                                .map(groups -> "a quorum of group " + StatusTables.rangesOf(groups)),
                        awaitedNodes().stream()
                                .collect(Collectors.groupingBy(
                                        MemberStatus::member,
                                        TreeMap::new,
                                        Collectors.mapping(MemberStatus::group, Collectors.toList())))
                                .entrySet()
                                .stream()
                                .map(member -> roster.memberName(member.getKey()) + " in group "
                                        + StatusTables.rangesOf(member.getValue())))
                .collect(Collectors.joining(", "));
        return "That change is NOT complete yet." + (unfinishedGroups().isEmpty() ? "" : " Approve no other.")
                + " It awaits " + awaited
                + (wasResized
                        ? ". `tally status` says how many faults each group bears meanwhile."
                        : ". Until then a retired key still counts as its seat, so keep it secret.");
    }
}
