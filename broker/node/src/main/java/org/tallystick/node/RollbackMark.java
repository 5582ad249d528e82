package org.tallystick.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;

/**
 * Lets a node see for itself that its data folder has been restored or emptied (P7). A peer can show that too, but not if the peers
 * have been restored with it, and the group would then give acknowledged offsets to other messages (P1, P2).
 *
 * <p>A running node raises a count in the data folder, and only once that is synced, in a mark outside it. So no crash leaves the
 * folder's count below the mark's, and a restore does. The mark may be missing because the machine is new, or because a container
 * keeps nothing but the data folder. The folder is a copy in the first case only, which the date of birth of one of its files tells.
 */
public final class RollbackMark {
    /** A snapshot of a running node goes unnoticed only if the node ran for less than this afterwards. */
    static final Duration PERIOD = Duration.ofSeconds(2);

    private static final Pattern LINE = Pattern.compile("tallystick-count-1 ([0-9]{18}) ([0-9]{18})\n");

    /** @param bornAtSeconds when the file system says that the data folder's stamp was made */
    private record Count(long value, long bornAtSeconds) {}

    private final Path folder;
    private final Path inside;
    private final Path outside;
    private final Consumer<String> warnings;
    private Count count = new Count(0, 0);
    private boolean hasWarned;

    public RollbackMark(NodeConfig config, Consumer<String> warnings) {
        folder = config.dataFolder();
        inside = folder.resolve("count");
        outside = fileOf(config);
        this.warnings = warnings;
    }

    public static Path fileOf(NodeConfig config) {
        return config.markFolder().resolve(config.seatName() + ".count");
    }

    /** Returns the state to go on from. If the folder is an old one, the journal first records that it has forgotten votes. */
    public synchronized RecoveredState settle(Store store, RecoveredState stored) {
        try {
            Count own = read(inside);
            Count mark = read(outside);
            long bornAtSeconds = Files.readAttributes(folder.resolve(FolderStamp.FILE), BasicFileAttributes.class)
                    .creationTime()
                    .toInstant()
                    .getEpochSecond();
            boolean isBehindMark = valueOf(own) < valueOf(mark);
            // A crash leaves the mark one step behind. One that is further behind has not followed this folder, and
            // shows nothing.
            boolean hasItsMark = mark != null && mark.value >= valueOf(own) - 1;
            boolean isOld = isBehindMark || (!hasItsMark && own != null && own.bornAtSeconds != bornAtSeconds);
            RecoveredState state = isOld ? stored.afterRollback() : stored;
            if (isOld) {
                store.awaitRoom();
                store.appendAndSync(List.of(new JournalRecord.Amnesia(true), state.recovery()));
                warnings.accept(
                        "This node's disk is empty or older than its last vote, "
                                + (isBehindMark
                                        ? "as " + outside + " shows"
                                        : "or may be, since " + folder + " is a copy and " + outside
                                                + " is missing or outdated")
                                + ". It votes again once a quorum of the others has let it rejoin. If too few of them remember their"
                                + " votes, publishing stays halted until the members run `tally recover`. See docs/guides/recovery.md.");
            }
            // A crash before this leaves the folder looking as old as it did.
            count = new Count(Math.max(valueOf(own), valueOf(mark)), bornAtSeconds);
            write(inside);
            return state;
        } catch (IOException e) {
            throw StorageException.cannotUse(folder.toString(), e);
        }
    }

    /** Makes every copy of the folder so far an old one. Call it only after {@link #settle}. */
    synchronized void advance() {
        count = new Count(count.value + 1, count.bornAtSeconds);
        try {
            write(inside);
            write(outside);
        } catch (IOException e) {
            if (!hasWarned) {
                hasWarned = true;
                warnings.accept(
                        "This node may not notice if its data folder is restored, because it cannot keep its count: "
                                + e
                                + ". Set \"markFolder\" to a lasting folder that it may write, outside the data folder.");
            }
        }
    }

    /** In place, in one sector and always of one length, so that it needs no free space and holds up no other sync. */
    private void write(Path file) throws IOException {
        Files.writeString(
                file,
                String.format(Locale.ROOT, "tallystick-count-1 %018d %018d\n", count.value, count.bornAtSeconds),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC);
    }

    /** Null if it is missing or damaged. */
    private static @Nullable Count read(Path file) throws IOException {
        Matcher line =
                LINE.matcher(Files.isRegularFile(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
        return line.lookingAt() ? new Count(Long.parseLong(line.group(1)), Long.parseLong(line.group(2))) : null;
    }

    private static long valueOf(@Nullable Count count) {
        return count == null ? 0 : count.value;
    }
}
