package org.tallystick.cli;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;

/** The tables of {@code tally status}. */
final class StatusTables {
    private static final int MOST_UNWELL_SHOWN = 20;

    private final ExchangeStatus exchange;
    private final Roster roster;

    StatusTables(ExchangeStatus exchange) {
        this.exchange = exchange;
        this.roster = exchange.roster;
    }

    /** A row for each member, and then one for each node that is unwell. */
    void printSummary() {
        // Those of the groups that have the least to spare come first.
        List<MemberStatus> unwell = exchange.nodes.stream()
                .filter(node -> !exchange.isWell(node))
                .collect(Collectors.groupingBy(MemberStatus::group, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(ofGroup -> -ofGroup.size()))
                .flatMap(List::stream)
                .toList();
        var table = new Table(
                "MEMBER", "NODES", "WELL", "NO ANSWER", "CLIENTS", "LEAST DISK FREE", "RELEASES", "UNWELL IN GROUPS");
        for (List<MemberStatus> own : exchange.nodes.stream()
                .collect(Collectors.groupingBy(MemberStatus::member, TreeMap::new, Collectors.toList()))
                .values()) {
            MemberStatus first = own.getFirst();
            List<NodeStatus> answers = ExchangeStatus.answersOf(own);
            List<Integer> groups = unwell.stream()
                    .filter(node -> node.member() == first.member())
                    .map(MemberStatus::group)
                    .sorted()
                    .toList();
            table.add(
                    first.memberName(),
                    own.size(),
                    own.size() - groups.size(),
                    own.size() - answers.size(),
                    answers.stream()
                            .mapToLong(status -> status.counters().getOrDefault("clients.connections", 0L))
                            .sum(),
                    answers.stream()
                            .min(Comparator.comparingLong(
                                    status -> status.counters().getOrDefault("disk.free-bytes", Long.MAX_VALUE)))
                            .map(MaintenanceText::freeSpace)
                            .orElse("?"),
                    answers.stream()
                            .map(VersionText::release)
                            .distinct()
                            .sorted()
                            .limit(3)
                            .collect(Collectors.joining(",")),
                    rangesOf(groups));
        }
        table.print();
        if (!unwell.isEmpty()) {
            System.out.println();
            printNodes(unwell.subList(0, Math.min(unwell.size(), MOST_UNWELL_SHOWN)));
        }
        System.out.println("\n"
                + (unwell.size() > MOST_UNWELL_SHOWN
                        ? "Those are " + MOST_UNWELL_SHOWN + " of the " + unwell.size() + " unwell nodes. "
                        : "")
                + "For more, pass --group N, --member NAME or --all.");
    }

    /** Such as "0-3,7", for rising numbers. */
    static String rangesOf(List<Integer> numbers) {
        var ranges = new StringJoiner(",");
        int first = 0;
        for (int i = 0; i < numbers.size(); i++) {
            if (i + 1 == numbers.size() || numbers.get(i + 1) > numbers.get(i) + 1) {
                ranges.add(numbers.get(first) + (i > first ? "-" + numbers.get(i) : ""));
                first = i + 1;
            }
        }
        return ranges.toString();
    }

    private String votes(MemberStatus node, NodeStatus status) {
        if (!exchange.healthOf(node.group()).countsOn(status)) {
            return "NO";
        }
        if (status.hasSteppedDown()) {
            return "SLOWLY";
        }
        return exchange.isLate(node) ? "LATE" : exchange.lacksANeededLink(node) ? "PARTLY" : "yes";
    }

    void printNodes(List<MemberStatus> nodes) {
        var table = new Table(
                "MEMBER",
                "GROUP",
                "ADDRESS",
                "STANDING",
                "CONDUCT",
                "VOTES",
                "LONGEST WAIT",
                "BEHIND",
                "PEERS",
                "PARTITIONS",
                "LEADS",
                "LEADER CHANGES",
                "CLIENTS",
                "DISK FREE",
                "SCRUB",
                "RELEASE",
                "LEVEL");
        for (MemberStatus node : nodes) {
            Address address = roster.group(node.group()).node(node.member()).clientAddress();
            NodeStatus status = node.status();
            String conduct = exchange.opinionsOf(node).conduct();
            if (status == null) {
                table.add(node.memberName(), node.group(), address, "no answer", conduct);
                continue;
            }
            // The lists are one member's word, and may be of any length.
            long peers = IntStream.range(0, status.alive().size())
                    .filter(member -> member != node.member() && status.alive().get(member))
                    .count();
            table.add(
                    node.memberName(),
                    node.group(),
                    address,
                    MaintenanceText.standing(status),
                    conduct,
                    votes(node, status),
                    status.longestWaitMillis() / 1000 + " s",
                    status.counters().getOrDefault("rebuild.batches-behind", 0L),
                    peers + "/" + (roster.generation().size() - 1),
                    status.partitions(),
                    node.member() < status.ledBy().size() ? status.ledBy().get(node.member()) : "?",
                    status.leaderChanges(),
                    Objects.toString(status.counters().get("clients.connections"), "?"),
                    MaintenanceText.freeSpace(status),
                    MaintenanceText.scrub(status),
                    VersionText.release(status),
                    VersionText.level(status));
        }
        table.print();
        for (MemberStatus node : nodes) {
            String name = node.memberName() + (roster.groups().size() > 1 ? " in group " + node.group() : "");
            exchange.remarksOn(node).forEach(remark -> System.out.println(name + " " + remark));
        }
    }
}
