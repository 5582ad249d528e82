package org.tallystick.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show who is up, behind, leading or misbehaving. Exits 1 if publishing cannot work.")
final class StatusCommand implements Callable<Integer> {
    private static final int GOVERNANCE_PATIENCE_SECONDS = 3;

    @Option(names = "--json", description = "Print everything, with each node's counters, as JSON.")
    private boolean json;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException {
        try (TallyClient client = profile.connect()) {
            // Only the governance log knows of added groups. If it cannot be read, the founding ones are shown.
            client.listTopics()
                    .orTimeout(GOVERNANCE_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .handle((_, _) -> null)
                    .join();
            List<MemberStatus> nodes = client.status(false).join();
            Roster roster = client.roster();
            if (json) {
                System.out.println(
                        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(nodes));
            } else {
                printTable(roster, nodes);
            }
            boolean canPublish = true;
            for (int group = 0; group < roster.groups().size(); group++) {
                canPublish &= judge(roster, group, nodes);
            }
            return canPublish ? 0 : 1;
        }
    }

    private static void printTable(Roster roster, List<MemberStatus> nodes) {
        var table = new Table(
                "MEMBER",
                "GROUP",
                "ADDRESS",
                "STANDING",
                "CONDUCT",
                "BEHIND",
                "PEERS",
                "PARTITIONS",
                "LEADS",
                "LEADER CHANGES",
                "CLIENTS",
                "DISK FREE",
                "SCRUB");
        for (MemberStatus node : nodes) {
            Address address = roster.group(node.group()).node(node.member()).clientAddress();
            NodeStatus status = node.status();
            String conduct = hearsay(roster, node, nodes).conduct();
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
                    status.standing().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    conduct,
                    status.counters().getOrDefault("rebuild.batches-behind", 0L),
                    peers + "/" + (roster.members().size() - 1),
                    status.partitions(),
                    node.member() < status.ledBy().size() ? status.ledBy().get(node.member()) : "?",
                    status.leaderChanges(),
                    status.counters().getOrDefault("clients.connections", 0L),
                    Upkeep.freeSpace(status),
                    Upkeep.scrub(status));
        }
        table.print();
        for (MemberStatus node : nodes) {
            String name = node.memberName() + (roster.groups().size() > 1 ? " in group " + node.group() : "");
            Stream.concat(
                            hearsay(roster, node, nodes).remarks(node.status() != null).stream(),
                            Stream.ofNullable(node.status()).flatMap(status -> Upkeep.remarks(status).stream()))
                    .forEach(remark -> System.out.println(name + " " + remark));
        }
    }

    private static Hearsay hearsay(Roster roster, MemberStatus node, List<MemberStatus> nodes) {
        return Hearsay.about(node, nodes, roster.group(node.group()).maxFaulty());
    }

    private static boolean judge(Roster roster, int group, List<MemberStatus> nodes) {
        long current = nodes.stream()
                .filter(node -> node.group() == group)
                .map(MemberStatus::status)
                .filter(status -> status != null && status.standing() == Standing.CURRENT && !Upkeep.isRefusing(status))
                .count();
        int quorum = roster.group(group).quorum();
        System.err.println((roster.groups().size() > 1 ? "Group " + group + ": " : "") + current + " of "
                + roster.members().size() + " members are current and have room, and publishing needs " + quorum + "."
                + (current >= quorum ? "" : " No acknowledged message is lost. See to the other nodes."));
        return current >= quorum;
    }
}
