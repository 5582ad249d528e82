package org.tallystick.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.monitor.GroupHealth;

/** What the nodes of all the groups say, of themselves and of each other. */
final class ExchangeStatus {
    final Roster roster;
    final List<MemberStatus> nodes;

    private final Map<Integer, List<MemberStatus>> byGroup;

    ExchangeStatus(Roster roster, List<MemberStatus> nodes) {
        this.roster = roster;
        this.nodes = nodes;
        this.byGroup = nodes.stream().collect(Collectors.groupingBy(MemberStatus::group));
    }

    static List<NodeStatus> answersOf(List<MemberStatus> nodes) {
        return nodes.stream().flatMap(node -> Stream.ofNullable(node.status())).toList();
    }

    GroupHealth healthOf(int group) {
        return new GroupHealth(roster.group(group), answersOf(nodesOf(group)));
    }

    /** A sentence on how many more members may fail or lie, after a space. It is empty if the group is halted, and for a guest, whom honest nodes show none of the counters that it takes. */
    String faultsBorneBy(int group) {
        GroupHealth health = healthOf(group);
        long withCounters = health.answers().stream()
                .filter(node -> !node.counters().isEmpty())
                .count();
        if (!health.isCertifying() || withCounters <= health.group().maxFaulty()) {
            return "";
        }
        Map<Integer, NodeStatus> voters = answersByMember(
                nodesOf(group).stream().filter(node -> node.status() != null && health.countsOn(node.status())));
        long spare = Math.max(0, health.linkedAmong(voters) - health.group().quorum());
        int liars = new RosterProgress(roster, nodesOf(group)).liarsBorneBy(group);
        long borne = Math.min(spare, liars);
        return " It bears " + (borne == 0 ? "no further fault" : SafeText.count(borne, "further fault"))
                + (borne < Math.min(spare, health.group().maxFaulty())
                        ? " until `tally roster status` succeeds."
                        : ".");
    }

    boolean allCertifyWithin(long millis) {
        return IntStream.range(0, roster.groups().size())
                .allMatch(group -> healthOf(group).isCertifyingWithin(millis));
    }

    boolean hasAGroupSaidToBeWellUnseen() {
        return byGroup.keySet().stream().anyMatch(group -> healthOf(group).isSaidToBeWellUnseen());
    }

    boolean hasASyncOlderThan(long millis) {
        return byGroup.keySet().stream().anyMatch(group -> healthOf(group).hasASyncOlderThan(millis));
    }

    boolean lacksANeededLink(MemberStatus node) {
        return healthOf(node.group()).lacksANeededLink(node.member(), answersByMember(nodesOf(node.group()).stream()));
    }

    static Map<Integer, NodeStatus> answersByMember(Stream<MemberStatus> ofOneGroup) {
        var byMember = new HashMap<Integer, NodeStatus>();
        ofOneGroup.forEach(node -> {
            if (node.status() != null) {
                byMember.put(node.member(), node.status());
            }
        });
        return byMember;
    }

    /** By its own word, or by that of more than f others. */
    boolean isLate(MemberStatus node) {
        NodeStatus status = node.status();
        return (status != null && status.counters().getOrDefault("partitions.far-behind", 0L) > 0)
                || opinionsOf(node).findItLate();
    }

    PeerOpinions opinionsOf(MemberStatus node) {
        return PeerOpinions.about(
                node, nodesOf(node.group()), roster.group(node.group()).maxFaulty());
    }

    /** Each is the rest of a sentence about the node. */
    List<String> remarksOn(MemberStatus node) {
        var remarks = new ArrayList<>(opinionsOf(node).remarks(node.status() != null));
        remarks.addAll(ownRemarksOf(node));
        if (lacksANeededLink(node)) {
            remarks.add(
                    "does not reach every other voter, so no member may stop. Check the links between their peer ports.");
        }
        return remarks;
    }

    private List<String> ownRemarksOf(MemberStatus node) {
        NodeStatus status = node.status();
        if (status == null) {
            return List.of();
        }
        var remarks = new ArrayList<>(
                MaintenanceText.remarks(status, vouchedRecovery(node.group()), vouchedRecovery(GroupTree.ROOT)));
        if (healthOf(node.group()).hasAStrayClock(status)) {
            remarks.add("cannot vote with the others, because its clock is far from theirs.");
        }
        return remarks;
    }

    /** A charge that the liars alone could make does not count, or they could bury the nodes that are unwell under all the others. */
    boolean isWell(MemberStatus node) {
        NodeStatus status = node.status();
        return status != null
                && healthOf(node.group()).countsOn(status)
                && status.longestWaitMillis() < GroupHealth.HALTED_MILLIS
                && ownRemarksOf(node).isEmpty()
                && !lacksANeededLink(node)
                && !opinionsOf(node).areAgainstIt();
    }

    private long vouchedRecovery(int group) {
        return MaintenanceText.vouchedRecovery(
                answersOf(nodesOf(group)), roster.group(group).maxFaulty());
    }

    private List<MemberStatus> nodesOf(int group) {
        return byGroup.getOrDefault(group, List.of());
    }
}
