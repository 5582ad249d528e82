package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;

/**
 * Deletes history files whose blocks are all trimmed. Where a few blocks would keep a large file alive, as those of a
 * quiet partition with a limit by size do, it moves them to a new file first, less their trimmed batches.
 */
final class SpaceReclaimer {
    /**
     * How many blocks of files that stay one run looks at, among those due first and again among all the rest. It counts
     * blocks, so that a crowd of small files does not keep it from the large ones.
     */
    private static final int LOOKS = 8192;

    private static final int LOOKS_FOR_A_FILE = 64;
    private static final long NEWS_MILLIS = 60_000;

    /**
     * A turn ends after this many files have been freed, or after one file's worth of bytes has been moved. A day's files
     * expire together, and an archive pass that waited for them all would stop publishing (P8). It is more than a pass
     * writes, so that freeing keeps up even if one pass follows another.
     */
    private static final int FILES_PER_TURN = 16;

    /** Three archive passes. */
    private static final int FILES_OF_A_RESERVE = 12;

    private static final long NO_FILE = -1;

    private final Disk disk;
    private final int fileBytes;
    private final ArchiveIndex index;
    private final Archive archive;
    private final BlockTrimmer blockTrimmer;
    private ArchiveIndex.FileKey roving = ArchiveIndex.FileKey.FIRST;
    private ArchiveIndex.FileKey nextToCheck = ArchiveIndex.FileKey.FIRST;
    private ArchiveIndex.FileKey nextToSort = ArchiveIndex.FileKey.FIRST;
    private long changesAtLastRun = -1;
    private long millisAtLastRun;
    private boolean hadRoomAtLastRun = true;
    private long timesShortOfRoom;
    private boolean isTrimming;
    private boolean hasPutOff;
    private long newsAtLapStart;
    private long newsSeenEverywhere = -1;
    private int freedInTurn;
    private long movedInTurnBytes;
    private long beingMoved = NO_FILE;
    private boolean isStopped;

    private record Move(BlockEntry block, @Nullable BlockSuffix suffix) {
        long bytes() {
            return block.start().rows().length
                    + (long) (suffix != null ? suffix.bytes().size() : block.storedBytes());
        }
    }

    SpaceReclaimer(Disk disk, ArchiveIndex index, Archive archive, int fileBytes) {
        this.disk = disk;
        this.fileBytes = fileBytes;
        this.index = index;
        this.archive = archive;
        this.blockTrimmer = new BlockTrimmer(archive, index);
    }

    /** @param files how many have been written so far */
    void run(TrimState trimmed, long files) throws IOException {
        // Once it has been round all files with nothing new, an idle node does no more looking.
        long changes = trimmed.trimmedBytes() + files;
        boolean hasRoom = archive.hasRoom();
        timesShortOfRoom += hadRoomAtLastRun && !hasRoom ? 1 : 0;
        hadRoomAtLastRun = hasRoom;
        // Time and a shortage count too, since they change what is worth moving.
        long news = changes + timesShortOfRoom + trimmed.newestMillis() / NEWS_MILLIS;
        if (news == newsSeenEverywhere) {
            return;
        }
        // On a node that falls idle the store's clock stops, so waiting for a file to expire must not last for ever.
        isTrimming = changes != changesAtLastRun || trimmed.newestMillis() != millisAtLastRun;
        millisAtLastRun = trimmed.newestMillis();
        changesAtLastRun = changes;
        hasPutOff &= !roving.equals(ArchiveIndex.FileKey.FIRST);
        // Two sweeps: one over the files that expire first, and one that moves round all the rest, because a limit by
        // size or a jump to a peer's trim point can free any file.
        ArchiveIndex.FileKey afterDue = sweep(ArchiveIndex.FileKey.FIRST, trimmed);
        if (roving.equals(ArchiveIndex.FileKey.FIRST)) {
            roving = afterDue;
            newsAtLapStart = news;
        }
        roving = roving.equals(ArchiveIndex.FileKey.FIRST) ? roving : sweep(roving, trimmed);
        if (roving.equals(ArchiveIndex.FileKey.FIRST) && !hasPutOff) {
            newsSeenEverywhere = newsAtLapStart;
        }
    }

