package org.tallystick.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.PublicFiles;
import org.tallystick.ledger.roster.NodeEntry;

/** The public files of one member's nodes, each of which has the keys of one group or of several. */
final class NodeFiles {
    private NodeFiles() {}

    /** @param groups each file's, or null if those that name none follow on from the files before them */
    static SortedMap<Integer, NodeEntry> byGroup(List<Path> files, @Nullable List<Integer> groups) {
        if (groups != null
                && (groups.size() != files.size()
                        || groups.stream()
                                        .filter(group -> group >= 0)
                                        .distinct()
                                        .count()
                                != files.size())) {
            throw new CommandException(
                    "Nothing was proposed: --group must name a different group for each file, such as 0,2.");
        }
        var byGroup = new TreeMap<Integer, NodeEntry>();
        for (int i = 0; i < files.size(); i++) {
            Path file = files.get(i);
            if (groups != null) {
                byGroup.put(groups.get(i), PublicFiles.readNode(file, groups.get(i)));
                continue;
            }
            PublicFiles.readGroups(file, byGroup.isEmpty() ? 0 : byGroup.lastKey() + 1)
                    .forEach((group, node) -> {
                        if (byGroup.put(group, node) != null) {
                            throw new CommandException("Nothing was done, because " + file
                                    + " and an earlier file both have" + " keys for group " + group
                                    + ". Give each machine groups of its own, with `tally keys node --groups`.");
                        }
                    });
        }
        return byGroup;
    }

    /** One for each group, from 0. */
    static List<NodeEntry> fromGroupZero(List<Path> files) {
        SortedMap<Integer, NodeEntry> byGroup = byGroup(files, null);
        if (byGroup.lastKey() != byGroup.size() - 1) {
            throw new CommandException("Nothing was written, because the files have keys for the groups "
                    + StatusTables.rangesOf(List.copyOf(byGroup.keySet()))
                    + ". They must count from 0, with none left out.");
        }
        return List.copyOf(byGroup.values());
    }
}
