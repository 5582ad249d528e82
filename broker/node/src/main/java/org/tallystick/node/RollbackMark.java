package org.tallystick.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.LostNameException;
import org.tallystick.storage.device.StorageException;

/**
 * Lets a node see for itself that its data folder has been restored or emptied (P7). A peer can show that too, but not if the peers
 * have been restored with it, and the group would then give acknowledged offsets to other messages (P1, P2).
 *
 * <p>A running node raises a count in the data folder, and only once that is synced, in a mark outside it. So no crash leaves the
 * folder's count below the mark's, and a restore does. Without its mark a folder cannot show that it is the latest, since a snapshot
 * of a volume is like the original in everything. So it then counts as restored, and no node starts that cannot write its mark.
 *
 * <p>The count speaks only for its own file. So the mark also states how far the journal has been synced, and a folder whose journal ends
 * before that counts as restored too.
 */
public final class RollbackMark {
    /** A snapshot of a running node goes unnoticed only if the machine lost its power within this time afterwards. */
    static final Duration PERIOD = Duration.ofSeconds(2);

    static final String SUFFIX = ".count";

    /** The second number is not used. */
    private static final Pattern LINE = Pattern.compile("tallystick-count-1 ([0-9]{18}) [0-9]{18}\n");

    /** It follows the first line. A release that knows only that line leaves it behind, so it holds only for the count that it names. */
    private static final Pattern JOURNAL_LINE = Pattern.compile("\ntallystick-journal-1 ([0-9]{18}) ([0-9]{18})\n");

    private static final String INSIDE = "count";
    private static final int DIGITS = 18;

    /** The frame's number ends the text, but for a line break. */
    private static final int FRAME_POSITION = textOf(0, 0).length() - DIGITS - 1;

    private final Path folder;
    private final Path inside;
    private final Path outside;
    private final Consumer<String> warnings;
    private long count;

    /** Null until {@link #settle}. */
    private @Nullable Store store;

    private boolean hasWarned;
    private boolean isReplaced;

    public RollbackMark(NodeConfig config, Consumer<String> warnings) {
        folder = config.dataFolder();
        inside = folder.resolve(INSIDE);
        outside = fileOf(config);
        this.warnings = warnings;
    }

    public static Path fileOf(NodeConfig config) {
        return config.markFolder().resolve(config.seatName() + SUFFIX);
    }

    /** @throws ConfigException if the node could not keep its mark in that file */
    static void requireWritable(Path mark) {
        if (Files.exists(mark)
                ? !Files.isRegularFile(mark) || !Files.isWritable(mark)
                : !Files.isWritable(mark.toAbsolutePath().getParent())) {
            throw new ConfigException(
                    "This node cannot write " + mark + ", by which it notices that its data folder has been restored."
                            + " No data was changed. Set \"markFolder\" to a lasting folder that it may write, outside the data folder.");
        }
    }

    static boolean hasCounted(Path dataFolder) {
        return Files.exists(dataFolder.resolve(INSIDE));
    }

    /** Whether anything shows that this node has counted before. */
    boolean hasBegun() {
        return Files.exists(inside) || Files.exists(outside);
    }

    /** Only for a {@link FirstStart}. It is atomic, since half a mark would count as a lost one. */
    void begin() throws IOException {
        if (Files.exists(outside.resolveSibling("."))) {
            requireWritable(outside);
        }
        AtomicFile.write(outside, textOf(0, 0).getBytes(StandardCharsets.ISO_8859_1), AtomicFile.FOR_ALL);
    }

