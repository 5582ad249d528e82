package org.tallystick.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.node.monitor.GroupHealth;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description =
                "Show who is up, behind, leading or misbehaving. Exits 0 only if every group certifies, has every decision, and has room for your member's messages.")
final class StatusCommand implements Callable<Integer> {
    private static final int GOVERNANCE_PATIENCE_SECONDS = 3;
    private static final long LATE_MILLIS = 1000;

    @Option(names = "--json", description = "Print everything, with each node's counters, as JSON.")
    private boolean json;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClientProfile app = profile.read();
        try (TallyClient client = profile.connect(app)) {
            // Only the governance log knows of added groups. If it cannot be read, the founding ones are shown.
            CompletableFuture<Boolean> knowsAllGroups =
                    client.listTopics().handle((list, failure) -> failure == null && !list.possiblyStale());
            knowsAllGroups
                    .copy()
                    .completeOnTimeout(false, GOVERNANCE_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .join();
            boolean knewAllGroups = knowsAllGroups.isDone();
            List<MemberStatus> nodes = ask(client);
            if (!knewAllGroups
                    && healthOf(client.roster(), GroupTree.ROOT, nodes).isCertifying()
                    && knowsAllGroups.join()) {
                nodes = ask(client);
            }
            Roster roster = client.roster();
            Optional<String> only = profile.onlyMember();
            if (only.isPresent()) {
                nodes = nodes.stream()
                        .filter(node -> node.memberName().equals(only.get()))
                        .toList();
            }
            if (json) {
                System.out.println(
                        new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(nodes));
            } else {
                printTable(roster, nodes);
            }
            if (only.isPresent()) {
                throw new CommandException("Only " + only.get() + " was asked, which cannot show whether a group"
                        + " certifies. Leave out --only-member for that.");
            }
            for (int group = 0; group < roster.groups().size(); group++) {
                GroupHealth health = healthOf(roster, group, nodes);
                System.err.println((roster.groups().size() > 1 ? "Group " + group + ": " : "")
                        + health.describe()
                        + health.advice().map(advice -> " " + advice).orElse(""));
            }
            boolean isOwnShareFull = reportFullShares(roster, nodes)
                    .contains(app.credential().app().member());
            boolean isAnyBehind = healthOf(roster, GroupTree.ROOT, nodes).isCertifying()
                    && knowsAllGroups.join()
                    && reportGroupsBehind(client);
            if (isOwnShareFull || isAnyBehind || !allCertify(client, nodes, GroupHealth.HALTED_MILLIS)) {
                return 1;
            }
            if (!knowsAllGroups.join()) {
                throw new CommandException(
                        "No quorum confirmed the governance log, so there may be groups that were not asked.");
            }
            String member = roster.memberName(app.credential().app().member());
            for (int group = 0; group < roster.groups().size(); group++) {
                if (!healthOf(roster, group, nodes).needsNoLiar()) {
                    String topic = TestMessage.publish(client, member, group, profile.timeout());
                    System.err.println("A test message for group " + group + " was acknowledged, in " + topic + ".");
                }
            }
            return 0;
        }
    }

    /** Returns true if there is one. With a single group, the quorum that confirmed the governance log has it. */
    private static boolean reportGroupsBehind(TallyClient client) {
        List<Integer> behind = client.roster().groups().size() == 1
                ? List.of()
                : client.governance()
                        .groupsBehind(Duration.ofSeconds(GOVERNANCE_PATIENCE_SECONDS))
                        .join()
                        .value();
        behind.forEach(
                group -> System.err.println("Group " + group + ": BEHIND. No quorum there says that it has stored"
                        + " the latest decisions, so revoked apps and retired keys may still count there. Its nodes must be up,"
                        + " and reach the peer ports of the groups above them."));
        return !behind.isEmpty();
    }

