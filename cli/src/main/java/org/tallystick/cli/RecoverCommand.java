package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.recovery.NodeRecovery;
import org.tallystick.node.recovery.OldFolder;
import org.tallystick.node.recovery.RecoveryFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = {
            "Resume publishing after too many nodes of one group have lost or restored their disks.",
            "The members pass one folder around, and a quorum of their authorities signs. Read docs/guides/recovery.md first."
        },
        synopsisSubcommandLabel = "STEP",
        subcommands = {RecoverSignCommand.class, RecoverRescueCommand.class, RecoverOpenCommand.class})
final class RecoverCommand {
    static final String FOLDER = "The recovery's folder, with the other members' files.";
    static final String CONFIG = "The configuration of the node, whose groups in question must be stopped.";
    static final String FROM =
            "A backup of the data folder, to read too. It is not changed. Folders that were set aside are read anyway.";

    // Off by default, because what only the object store holds is then missing from the plan. It lets a node report and
    // supply whose store is lost for good, or holds a lost branch. The gain was not measured. See
    // journal/a-list-of-sources.md.
    private static final String WITHOUT_COLD =
            "Leave the object store out, because it is lost for good or `sign` says so.";

    @Command(
            name = "set-aside",
            description =
                    "If another step asks for it: rename the node's data folder, so that it goes on with an empty one. `supply` and `rescue` still read it.")
    void setAside(
            @Parameters(paramLabel = "CONFIG", description = CONFIG) Path config,
            @Option(
                            names = "--number",
                            paramLabel = "N",
                            required = true,
                            description = "That of the recovery under way.")
                    int number,
            @Mixin RecoveryGroups groups)
            throws IOException {
        RecoveryGroups.inEach(
                groups.alone(config),
                (group, _) -> System.out.println(
                        "The data folder is now "
                                + OldFolder.setAside(NodeConfig.read(config, group), number)
                                        .path()
                                + ". Keep it until this recovery is over, and its lost messages are rescued.\n"
                                + "Before you start the node, run `tally recover report`, or `tally recover enact` if the plan is signed."));
    }

    @Command(
            description =
                    "1. Each operator: write the node's report. The node then votes on nothing until a recovery is enacted.")
    void report(
            @Parameters(paramLabel = "CONFIG", description = CONFIG) Path config,
            @Parameters(paramLabel = "FOLDER", description = "Where to write it.") Path folder,
            @Option(
                            names = "--number",
                            paramLabel = "N",
                            required = true,
                            description =
                                    "The same for all members, and above that of any earlier attempt. The first is 1.")
                    int number,
            @Option(names = "--without-cold", description = WITHOUT_COLD) boolean skipsCold,
            @Mixin RecoveryGroups groups)
            throws IOException {
        RecoveryGroups.inEach(
                groups.toReport(config, folder),
                (group, own) -> report(nodeOf(config, group, own, !skipsCold), number));
    }

    private static void report(NodeRecovery node, int number) throws IOException {
        NodeRecovery.Reported reported = node.report(number);
        System.out.println("Wrote " + node.reportFile() + ", report " + reported.hash() + ". Send it to every member.\n"
                + "Partitions with batches: " + reported.partitions() + ". The roster's epoch: " + reported.epoch()
                + ". If either is wrong, mend the configuration or the roster, and report again.\n"
                + "This node will not vote until recovery " + number
                + ", or a later one, is enacted on it. Meanwhile you can start it to serve readers.");
    }

    @Command(
            description =
                    "If `sign` asks for it: write the batches that too few others hold, or another group's copy of the governance log.")
    void supply(
            @Parameters(paramLabel = "CONFIG", description = CONFIG) Path config,
            @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
            @Option(names = "--from", paramLabel = "DIR", description = FROM) @Nullable List<Path> from,
            @Option(names = "--without-cold", description = WITHOUT_COLD) boolean skipsCold,
            @Mixin RecoveryGroups groups)
            throws IOException {
        List<Path> backups = Objects.requireNonNullElse(from, List.of());
        Map<Integer, Path> underWay = groups.underWay(config, folder);
        Path ofRoot = RecoveryGroups.within(folder).get(GroupTree.ROOT);
        var copies = new TreeMap<Integer, Path>();
        if (ofRoot != null) {
            groups.namedOrAll(config).stream()
                    .filter(group ->
                            group != GroupTree.ROOT && (group <= GroupTree.MAX_CHILDREN || underWay.containsKey(group)))
                    .forEach(group -> copies.put(group, ofRoot));
        }
        RecoveryGroups.Step step = (group, own) -> supply(nodeOf(config, group, own, !skipsCold), own, backups);
        try {
            if (!underWay.isEmpty() || copies.isEmpty()) {
                RecoveryGroups.inEach(underWay, step);
            }
        } finally {
            if (!copies.isEmpty()) {
                RecoveryGroups.inEach(copies, step);
            }
        }
    }

    private static void supply(NodeRecovery node, Path folder, List<Path> backups) throws IOException {
        long bytes = node.supply(RecoveryReceipts.in(folder, node.roster()).values(), backups);
        System.out.println(
                "Wrote " + node.batchesFile() + ", " + SafeText.count(bytes, "byte") + ". Send it to every member.");
    }

