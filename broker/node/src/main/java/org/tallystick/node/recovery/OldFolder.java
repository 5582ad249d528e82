package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.node.FirstStart;
import org.tallystick.node.NodeConfig;
import org.tallystick.storage.device.FolderLock;
import org.tallystick.storage.journal.FolderStamp;

/**
 * A data folder from which the node no longer runs, and which may hold the only copy of any log (P1).
 *
 * @param number of the recovery for which it was set aside
 */
public record OldFolder(Path path, int number) {
    private static final String INFIX = ".before-recovery-";

    /** Renames the node's data folder, so that it goes on with an empty one. */
    public static OldFolder setAside(NodeConfig config, int number) throws IOException {
        RecoveryPlan.requireNumber(number);
        Path data = dataFolderOf(config);
        if (!Files.exists(data.resolve(FolderStamp.FILE))) {
            throw new ConfigException("Nothing was done, because " + data + " holds no data of a node.");
        }
        if (FolderLock.isHeld(data)) {
            throw new ConfigException("Nothing was done, because a node is running in " + data + ". Stop it first.");
        }
        // The folder may be all that knows the latest roster, and whether the node has ever started (P7).
        new FirstStart(config).admit();
        config.keepRosterInDataFolder();
        Path old = Path.of(data + INFIX + number);
        for (int copy = 2; Files.exists(old); copy++) {
            old = Path.of(data + INFIX + number + "-" + copy);
        }
        try {
            Files.move(data, old, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ConfigException(
                    "Nothing was done, because " + data + " cannot be renamed to " + old + " (" + e
                            + "). Move all that it holds to another folder, and name that with --from when you supply and rescue."
                            + " Report with --without-cold if it holds a branch that was given up.",
                    e);
        }
        try (var parent = FileChannel.open(old.resolveSibling("."))) {
            parent.force(true);
        }
        return new OldFolder(old, number);
    }

    /** Those that were set aside, and then these. A backup of several groups may lack this one, or hold folders of it that were set aside. */
    static List<OldFolder> allOf(NodeConfig config, List<Path> backups, Consumer<String> notes) throws IOException {
        Path data = dataFolderOf(config);
        var found = new ArrayList<>(setAsideFrom(data));
        for (Path backup : backups) {
            Path ofTheGroup = backup.resolve("group-" + config.seat().groupId());
            Path own = Files.isDirectory(ofTheGroup) ? ofTheGroup : backup;
            List<OldFolder> within = setAsideFrom(ofTheGroup);
            within.stream().filter(old -> !found.contains(old)).forEach(found::add);
            if (own.equals(backup) && hasGroups(backup) && !Files.exists(backup.resolve(FolderStamp.FILE))) {
                if (within.isEmpty()) {
                    notes.accept(
                            backup + " has no folder of group " + config.seat().groupId() + ".");
                }
                continue;
            } else if (!Files.exists(own.resolve(FolderStamp.FILE))) {
                throw new ConfigException("Nothing was done, because " + own + " is not a node's data folder.");
            }
            Path real = own.toRealPath();
            found.removeIf(old -> old.path.equals(real));
            if (!Files.exists(data) || !Files.isSameFile(real, data)) {
                found.add(new OldFolder(real, Integer.MAX_VALUE));
            }
        }
        return found;
    }

    private static List<OldFolder> setAsideFrom(Path data) throws IOException {
        var name = Pattern.compile(Pattern.quote(data.getFileName() + INFIX) + "([0-9]{1,4})(-[0-9]+)?");
        var found = new ArrayList<OldFolder>();
        if (Files.isDirectory(data.resolveSibling("."))) {
            try (Stream<Path> siblings = Files.list(data.resolveSibling(".").normalize())) {
                for (Path sibling : siblings.sorted().toList()) {
                    Matcher matcher = name.matcher(sibling.getFileName().toString());
                    if (matcher.matches()) {
                        found.add(new OldFolder(sibling.toRealPath(), Integer.parseInt(matcher.group(1))));
                    }
                }
            }
        }
        return found;
    }

    private static boolean hasGroups(Path backup) throws IOException {
        if (!Files.isDirectory(backup)) {
            return false;
        }
        try (DirectoryStream<Path> groups = Files.newDirectoryStream(backup, "group-[0-9]*")) {
            return groups.iterator().hasNext();
        }
    }

    /** What a finished recovery has lost of it was shown and rescued then, and must not be sent a third time (P4). */
    boolean isDoneWith(int lastEnacted) {
        return number <= lastEnacted;
    }

    String whyItIsLeftOut() {
        return path
                + " is not read, because its number is that of a finished recovery. If it is needed, name it with --from.";
    }

    private static Path dataFolderOf(NodeConfig config) {
        return config.dataFolder().toAbsolutePath().normalize();
    }
}
