package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ConfigException;
import org.tallystick.node.NodeConfig;
import picocli.CommandLine.Option;

/**
 * Lets one command take a step of a recovery for several groups. Each group is recovered by itself, in a folder of its own. If they are
 * several, those lie in the folder that the members pass around, as group-N.
 */
final class RecoveryGroups {
    private static final String PREFIX = "group-";

    interface Step {
        void takeIn(int group, Path folder) throws IOException;
    }

    @Option(
            names = "--groups",
            paramLabel = "LIST",
            description = "Which of the node's groups, as in 0-3,7, or `all`. Default: those that the folder has.")
    private @Nullable String chosen;

    /** By group, the folders that this one holds. Empty if it is one group's own. */
    static SortedMap<Integer, Path> within(Path folder) throws IOException {
        var byGroup = new TreeMap<Integer, Path>();
        if (Files.isDirectory(folder) && !hasReports(folder)) {
            try (Stream<Path> entries = Files.list(folder)) {
                entries.filter(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
                        .filter(entry -> entry.getFileName().toString().matches(PREFIX + "(0|[1-9][0-9]{0,3})"))
                        .forEach(entry -> byGroup.put(
                                Integer.valueOf(entry.getFileName().toString().substring(PREFIX.length())), entry));
            }
        }
        return byGroup;
    }

    private static boolean hasReports(Path folder) throws IOException {
        try (DirectoryStream<Path> reports = Files.newDirectoryStream(folder, "*.report")) {
            return reports.iterator().hasNext();
        }
    }

    /** For a step that needs no node. A lone folder counts as that of group -1, since only its files can tell. */
    static void inEachFolder(Path folder, Step step) throws IOException {
        SortedMap<Integer, Path> byGroup = within(folder);
        inEach(byGroup.isEmpty() ? Map.of(-1, folder) : byGroup, step);
    }

    /** A report halts its group, so of several groups none reports unless it is named. */
    Map<Integer, Path> toReport(Path config, Path folder) throws IOException {
        List<Integer> groups = named(config);
        boolean hasParts = groups.size() > 1 || !within(folder).isEmpty();
        if (hasParts && Files.isDirectory(folder) && hasReports(folder)) {
            throw new CommandException("Nothing was done, because " + folder + " is the folder of one group's recovery."
                    + " Name that group with --groups, or choose a new folder.");
        }
        var byGroup = new TreeMap<Integer, Path>();
        groups.forEach(group -> byGroup.put(group, hasParts ? folder.resolve(PREFIX + group) : folder));
        if (hasParts && byGroup.values().stream().anyMatch(Files::isSymbolicLink)) {
            throw new CommandException(
                    "Nothing was done, because a group's part of " + folder + " is a link. Delete it.");
        }
        return byGroup;
    }

    /** For a step that needs no recovery's folder. */
    Map<Integer, Path> alone(Path config) {
        var byGroup = new TreeMap<Integer, Path>();
        named(config).forEach(group -> byGroup.put(group, config));
        return byGroup;
    }

    /** The node's groups that are being recovered in this folder. */
    Map<Integer, Path> underWay(Path config, Path folder) throws IOException {
        SortedMap<Integer, Path> byGroup = within(folder);
        if (byGroup.isEmpty()) {
            named(config).forEach(group -> byGroup.put(group, folder));
        } else {
            byGroup.keySet().retainAll(namedOrAll(config));
        }
        return byGroup;
    }

    List<Integer> namedOrAll(Path config) {
        return chosen == null || chosen.equals("all")
                ? NodeConfig.groupsIn(config)
                : GroupList.parse("--groups", chosen);
    }

    private List<Integer> named(Path config) {
        List<Integer> groups = namedOrAll(config);
        if (chosen == null && groups.size() > 1) {
            throw new CommandException("Nothing was done. This node has the groups " + StatusTables.rangesOf(groups)
                    + ". Name those that are being recovered with --groups, or pass --groups all.");
        }
        return groups;
    }

    /** A group that is refused holds up no other. */
    static void inEach(Map<Integer, Path> byGroup, Step step) throws IOException {
        if (byGroup.isEmpty()) {
            throw new CommandException("Nothing was done, because the folder has none of the groups that this node"
                    + " lists. If you have taken them off its list, name them with --groups.");
        }
        var refused = new ArrayList<Integer>();
        for (Map.Entry<Integer, Path> each : byGroup.entrySet()) {
            if (byGroup.size() == 1) {
                step.takeIn(each.getKey(), each.getValue());
                return;
            }
            System.out.println("Group " + each.getKey() + ":");
            try {
                step.takeIn(each.getKey(), each.getValue());
            } catch (ConfigException | CommandException e) {
                refused.add(each.getKey());
                RecoverCommand.note("Group " + each.getKey() + ": " + e.getMessage());
            }
        }
        if (!refused.isEmpty()) {
            throw new CommandException("This step is not done for the groups " + StatusTables.rangesOf(refused)
                    + ". It is for any others. Mend what is said above, and run it again.");
        }
    }
}