    /** Returns where to go on: the first file again, once it has seen the last. */
    private ArchiveIndex.FileKey sweep(ArchiveIndex.FileKey from, TrimState trimmed) throws IOException {
        ArchiveIndex.FileKey next = from;
        for (int looks = 0; looks < LOOKS && mayGoOn(); ) {
            Optional<ArchiveIndex.FileKey> file = index.fileFrom(next);
            if (file.isEmpty()) {
                return ArchiveIndex.FileKey.FIRST;
            }
            FileSummary summary = index.summary(file.get())
                    .or(() -> directoryOf(file.get().file()).map(FileSummary::of))
                    .orElse(null);
            if (summary == null || !free(file.get(), summary.withKeptBytesOn(disk), trimmed)) {
                looks += LOOKS_FOR_A_FILE
                        + (summary == null ? 0 : summary.items().size());
            }
            next = file.get().next();
        }
        return next;
    }

    void stop() {
        isStopped = true;
    }

    /** Gives way if its turn is over. */
    private boolean mayGoOn() {
        if (freedInTurn >= FILES_PER_TURN || movedInTurnBytes >= fileBytes) {
            freedInTurn = 0;
            movedInTurnBytes = 0;
            archive.giveWay();
        }
        return !isStopped;
    }

    private boolean free(ArchiveIndex.FileKey key, FileSummary file, TrimState trimmed) throws IOException {
        List<FileSummary.Item> needed = stayingOf(file, trimmed);
        if (!needed.isEmpty()) {
            long now = trimmed.newestMillis();
            boolean isWhole = needed.size() == file.items().size();
            if ((isTrimming && file.lifetime().isExpiringAt(now))
                    || (isWhole && file.keptBytes() > 0 && !file.isMostlyWaste() && archive.isDiskTight())) {
                hasPutOff = true;
                return false;
            }
            Map<FileSummary.Item, BlockSuffix> suffixes = blockTrimmer
                    .cutToFit(key.file(), needed, mostBytesWorthMoving(file, trimmed), trimmed)
                    .orElse(null);
            if (suffixes == null
                    || (suffixes.isEmpty() && file.keptBytes() == 0 && isWhole)
                    || !move(key.file(), needed, suffixes, file.lifetime(), () -> mayGoOnMoving(key.file()))) {
                return false;
            }
        }
        delete(key, file);
        return true;
    }

    /** What remains of a file is moved if it takes no more than this. */
    private long mostBytesWorthMoving(FileSummary file, TrimState trimmed) {
        long bytes = file.bytes() / (file.lifetime().isDyingAt(trimmed.newestMillis()) ? 16 : 2);
        // On a full disk nothing is published until space is freed, so any gain is worth a move. A deleted topic may
        // have
        // only a small part of each file.
        boolean isAnyGainEnough = !archive.hasRoom()
                && file.items().stream()
                        .anyMatch(block -> block.firstHeight() <= trimmed.startHeight(block.partition())
                                || !trimmed.isNeeded(block.partition(), block.firstHeight(), block.lastHeight()));
        return isAnyGainEnough ? Math.max(bytes, file.leastBytes() - 1) : bytes;
    }

    /** Makes up for one archive pass that had no time to sort, unless its data is about to expire. */
    void sortNext(TrimState trimmed, DiskBudget budget) throws IOException {
        ArchiveIndex.FileKey key = budget.isTight() || !mayGoOn()
                ? null
                : index.unsortedFrom(nextToSort).orElse(null);
        FileSummary file = key == null ? null : index.summary(key).orElse(null);
        if (key != null
                && file != null
                && file.lifetime().isWorthSortingAt(trimmed.newestMillis())
                && hasRoomFor(file.bytes())) {
            // It is read once and written once.
            if (!budget.spend(2 * file.bytes())) {
                return;
            }
            KeptSegments.warm(disk, key.file());
            if (move(key.file(), neededOf(file, trimmed), Map.of(), file.lifetime(), () -> mayGoOnMoving(key.file()))) {
                delete(key, file);
            }
        }
        nextToSort = key == null ? ArchiveIndex.FileKey.FIRST : key.next();
    }

