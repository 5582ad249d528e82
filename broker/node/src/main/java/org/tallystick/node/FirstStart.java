package org.tallystick.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.tallystick.config.ConfigException;
import org.tallystick.config.Folders;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.ReadOnlyStore;
import org.tallystick.storage.device.OverlayDisk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.history.LocalLog;
import org.tallystick.storage.journal.FolderStamp;

/**
 * Decides whether a node that has no {@link RollbackMark} has never had one. A founding looks just like the loss of every machine, and
 * an upgrade from level 1 like a restore of that level's backups. If all members mistook those, the group would give acknowledged
 * offsets to other messages (P1, P2).
 *
 * <p>So a first start takes a <em>permit</em>: a file that is made with the node's keys, and used up before its first vote. It states
 * its own inode and date of birth, so that no copy from a backup counts. An empty one, which only an operator makes, always does.
 */
public final class FirstStart {
    private static final String SUFFIX = ".first-start";

    private final NodeConfig config;
    private final RollbackMark mark;
    private final Path stamp;

    /** For a node that cannot delete a file beside its keys. */
    private final Path permitBesideMark;

    private final List<Path> permits;

    public FirstStart(NodeConfig config) {
        this.config = config;
        mark = new RollbackMark(config, _ -> {});
        stamp = config.dataFolder().resolve(FolderStamp.FILE);
        permitBesideMark = config.markFolder().resolve(config.seatName() + SUFFIX);
        permits = List.of(permitBesideMark, Path.of(config.keyFile() + SUFFIX));
    }

