package org.tallystick.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.PackedBatch;
import org.tallystick.storage.journal.Segments;

/**
 * Journal segments that live on as history, because their batches were not copied. Those of {@code history-N} have the
 * second names {@code history-N.0} and so on, so the file system frees each when its last user is gone.
 */
final class KeptSegments {
    private static final Pattern NAME = Pattern.compile("(history-[0-9]+)\\.[0-9]+");

    private KeptSegments() {}

    static String name(long file, int index) {
        return HistoryFile.NAMES.name(file) + "." + index;
    }

    /** Those that are there, by rising index. Damage may have taken any of them. */
    static List<String> allOf(Disk disk, long file) throws IOException {
        String prefix = HistoryFile.NAMES.name(file) + ".";
        return disk.list().stream()
                .filter(name -> name.startsWith(prefix) && NAME.matcher(name).matches())
                .sorted(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    /** The incoming blocks that are to stay where they are in the journal, if any. */
    static List<IncomingBlock> choose(
            List<IncomingBlock> incoming,
            JournalSpan span,
            KeepPolicy keepPolicy,
            boolean isDiskTight,
            boolean isDiskBusy) {
        int percent = isDiskTight ? keepPolicy.tightPercent() : keepPolicy.percent();
        long leastBytes = isDiskTight ? 0 : keepPolicy.batchBytes();
        var byClass = new TreeMap<Integer, List<IncomingBlock>>();
        for (IncomingBlock block : incoming) {
            boolean isLarge = block.batchBytes() >= leastBytes * block.batchCount();
            if ((isLarge || (isDiskBusy && block.lifetime().isBrief()))
                    && block.source() instanceof IncomingBlock.JournalSource source
                    && source.isAllInJournal()) {
                byClass.computeIfAbsent(block.retentionClass(), _ -> new ArrayList<>())
                        .add(block);
            }
        }
        return byClass.values().stream()
                .filter(together ->
                        together.stream().mapToLong(IncomingBlock::batchBytes).sum() * 100 >= span.bytes() * percent)
                .findFirst()
                .orElse(List.of());
    }

    /** Names the segments durably, before the file that points into them exists. Returns false if the disk cannot. */
    static boolean keep(Disk disk, SpareFiles spareFiles, long file, JournalSpan span) throws IOException {
        // After a start from the older state file, the segment that ended with that file's last frame may have been
        // reused.
        if (!disk.exists(Segments.name(span.firstSegment()))) {
            return false;
        }
        for (int segment = span.firstSegment(); segment <= span.lastSegment(); segment++) {
            if (!disk.link(Segments.name(segment), name(file, segment - span.firstSegment()))) {
                retire(disk, spareFiles, file);
                return false;
            }
        }
        disk.syncFolder();
        return true;
    }

    /** The last segment is still growing, so it counts as no smaller than the first. */
    static long bytesIn(Disk disk, JournalSpan span) throws IOException {
        long bytes =
                Math.max(disk.size(Segments.name(span.firstSegment())), disk.size(Segments.name(span.lastSegment())));
        for (int segment = span.firstSegment(); segment < span.lastSegment(); segment++) {
            bytes += disk.size(Segments.name(segment));
        }
        return bytes;
    }

    /** The present size of those that were kept for a file. */
    static long bytesOf(Disk disk, long file) throws IOException {
        long bytes = 0;
        for (int index = 0; disk.exists(name(file, index)); index++) {
            bytes += disk.size(name(file, index));
        }
        return bytes;
    }

    /** Reads the segments in order, so that reading their batches partition by partition finds them in the page cache. */
    static void warm(Disk disk, long file) {
        var piece = ByteBuffer.allocate(256 * Limits.KIB);
        try {
            for (int index = 0; disk.exists(name(file, index)); index++) {
                long size = disk.size(name(file, index));
                for (long at = 0; at < size; at += piece.capacity()) {
                    disk.read(name(file, index), at, piece.clear());
                }
            }
        } catch (IOException e) {
            // If it matters, the read of a batch runs into it too.
        }
    }

    /** The file itself must be gone for good. What a crash leaves is for {@link #deleteOrphans}. */
    static void retire(Disk disk, SpareFiles spareFiles, long file) throws IOException {
        for (int index = 0; disk.exists(name(file, index)); index++) {
            spareFiles.retire(name(file, index), SpareFiles.Kind.SEGMENT);
        }
    }

    static void deleteOrphans(Disk disk) throws IOException {
        var files = new TreeSet<>(disk.list());
        for (String file : files) {
            Matcher kept = NAME.matcher(file);
            if (kept.matches() && !files.contains(kept.group(1))) {
                disk.delete(file);
                disk.syncFolder();
            }
        }
    }

    /** Reads the batches at these places, which count segments from the first that was kept, and checks each. */
    static List<ByteBuffer> read(Disk disk, AppNumbers apps, long file, long[] places, int[] lengths)
            throws IOException {
        var names = new HashMap<Integer, String>();
        var parts = new ArrayList<Disk.Part>(places.length);
        for (int i = 0; i < places.length; i++) {
            String name = names.computeIfAbsent(Segments.segmentOf(places[i]), index -> name(file, index));
            parts.add(new Disk.Part(name, Segments.offsetOf(places[i]), PackedBatch.mostBytesFor(lengths[i])));
        }
        if (parts.size() > 1) {
            disk.willRead(parts);
        }
        var batches = new ArrayList<ByteBuffer>(places.length);
        for (int i = 0; i < places.length; i++) {
            Disk.Part part = parts.get(i);
            byte[] record = read(disk, part);
            try {
                batches.add(PackedBatch.unpack(record, lengths[i], apps));
            } catch (MalformedException e) {
                throw new MalformedException(
                        e.getMessage() + " in " + disk.describe(part.file()) + ", byte " + part.position());
            }
        }
        return batches;
    }

    /** One batch, or only its unchecked header if it is damaged. */
    static ByteBuffer salvage(Disk disk, AppNumbers apps, long file, long place, int batchBytes) throws IOException {
        try {
            return read(disk, apps, file, new long[] {place}, new int[] {batchBytes})
                    .getFirst();
        } catch (MalformedException damaged) {
            Disk.Part part = partAt(file, place, batchBytes);
            if (!disk.exists(part.file())) {
                throw damaged;
            }
            return PackedBatch.unpackHeader(BadSectors.readAround(disk, part.file(), part.position(), part.length()));
        }
    }

    private static Disk.Part partAt(long file, long place, int batchBytes) {
        return new Disk.Part(
                name(file, Segments.segmentOf(place)), Segments.offsetOf(place), PackedBatch.mostBytesFor(batchBytes));
    }

    static BatchLocation locate(Disk disk, AppNumbers apps, long file, long place, int batchBytes) throws IOException {
        Disk.Part part = partAt(file, place, batchBytes);
        return new BatchLocation(part.file(), part.position(), PackedBatch.lengthOf(read(disk, part), apps));
    }

    private static byte[] read(Disk disk, Disk.Part part) throws IOException {
        byte[] record = new byte[part.length()];
        try {
            BadSectors.read(disk::read, part.file(), part.position(), ByteBuffer.wrap(record));
        } catch (IOException e) {
            MalformedException.require(disk.exists(part.file()), disk.describe(part.file()) + " is missing");
            throw e;
        }
        return record;
    }
}