    private static List<FileSummary.Item> neededOf(FileSummary file, TrimState trimmed) {
        return file.items().stream()
                .filter(block -> trimmed.isNeeded(block.partition(), block.firstHeight(), block.lastHeight()))
                .toList();
    }

    /** A file's blocks become safe in cold history one after another. To move the rest meanwhile would write much of it again. */
    private List<FileSummary.Item> stayingOf(FileSummary file, TrimState trimmed) {
        List<FileSummary.Item> needed = neededOf(file, trimmed);
        long coolingMillis = trimmed.coolingMillis();
        boolean isCooling =
                coolingMillis > 0 && trimmed.newestMillis() < file.lifetime().newestMillis() + coolingMillis;
        return needed.isEmpty() || !isCooling
                ? needed
                : file.items().stream()
                        .filter(block -> block.lastHeight() > trimmed.startHeight(block.partition()))
                        .toList();
    }

    /**
     * Checks the next file's directory, and copies its blocks to a new file if that is damaged. Only a rebuild of the index
     * needs a directory, and by then it would be too late. Returns false once it has been round all files.
     */
    boolean checkNextDirectory(Consumer<String> notes) throws IOException {
        ArchiveIndex.FileKey key = index.fileFrom(nextToCheck).orElse(null);
        nextToCheck = key == null ? ArchiveIndex.FileKey.FIRST : key.next();
        if (key != null && key.file() != beingMoved && directoryOf(key.file()).isEmpty()) {
            FileSummary file = index.summary(key).orElse(null);
            if (file != null && move(key.file(), file.items(), Map.of(), file.lifetime(), () -> true)) {
                delete(key, file);
                notes.accept("The scrub found the directory of " + disk.describe(HistoryFile.NAMES.name(key.file()))
                        + " damaged, and has written the file anew. Nothing is lost. Check the disk.");
            }
        }
        return key != null;
    }

    /** Sets aside each file that has blocks beyond a partition's head, once its other blocks have a copy elsewhere. */
    void setAsideBeyond(IntToLongFunction headHeights) throws IOException {
        for (var key = index.fileFrom(ArchiveIndex.FileKey.FIRST);
                key.isPresent();
                key = index.fileFrom(key.get().next())) {
            long number = key.get().file();
            FileSummary file = index.summary(key.get())
                    .or(() -> directoryOf(number).map(FileSummary::of))
                    .orElse(null);
            if (file == null) {
                continue;
            }
            List<FileSummary.Item> kept = file.items().stream()
                    .filter(block -> block.lastHeight() <= headHeights.applyAsLong(block.partition()))
                    .toList();
            if (kept.size() < file.items().size()) {
                copyWhateverTheRoom(number, kept, file.lifetime());
                archive.setAside(number);
                index.remove(key.get(), file.items());
            }
        }
    }

    /** The file must not stay in use, so this may take the reserve. If it fails, so does the start, and the next one tries again. */
    private void copyWhateverTheRoom(long from, List<FileSummary.Item> blocks, FileLifetime lifetime)
            throws IOException {
        var moves = new ArrayDeque<Move>();
        for (FileSummary.Item item : blocks) {
            // A block without an entry cannot be read now either. The scrub has it fetched again.
            BlockEntry block = index.block(from, item).orElse(null);
            if (block != null && !hasNewerCopy(block)) {
                moves.add(new Move(block, null));
            }
        }
        while (!moves.isEmpty() && exists(from)) {
            if (!writeFile(moves, fileBytes, lifetime)) {
                throw new IOException("reads of " + HistoryFile.NAMES.name(from) + " fail and succeed by turns");
            }
        }
    }

    private void delete(ArchiveIndex.FileKey key, FileSummary file) throws IOException {
        // The file goes first: an entry left behind is tidied up next time, but a file would stay for ever.
        archive.retire(key.file());
        index.remove(key, file.items());
        freedInTurn++;
    }