    @Command(
            description =
                    "3. Each operator, also of a node that did not report: apply the signed recovery to the node's data.")
    void enact(
            @Parameters(paramLabel = "CONFIG", description = CONFIG) Path config,
            @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder,
            @Mixin RecoveryGroups groups)
            throws IOException {
        RecoveryGroups.inEach(groups.underWay(config, folder), (group, own) -> enact(nodeOf(config, group, own, true)));
    }

    private static void enact(NodeRecovery node) throws IOException {
        NodeRecovery.Enacted enacted = node.enact();
        System.out.println("Recovery " + enacted.plan().number() + " of group "
                + enacted.plan().group() + " is enacted on this node, by plan "
                + enacted.plan().fingerprint() + ".");
        if (!enacted.isExcused()) {
            System.out.println(
                    "This run excuses no forgotten votes, because the plan holds no waiting report of this very disk."
                            + " If the node has forgotten any, it rejoins in the ordinary way.");
        }
        if (enacted.plan().lossCount() > 0) {
            System.out.println(
                    "The plan has a LOSS. Before you start the node, run `tally recover rescue`, which saves those"
                            + " of the lost messages that are still intact here.");
        }
        System.out.println("Start the node. Once publishing has resumed, one member runs `tally recover record`.");
    }

    @Command(
            description =
                    "4. Any one member, once publishing has resumed: put the recovery's plan in the governance log.")
    void record(
            @Parameters(paramLabel = "FOLDER", description = FOLDER) Path folder, @Mixin GovernanceOptions governance)
            throws IOException {
        // The record is longer than an ordinary app may log.
        var _ = governance.authority();
        try (TallyClient client = governance.connect()) {
            Roster roster = GovernanceSource.valueOf(
                    client.governance().read(Catalog::roster).join());
            RecoveryGroups.inEachFolder(folder, (_, own) -> {
                RecoveryPlan plan = client.governance()
                        .record(new RecoveryFolder(own, roster).approvedRecovery())
                        .join()
                        .plan();
                System.out.println(
                        "Recovery " + plan.number() + " of group " + plan.group() + " is in the governance log.");
            });
        }
    }

    @Command(description = "Show the recoveries in the governance log, who was missing from each, and what was lost.")
    void list(@Mixin GovernanceOptions governance) {
        governance.show(
                RecoverCommand::describeAll,
                lines -> System.out.println(
                        lines.isEmpty() ? "The governance log holds no recovery." : String.join("\n", lines)));
    }

    private static List<String> describeAll(Catalog catalog) {
        List<ApprovedRecovery> all = catalog.recoveries().all();
        var lines = new ArrayList<String>();
        all.forEach(recovery -> lines.addAll(describe(recovery, catalog)));
        if (catalog.recovery() > 0
                && all.stream()
                        .map(ApprovedRecovery::plan)
                        .noneMatch(plan -> plan.group() == GroupTree.ROOT && plan.number() == catalog.recovery())) {
            lines.add("Recovery " + catalog.recovery()
                    + " of group 0. Its plan has not been recorded: run `tally recover record`.");
        }
        return lines;
    }

    private static List<String> describe(ApprovedRecovery recovery, Catalog catalog) {
        RecoveryPlan plan = recovery.plan();
        Roster whenLogged = catalog.roster().asOf(catalog.recoveries().epochWhenLogged(plan));
        Roster roster = whenLogged.asOf(recovery.signedIn(whenLogged).orElseThrow());
        List<Integer> signers = recovery.approvals().stream()
                .map(ApprovedRecovery.Approval::member)
                .toList();
        List<Integer> missing = plan.missingIn(roster);
        var lines = new ArrayList<>(List.of(
                "Recovery " + plan.number() + " of group " + plan.group() + ", plan " + plan.fingerprint(),
                "  Signed by: " + SafeText.memberNames(roster, signers)
                        + (roster.epoch() == whenLogged.epoch()
                                ? ""
                                : ", with the keys of epoch " + roster.epoch()
                                        + ", not all of which were still in use when it was recorded"),
                "  Missing reports: " + (missing.isEmpty() ? "none" : SafeText.memberNames(roster, missing)),
                "  Partitions with a loss: " + plan.lossCount()));
        for (RecoveryPlan.Loss loss : plan.losses()) {
            String topic = catalog.topicOf(loss.partition())
                    .map(found -> " (" + found.name() + "/" + found.indexOf(loss.partition()) + ")")
                    .orElse("");
            lines.add("  " + describe(loss) + topic);
        }
        return lines;
    }

    static String describe(RecoveryPlan.Loss loss) {
        return "LOSS  kept to height " + loss.keptHeight() + ", though a quorum voted for "
                + (loss.provenHeight() > loss.keptHeight() ? "height " : "a rival batch at height ")
                + loss.provenHeight()
                + ", in "
                + (loss.partition() == Catalog.GOVERNANCE_PARTITION
                        ? "the governance log"
                        : "partition ID " + loss.partition());
    }

    private static NodeRecovery nodeOf(Path config, int group, Path folder, boolean usesCold) {
        return new NodeRecovery(NodeConfig.read(config, group), folder, usesCold, RecoverCommand::note);
    }

    static void note(String text) {
        System.err.println(SafeText.printable(text));
    }
}