    /** For keys that have just been made on their own machine. */
    public static void permitInPlace(Path keyFile) {
        Path permit = permit(keyFile);
        try {
            // A file system without dates of birth gives this one in their place.
            FileTime made = Files.getLastModifiedTime(permit);
            Files.writeString(permit, identityOf(permit), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.setLastModifiedTime(permit, made);
        } catch (IOException e) {
            throw cannotWrite(permit, e);
        }
    }

    /** For keys that are made in one place for all members, and may yet be copied to their machines. */
    public static Path permit(Path keyFile) {
        Path permit = Path.of(keyFile + SUFFIX);
        try {
            return Files.write(permit, new byte[0]);
        } catch (IOException e) {
            throw cannotWrite(permit, e);
        }
    }

    private static ConfigException cannotWrite(Path permit, IOException cause) {
        return new ConfigException("Cannot write " + permit + ": " + cause, cause);
    }

    /**
     * Gives the node its first mark if that is due, and uses up every permit. Call it before the data folder is opened.
     *
     * @throws ConfigException as {@link #isDue} does, or if the mark would not last
     */
    public void admit() {
        MarkPlace.ON_THIS_MACHINE.requireLasting(config.markFolder(), config.dataFolder());
        try {
            if (isDue()) {
                mark.begin();
            }
            // A crash before this leaves a mark and a permit, and no vote.
            for (Path permit : permits) {
                if (Files.exists(permit) && Files.isWritable(folderOf(permit))) {
                    Files.delete(permit);
                    try (var folder = FileChannel.open(folderOf(permit))) {
                        folder.force(true);
                    }
                }
            }
        } catch (IOException e) {
            throw StorageException.cannotUse(config.dataFolder().toString(), e);
        }
    }

    /**
     * Makes the checks of {@link #admit}, and changes nothing.
     *
     * @throws ConfigException if one fails, or if a candidate would start as a member that has lost its disk
     */
    void rehearse() throws IOException {
        MarkPlace.ON_THIS_MACHINE.requireLasting(config.markFolder(), config.dataFolder());
        if (Files.exists(config.markFolder())) {
            RollbackMark.requireWritable(RollbackMark.fileOf(config));
        }
        if (!isDue() && config.isCandidate()) {
            throw new ConfigException(
                    mark.hasBegun()
                            ? "This node has run as a member before, as " + RollbackMark.fileOf(config)
                                    + " or its data folder shows,"
                                    + " so it would count as one that has lost its disk. Have the seat proposed anew, with new keys and a new data folder,"
                                    + " and delete that file."
                            : "This node has no permit for its first start, so it would count as a member that has lost its disk."
                                    + " A copy of the permit does not count. If these keys have never voted, and no other machine will use them, run `: > "
                                    + config.keyFile() + SUFFIX + "`.");
        }
    }

    /** @throws ConfigException if only the operator can tell, or the permit cannot be used up */
    boolean isDue() throws IOException {
        Seat seat = config.seat();
        // It may have filled its folder as a candidate, which signs nothing.
        boolean isNewSeat =
                seat.member() >= seat.roster().seatHistory().founders().size();
        if (mark.hasBegun()) {
            return false;
        } else if (config.isCandidate()) {
            return hasPermit();
        } else if (isNewSeat || !Files.exists(stamp)) {
            // Later keys of a seat join a group that has voted before them.
            return seat.roster().keyPeriods(seat.groupId(), seat.member()).size() == 1 && hasPermit();
        } else if (!isOfLevelOne(config.dataFolder())) {
            return false;
        } else if (hasPermit() || hasLoggedInPlace()) {
            return true;
        }
        throw new ConfigException("The data folder " + config.dataFolder()
                + " is of level 1, and nothing here shows whether it is the latest or a backup. No data was changed."
                + " If this node has never run from any later folder, run `touch " + permitBesideMark
                + "`. Otherwise run `touch " + RollbackMark.fileOf(config)
                + "`, and it will count as restored. Then start the node again.");
    }

    private boolean hasPermit() throws IOException {
        for (Path permit : permits) {
            if (Files.isRegularFile(permit)
                    && (Files.size(permit) == 0
                            || Files.readString(permit, StandardCharsets.ISO_8859_1)
                                    .equals(identityOf(permit)))) {
                if (!Files.isWritable(folderOf(permit))) {
                    throw new ConfigException("This is the node's first start, and it cannot delete " + permit
                            + ", which must serve only once. No data was changed. Delete that file, run `touch "
                            + permitBesideMark + "`, and start the node again.");
                }
                return true;
            }
        }
        return false;
    }

    public static boolean isOfLevelOne(Path dataFolder) throws IOException {
        if (RollbackMark.hasCounted(dataFolder) || !Files.exists(dataFolder.resolve(FolderStamp.FILE))) {
            return false;
        }
        Path scratch = Files.createTempDirectory("tally-stamp");
        try (var disk = OverlayDisk.open(dataFolder, scratch)) {
            return FolderStamp.isOfLevelOne(disk);
        } finally {
            Folders.delete(scratch);
        }
    }

    /**
     * Level 1 made no permits. But no copy of a file keeps its ctime, so a stamp that is older than a batch beside it was not copied
     * here. A snapshot keeps it, but then the mark's own volume has been rolled back, which no node can notice at any level.
     */
    private boolean hasLoggedInPlace() throws IOException {
        Object volume = Files.getAttribute(stamp, "unix:dev");
        if (!volume.equals(Files.getAttribute(config.markFolder(), "unix:dev"))) {
            return false;
        }
        Path scratch = Files.createTempDirectory("tally-stamp");
        try (var store = new ReadOnlyStore(config.dataFolder(), config.seat().roster(), scratch, _ -> {})) {
            LocalLog logs = store.history().localLog();
            long loggedMillis = logs.partitions().stream()
                    .mapToLong(id -> logs.head(id).timeMillis())
                    .max()
                    .orElse(0);
            return changedMillis(stamp) < loggedMillis && changedMillis(config.keyFileInUse()) < loggedMillis;
        } finally {
            Folders.delete(scratch);
        }
    }

    private static long changedMillis(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
    }

    private static String identityOf(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime") + "\n";
    }

    private static Path folderOf(Path file) {
        return file.toAbsolutePath().resolveSibling(".");
    }
}
