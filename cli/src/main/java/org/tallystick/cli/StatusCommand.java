package org.tallystick.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.monitor.GroupHealth;
import org.tallystick.node.monitor.ReplicaLoad;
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

    /** More than these fill several screens, and are summed up. */
    static final int MOST_NODES_LISTED = 60;

    @Option(names = "--json", description = "Print everything, with each node's counters, as JSON.")
    private boolean json;

    @Option(
            names = "--all",
            description = "List every node. Default: sum up by member if there are over " + MOST_NODES_LISTED + ".")
    private boolean listsAll;

    @Option(names = "--summary", description = "Sum up by member, however few nodes there are.")
    private boolean sumsUp;

    @Option(names = "--group", paramLabel = "N", description = "List only this group's nodes. All are still judged.")
    private @Nullable Integer listedGroup;

    @Option(
            names = "--member",
            paramLabel = "NAME",
            description = "List only this member's nodes. All are still judged.")
    private @Nullable String listedMember;

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (sumsUp && (json || isListAskedFor())) {
            throw new CommandException("Give --summary without --json, --all, --group or --member.");
        }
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
            ExchangeStatus exchange = ask(client);
            if (!knewAllGroups && exchange.healthOf(GroupTree.ROOT).isCertifying() && knowsAllGroups.join()) {
                exchange = ask(client);
            }
            Optional<String> only = profile.onlyMember();
            if (only.isPresent()) {
                print(new ExchangeStatus(
                        exchange.roster,
                        exchange.nodes.stream()
                                .filter(node -> node.memberName().equals(only.get()))
                                .toList()));
                throw new CommandException("Only " + only.get() + " was asked, which cannot show whether a group"
                        + " certifies. Leave out --only-member for that.");
            }
            print(exchange);
            return judge(client, exchange, app.credential().app().member(), knowsAllGroups);
        }
    }

    private boolean isListAskedFor() {
        return listsAll || listedGroup != null || listedMember != null;
    }

    private boolean isSummary(ExchangeStatus exchange) {
        return sumsUp || (exchange.nodes.size() > MOST_NODES_LISTED && !isListAskedFor());
    }

    private void print(ExchangeStatus exchange) throws IOException {
        Roster roster = exchange.roster;
        if (listedGroup != null
                && (listedGroup < 0 || listedGroup >= roster.groups().size())) {
            throw new CommandException("There is no group " + listedGroup + ". The groups are 0 to "
                    + (roster.groups().size() - 1) + ".");
        }
        Integer member = listedMember == null ? null : ProfileOptions.memberNamed(roster, listedMember);
        List<MemberStatus> listed = exchange.nodes.stream()
                .filter(node -> (listedGroup == null || node.group() == listedGroup)
                        && (member == null || node.member() == member))
                .toList();
        if (json) {
            System.out.println(
                    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(listed));
        } else if (isSummary(exchange)) {
            new StatusTables(exchange).printSummary();
        } else {
            new StatusTables(exchange).printNodes(listed);
        }
    }

    private int judge(
            TallyClient client, ExchangeStatus exchange, int ownSeat, CompletableFuture<Boolean> knowsAllGroups) {
        Roster roster = exchange.roster;
        var notes = new GroupNotes(roster, isSummary(exchange) || listedGroup != null || listedMember != null);
        boolean isOwnShareFull = false;
        for (int group = 0; group < roster.groups().size(); group++) {
            GroupHealth health = exchange.healthOf(group);
            notes.add(
                    group,
                    health.describe()
                            + exchange.faultsBorneBy(group)
                            + health.advice().map(advice -> " " + advice).orElse(""));
            Optional<String> load = ReplicaLoad.warningAt(
                    GroupLoads.replicaPercent(health, roster.group(group).maxFaulty()));
            if (load.isPresent()) {
                notes.add(group, "NEARLY FULL. " + load.get() + " " + ReplicaLoad.ADVICE);
            }
            for (int member : health.membersWithFullShares()) {
                isOwnShareFull |= member == ownSeat;
                notes.add(
                        group,
                        "SHARE FULL. " + roster.memberName(member)
                                + " has used up its share of the disks, so its apps' messages are"
                                + " refused. Nothing is lost. Room comes back as its messages expire, or once a quorum shortens a"
                                + " retention, deletes a topic or raises `retained-bytes`. `tally limit list` shows the shares.");
            }
        }
        notes.print();
        boolean isAnyBehind = exchange.healthOf(GroupTree.ROOT).isCertifying()
                && knowsAllGroups.join()
                && reportGroupsBehind(client, notes);
        if (isOwnShareFull
                || isAnyBehind
                || !new ExchangeStatus(client.roster(), exchange.nodes).allCertifyWithin(GroupHealth.HALTED_MILLIS)) {
            return 1;
        }
        if (!knowsAllGroups.join()) {
            throw new CommandException(
                    "No quorum confirmed the governance log, so there may be groups that were not asked.");
        }
        List<Integer> doubted = IntStream.range(0, roster.groups().size())
                .filter(group -> !exchange.healthOf(group).needsNoLiar())
                .boxed()
                .toList();
        String topic = null;
        for (int group : doubted) {
            topic = TestMessage.publish(client, roster.memberName(ownSeat), group, profile.timeout());
        }
        if (topic != null) {
            System.err.println("A test message for " + (doubted.size() == 1 ? "group " : "each of the groups ")
                    + StatusTables.rangesOf(doubted) + " was acknowledged, in " + topic + ".");
        }
        return 0;
    }

    /** Returns true if there is one. With a single group, the quorum that confirmed the governance log has it. */
    private static boolean reportGroupsBehind(TallyClient client, GroupNotes notes) {
        List<Integer> behind = client.roster().groups().size() == 1
                ? List.of()
                : client.governance()
                        .groupsBehind(Duration.ofSeconds(GOVERNANCE_PATIENCE_SECONDS))
                        .join()
                        .value();
        behind.forEach(group -> notes.add(
                group,
                "BEHIND. No quorum there says that it has stored"
                        + " the latest decisions, so revoked apps and retired keys may still count there. Its nodes must be up,"
                        + " and reach the peer ports of the groups above them."));
        notes.print();
        return !behind.isEmpty();
    }

    /**
     * While a publish or a sync is late but not yet overdue, it is too early to say, so this waits to see what becomes of it. So it does
     * while a node hears a quorum that has not answered here.
     */
    private ExchangeStatus ask(TallyClient client) throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(GroupHealth.HALTED_MILLIS);
        while (true) {
            List<MemberStatus> nodes = client.status(false).join();
            var exchange = new ExchangeStatus(client.roster(), nodes);
            boolean isTooEarly = exchange.allCertifyWithin(GroupHealth.HALTED_MILLIS)
                    ? !exchange.allCertifyWithin(LATE_MILLIS) || exchange.hasASyncOlderThan(LATE_MILLIS)
                    : profile.onlyMember().isEmpty() && exchange.hasAGroupSaidToBeWellUnseen();
            if (!isTooEarly || System.nanoTime() - deadline >= 0) {
                return exchange;
            }
            Thread.sleep(LATE_MILLIS / 2);
        }
    }
}