    /**
     * Returns whether all the blocks now have a copy in other files.
     *
     * @param suffixes what to write instead of some of the blocks; the others are copied as they are
     * @param mayGoOn asked between files
     */
    private boolean move(
            long from,
            List<FileSummary.Item> needed,
            Map<FileSummary.Item, BlockSuffix> suffixes,
            FileLifetime lifetime,
            BooleanSupplier mayGoOn)
            throws IOException {
        var moves = new ArrayList<Move>();
        for (FileSummary.Item item : needed) {
            BlockEntry block = index.block(from, item).orElse(null);
            if (block == null) {
                return false;
            } else if (!hasNewerCopy(block)) {
                moves.add(new Move(block, suffixes.get(item)));
            }
        }
        long bytes = moves.stream().mapToLong(Move::bytes).sum();
        if (!exists(from) || !hasRoomFor(bytes)) {
            return false;
        }
        // Kept segments can hold a whole journal, which unpacks to several times its size.
        long bytesEach = isOneFile(bytes) ? Long.MAX_VALUE : fileBytes;
        for (var rest = new ArrayDeque<>(moves); !rest.isEmpty(); ) {
            if (!writeFile(rest, bytesEach, lifetime)) {
                hasPutOff = true;
                return false;
            }
            if (!rest.isEmpty() && !mayGoOn.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns false if a block could not be read for its copy, and can be now that the device has taken a write. Then it was the
     * device that failed for a moment, and the original must stay until it has been copied again.
     */
    private boolean writeFile(Queue<Move> moves, long maxBytes, FileLifetime lifetime) throws IOException {
        HistoryFile.Writer file = archive.newFile();
        var bytes = new ByteWriter();
        var unread = new ArrayList<BlockEntry>();
        long written = 0;
        while (written < maxBytes && !moves.isEmpty()) {
            Move move = moves.remove();
            BlockEntry block = move.block();
            BlockSuffix suffix = move.suffix();
            if (suffix != null) {
                file.add(suffix.start(), suffix.batchCount(), suffix.batchBytes(), suffix.bytes());
            } else {
                boolean isSound = archive.blockAt(block).copyTo(bytes.clear());
                file.add(block.start(), block.batchCount(), block.batchBytes(), bytes);
                if (!isSound) {
                    unread.add(block);
                }
            }
            written += move.bytes();
        }
        archive.adopt(file.finish(lifetime, 0));
        movedInTurnBytes += written;
        for (BlockEntry block : unread) {
            if (archive.blockAt(block).copyTo(bytes.clear())) {
                return false;
            }
        }
        return true;
    }

    /** A move that was cut short leaves such copies, and each new attempt would add to them. One counts only if it can be read. */
    private boolean hasNewerCopy(BlockEntry block) throws IOException {
        BlockEntry copy = index.newestEndingLike(block).orElse(block);
        if (copy.file() == block.file()
                || copy.batchCount() < block.batchCount()
                || copy.start().skippedTo() != block.start().skippedTo()) {
            return false;
        }
        try {
            return archive.blockAt(copy).readAll().batches().size() == copy.batchCount();
        } catch (IOException | MalformedException damage) {
            return false;
        }
    }

    private boolean isOneFile(long bytes) {
        return bytes <= 2L * fileBytes;
    }

    /** Archive passes come in between the files of a long move, so that leaves room for them. */
    private boolean hasRoomFor(long bytes) throws IOException {
        boolean hasRoom = disk.freeBytes() - bytes >= (long) fileBytes * (isOneFile(bytes) ? 1 : FILES_OF_A_RESERVE);
        hasPutOff |= !hasRoom;
        return hasRoom;
    }

    /** Gives way in the middle of a move. */
    private boolean mayGoOnMoving(long file) {
        beingMoved = file;
        boolean mayGoOn = mayGoOn();
        beingMoved = NO_FILE;
        return mayGoOn;
    }

    private Optional<HistoryFile> directoryOf(long file) {
        try {
            return Optional.of(HistoryFile.read(disk, file));
        } catch (IOException | MalformedException e) {
            return Optional.empty();
        }
    }

    private boolean exists(long file) {
        return disk.exists(HistoryFile.NAMES.name(file));
    }
}