    /** Returns the members whose share of some group's disks is full. */
    private static Set<Integer> reportFullShares(Roster roster, List<MemberStatus> nodes) {
        var full = new HashSet<Integer>();
        for (int group = 0; group < roster.groups().size(); group++) {
            for (int member : healthOf(roster, group, nodes).membersWithFullShares()) {
                full.add(member);
                System.err.println(
                        (roster.groups().size() > 1 ? "Group " + group + ": " : "") + "SHARE FULL. "
                                + roster.memberName(member)
                                + " has used up its share of the disks, so its apps' messages are"
                                + " refused. Nothing is lost. Room comes back as its messages expire, or once a quorum shortens a"
                                + " retention, deletes a topic or raises `retained-bytes`. `tally limit list` shows the shares.");
            }
        }
        return full;
    }

    /** While a publish is late but not yet overdue, it is too early to say, so this waits to see what becomes of it. */
    private static List<MemberStatus> ask(TallyClient client) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GroupHealth.HALTED_MILLIS);
        List<MemberStatus> nodes = client.status(false).join();
        while (allCertify(client, nodes, GroupHealth.HALTED_MILLIS)
                && !allCertify(client, nodes, LATE_MILLIS)
                && System.nanoTime() - deadline < 0) {
            Thread.sleep(LATE_MILLIS / 2);
            nodes = client.status(false).join();
        }
        return nodes;
    }

    private static boolean allCertify(TallyClient client, List<MemberStatus> nodes, long withinMillis) {
        Roster roster = client.roster();
        return IntStream.range(0, roster.groups().size())
                .allMatch(group -> healthOf(roster, group, nodes).isCertifyingWithin(withinMillis));
    }

    private static GroupHealth healthOf(Roster roster, int group, List<MemberStatus> nodes) {
        return new GroupHealth(
                roster.group(group),
                nodes.stream()
                        .filter(node -> node.group() == group)
                        .flatMap(node -> Stream.ofNullable(node.status()))
                        .toList());
    }

    private static void printTable(Roster roster, List<MemberStatus> nodes) {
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
            boolean hasWitnesses = nodes.stream().anyMatch(other -> other.member() != node.member());
            String conduct = hasWitnesses ? opinionsOf(roster, node, nodes).conduct() : "?";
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
                    GroupHealth.votes(status) ? "yes" : "NO",
                    status.longestWaitMillis() / 1000 + " s",
                    status.counters().getOrDefault("rebuild.batches-behind", 0L),
                    peers + "/" + (roster.members().size() - 1),
                    status.partitions(),
                    node.member() < status.ledBy().size() ? status.ledBy().get(node.member()) : "?",
                    status.leaderChanges(),
                    status.counters().getOrDefault("clients.connections", 0L),
                    MaintenanceText.freeSpace(status),
                    MaintenanceText.scrub(status),
                    VersionText.release(status),
                    VersionText.level(status));
        }
        table.print();
        for (MemberStatus node : nodes) {
            String name = node.memberName() + (roster.groups().size() > 1 ? " in group " + node.group() : "");
            long recovery = vouchedRecovery(roster, node.group(), nodes);
            long governanceRecovery = vouchedRecovery(roster, GroupTree.ROOT, nodes);
            Stream.concat(
                            opinionsOf(roster, node, nodes).remarks(node.status() != null).stream(),
                            Stream.ofNullable(node.status())
                                    .flatMap(status ->
                                            MaintenanceText.remarks(status, recovery, governanceRecovery).stream()))
                    .forEach(remark -> System.out.println(name + " " + remark));
        }
    }

    private static long vouchedRecovery(Roster roster, int group, List<MemberStatus> nodes) {
        List<NodeStatus> answers = nodes.stream()
                .filter(node -> node.group() == group)
                .flatMap(node -> Stream.ofNullable(node.status()))
                .toList();
        return MaintenanceText.vouchedRecovery(answers, roster.group(group).maxFaulty());
    }

    private static PeerOpinions opinionsOf(Roster roster, MemberStatus node, List<MemberStatus> nodes) {
        return PeerOpinions.about(node, nodes, roster.group(node.group()).maxFaulty());
    }
}
