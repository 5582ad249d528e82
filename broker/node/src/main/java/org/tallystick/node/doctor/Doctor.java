package org.tallystick.node.doctor;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdStore;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.ColdConfig;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.Preflight;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.transport.FileLimit;

/** Runs every check on one node's machine, for all its groups. It changes nothing, and is safe while the node runs. */
public final class Doctor {
    /** What is found of these holds for every group. */
    private static final Set<String> OF_THE_MACHINE = Set.of("disk", "open files");

    private Doctor() {}

    /** @param profile any app's, with which to ask the other nodes who they are and what time it is */
    public static List<Finding> examine(Path configFile, @Nullable ClientProfile profile) {
        List<Integer> groups;
        try {
            groups = NodeConfig.groupsIn(configFile);
        } catch (ConfigException e) {
            return List.of(badFiles(e));
        }
        List<CompletableFuture<List<Finding>>> byGroup = groups.stream()
                .map(group -> CompletableFuture.supplyAsync(
                        () -> examine(configFile, group, groups, profile), Thread::startVirtualThread))
                .toList();
        var groupsByFinding = new LinkedHashMap<Finding, Set<Integer>>();
        for (int i = 0; i < groups.size(); i++) {
            for (Finding finding : byGroup.get(i).join()) {
                groupsByFinding.computeIfAbsent(finding, _ -> new TreeSet<>()).add(groups.get(i));
            }
        }
        return groupsByFinding.entrySet().stream()
                .map(found -> found.getValue().size() == groups.size()
                                || OF_THE_MACHINE.contains(found.getKey().subject())
                        ? found.getKey()
                        : found.getKey().inGroups(found.getValue()))
                .toList();
    }

    private static Finding badFiles(ConfigException problem) {
        return Finding.problem(
                "files",
                String.valueOf(problem.getMessage()),
                "The node will not start. Mend that and run this again: the other checks need these files.");
    }

    private static List<Finding> examine(
            Path configFile, int group, List<Integer> groups, @Nullable ClientProfile profile) {
        NodeConfig config;
        try {
            config = NodeConfig.readEvenAsACandidate(configFile, group);
        } catch (ConfigException e) {
            return List.of(badFiles(e));
        }
        Optional<RunningNode> running = RunningNode.find(config);
        var findings = new ArrayList<>(keys(config, configFile));
        running.map(RunningNode::finding)
                .or(() -> RunningNode.absenceOf(config, groups))
                .ifPresent(findings::add);
        running.flatMap(RunningNode::load).ifPresent(findings::add);
        try {
            if (running.isEmpty()) {
                Preflight.requireFolders(config);
            }
        } catch (ConfigException e) {
            findings.add(Finding.problem(
                    "start",
                    String.valueOf(e.getMessage()),
                    "The node will not " + (config.isCandidate() ? "vote" : "start")
                            + " as this user until that is mended."));
        }
        MemberChecks.Outcome members = MemberChecks.run(config, profile);
        findings.addAll(PortChecks.ofOwn(config, running.isPresent(), members.ownNodeAnswers()));
        findings.addAll(PortChecks.ofPeers(config.seat()));
        findings.add(ClockChecks.ofKernel());
        findings.addAll(members.findings());
        SecretCheck.run(
                        config,
                        members.needsSecret(),
                        running.filter(RunningNode::refusesItsSecret).isPresent())
                .ifPresent(findings::add);
        if (group == groups.getFirst()) {
            findings.addAll(DiskChecks.run(config.dataFolder(), groups.size()));
        }
        if (config.cold() != null) {
            findings.add(coldHistory(config.cold(), config.seat(), running.flatMap(RunningNode::doubtAboutItsStore)));
        }
        findings.add(openFiles(
                running.isPresent() ? "The node" : "A node started from this shell",
                running.map(RunningNode::openFileLimit).orElseGet(FileLimit::ofThisProcess),
                groups.size() * config.maxClients(),
                groups.size() * OpenFiles.besidesClients(config.seat().size())));
        return findings;
    }

    /** Reading the configuration has checked them. */
    private static List<Finding> keys(NodeConfig config, Path configFile) {
        Finding good = Finding.ok(
                "keys",
                "The key file is private"
                        + (config.isCandidate() ? "" : ", and holds the keys of " + config.memberName())
                        + ". The roster is the one with your fingerprint, and every member has signed it.");
        Path authority = configFile.resolveSibling("authority.key");
        if (!Files.exists(authority)) {
            return List.of(good);
        }
        return List.of(
                good,
                Finding.warning(
                        "keys",
                        authority + " lies beside the node. Whoever breaks in here could sign for your member.",
                        "Move it to a machine with no network. No node needs it."));
    }

    private static Finding coldHistory(ColdConfig config, Seat seat, Optional<Finding> ofTheRunningNode) {
        try (ColdStore cold = config.open()) {
            cold.probe(seat);
            return ofTheRunningNode.orElseGet(() -> Finding.ok(
                    "cold store",
                    "The " + cold.objects() + " writes, reads, lists and deletes, and bears no other seal."));
        } catch (IOException e) {
            return Finding.problem(
                    "cold store",
                    (e instanceof FileSystemException ? e : e.getMessage()) + ".",
                    "Check \"cold\", and that the credentials may put, get, list and delete. Until then history stays on the disk, and what has left it cannot be read here.");
        }
    }

    static Finding openFiles(String whose, long limit, int maxClients, long reserved) {
        String text = whose + " may open " + limit + " files";
        String advice = "Raise the limit to " + (reserved + maxClients)
                + " (LimitNOFILE in its service, or `ulimit -n`), and restart it.";
        if (limit <= reserved) {
            return Finding.problem(
                    "open files", text + ", and its data and peers alone may need " + reserved + ".", advice);
        }
        if (limit < reserved + maxClients) {
            return Finding.warning(
                    "open files",
                    text + ", which leaves room for about " + (limit - reserved) + " of its " + maxClients
                            + " clients.",
                    advice + " If so many are enough, lower \"maxClients\".");
        }
        return Finding.ok("open files", text + ", which is enough for " + maxClients + " clients.");
    }
}