    /** It changes nothing. */
    public boolean showsTheLatestFolder() {
        try {
            return follows(read(outside), read(inside).orElse(0));
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** The same for a folder that is open, whose journal it can check too. */
    public boolean showsTheLatest(Store opened) throws IOException {
        return showsTheLatestFolder() && opened.lastFrame() >= markedFrame();
    }

    /** A crash leaves the mark one step behind. One that is further behind has not followed this folder. */
    private static boolean follows(OptionalLong mark, long own) {
        return mark.isPresent() && mark.getAsLong() <= own && mark.getAsLong() >= own - 1;
    }

    /** Returns the state to go on from. If the folder is an old one, the journal first records that it has forgotten votes. */
    public synchronized RecoveredState settle(Store store, RecoveredState stored) {
        try {
            long own = read(inside).orElse(0);
            OptionalLong mark = read(outside);
            boolean isBehindMark = own < mark.orElse(0) || store.lastFrame() < markedFrame();
            boolean isOld = isBehindMark || !follows(mark, own);
            requireWritable(outside);
            RecoveredState state = isOld ? stored.afterRollback() : stored;
            if (isOld) {
                store.awaitRoom();
                store.appendAndSync(List.of(new JournalRecord.Amnesia(true), state.recovery()));
                warnings.accept("This node's disk is empty or older than its last vote, "
                        + (isBehindMark
                                ? "as " + outside + " shows"
                                : "or may be, since " + outside + " is missing or outdated")
                        + ". It votes again once a quorum of the others has let it rejoin. If too few of them remember their"
                        + " votes, publishing stays halted until the members run `tally recover`. See docs/guides/recovery.md."
                        + (mark.isEmpty() && stored.partitions().isEmpty()
                                ? " If the group has never run, see \"The first start\" in docs/guides/deploy.md."
                                : ""));
            }
            // A crash before this leaves the folder looking as old as it did.
            this.store = store;
            count = Math.max(own, mark.orElse(0));
            create(inside);
            create(outside);
            // Or the copy that this folder was restored from would now match the mark.
            count++;
            write(inside, count);
            write(outside, count);
            return state;
        } catch (IOException e) {
            throw StorageException.cannotUse(folder.toString(), e);
        }
    }

    record Following(FileChannel file) implements AutoCloseable {
        @Override
        public void close() {
            try {
                file.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /**
     * From now until the result is closed, each sync of the journal also writes its frame into the mark. That is not synced, but outlasts a
     * kill. So no vote leaves before the mark shows a journal without it to be an old one (P1). Call it after {@link #settle}.
     */
    Following followEachSync(Store settled) {
        try {
            FileChannel file = FileChannel.open(outside, StandardOpenOption.WRITE);
            settled.afterEachSync(() -> {
                String digits = Long.toString(settled.lastFrame());
                byte[] padded = ("0".repeat(DIGITS - digits.length()) + digits).getBytes(StandardCharsets.ISO_8859_1);
                try {
                    var _ = file.write(ByteBuffer.wrap(padded), FRAME_POSITION);
                } catch (IOException toldByTheNextAdvance) {
                    // The mark is then as far behind as after a power cut.
                }
            });
            return new Following(file);
        } catch (IOException e) {
            throw StorageException.cannotUse(outside.toString(), e);
        }
    }

    /**
     * Makes every copy of the folder so far an old one. It does nothing before {@link #settle}.
     *
     * @throws StorageException if such a copy has been put in the folder's place, where it must stay an old one
     */
    synchronized void advance() {
        try {
            if (isReplaced || store == null) {
                return;
            }
            isReplaced = Files.notExists(inside) || read(inside).orElse(count) < count;
            if (isReplaced) {
                throw new StorageException(
                        "The data folder " + folder + " was restored or removed while this node ran, so it stops."
                                + " Start it again once the folder is complete.");
            }
            write(inside, count + 1);
            write(outside, ++count);
        } catch (IOException e) {
            if (!hasWarned) {
                hasWarned = true;
                warnings.accept(
                        "This node cannot keep its count, so at its next start it may take its data folder for a restored one: "
                                + e
                                + ". Set \"markFolder\" to a lasting folder that it may write, outside the data folder.");
            }
        }
    }

    /**
     * A file that has taken a journal's name may be a copy from just before its last votes. So the mark must state those before the node
     * stops. The next start then goes on if the copy is whole, and otherwise knows that it has forgotten votes.
     */
    Thread.UncaughtExceptionHandler before(Thread.UncaughtExceptionHandler stop) {
        return (thread, failure) -> {
            try {
                if (failure.getCause() instanceof LostNameException) {
                    advance();
                }
            } finally {
                stop.uncaughtException(thread, failure);
            }
        };
    }

    private void create(Path file) throws IOException {
        write(file, count);
        try (var parent = FileChannel.open(file.toAbsolutePath().getParent())) {
            parent.force(true);
        }
    }

    private static String textOf(long count, long frame) {
        return String.format(
                Locale.ROOT,
                "tallystick-count-1 %018d %018d\ntallystick-journal-1 %018d %018d\n",
                count,
                0,
                count,
                frame);
    }

    /** In place, in one sector and always of one length, so that it needs no free space and holds up no other sync. */
    private void write(Path file, long count) throws IOException {
        Files.writeString(
                file,
                textOf(count, store == null ? 0 : store.lastFrame()),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DSYNC);
    }

    /** Empty if it is missing or damaged. */
    private static OptionalLong read(Path file) throws IOException {
        Matcher line = LINE.matcher(contentsOf(file));
        return line.lookingAt() ? OptionalLong.of(Long.parseLong(line.group(1))) : OptionalLong.empty();
    }

    /** The journal's last frame when the mark was written, or 0 if it does not say. */
    private long markedFrame() throws IOException {
        Matcher line = JOURNAL_LINE.matcher(contentsOf(outside));
        return line.find() && Long.parseLong(line.group(1)) == read(outside).orElse(-1)
                ? Long.parseLong(line.group(2))
                : 0;
    }

    private static String contentsOf(Path file) throws IOException {
        return Files.isRegularFile(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    }
}
