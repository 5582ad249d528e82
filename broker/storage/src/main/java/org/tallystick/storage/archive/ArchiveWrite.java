package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SharedWork;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;

/** Writes incoming blocks into new history files. One thread does it, and others may join in, taking a file each. */
final class ArchiveWrite {
    private final List<FutureTask<HistoryFile>> files = new ArrayList<>();
    private final Queue<IncomingBlock> unread = new ConcurrentLinkedQueue<>();

    /** @param fileBytes about the most that a file takes */
    ArchiveWrite(
            Disk disk,
            SpareFiles spareFiles,
            Disk.Reader journal,
            AppNumbers apps,
            long firstNumber,
            List<IncomingBlock> incoming,
            int fileBytes) {
        var byClass = new TreeMap<Integer, List<IncomingBlock>>();
        incoming.forEach(block -> byClass.computeIfAbsent(block.retentionClass(), _ -> new ArrayList<>())
                .add(block));
        for (List<IncomingBlock> together : byClass.values()) {
            // Files of equal size, so that each fits the spare that another leaves.
            long total = together.stream().mapToLong(IncomingBlock::batchBytes).sum();
            long share = Math.ceilDiv(total, Math.max(1, Math.ceilDiv(total, fileBytes)));
            boolean fitsSpare = share >= fileBytes / 2;
            for (int from = 0, to = 0; from < together.size(); from = to) {
                for (long bytes = 0; to < together.size() && bytes < share; to++) {
                    bytes += together.get(to).batchBytes();
                }
                List<IncomingBlock> contents = together.subList(from, to);
                long number = firstNumber + files.size();
                files.add(new FutureTask<>(() -> write(
                        new HistoryFile.Writer(
                                disk, fitsSpare ? spareFiles.take(SpareFiles.Kind.HISTORY) : null, number),
                        contents,
                        new JournalCopier(journal, apps))));
            }
        }
    }

    int fileCount() {
        return files.size();
    }

    /** Writes the files that no other thread has begun. */
    void work() throws IOException {
        for (FutureTask<HistoryFile> file : files) {
            file.run();
            if (file.isDone()) {
                var _ = SharedWork.resultOf(file);
            }
        }
    }

    /** Works, waits for those who joined in, and returns the files in the order of their numbers. */
    List<HistoryFile> finish() throws IOException {
        work();
        var written = new ArrayList<HistoryFile>();
        for (FutureTask<HistoryFile> file : files) {
            written.add(SharedWork.resultOf(file));
        }
        return written;
    }

    /** After {@link #finish}: those that were written as damaged, and can be read now that the device has taken a write. */
    List<IncomingBlock> readableAfterAll(JournalCopier journal) throws IOException {
        var readable = new ArrayList<IncomingBlock>();
        var bytes = new ByteWriter();
        for (IncomingBlock block : unread) {
            encode(block, journal, bytes.clear());
            if (bytes.size() > 0) {
                readable.add(block);
            }
        }
        return readable;
    }

    private HistoryFile write(HistoryFile.Writer file, List<IncomingBlock> contents, JournalCopier journal)
            throws IOException {
        var bytes = new ByteWriter();
        var lifetime = FileLifetime.NONE;
        for (IncomingBlock block : contents) {
            encode(block, journal, bytes.clear());
            if (bytes.size() == 0) {
                unread.add(block);
            }
            file.add(block.start(), block.batchCount(), block.batchBytes(), bytes);
            lifetime = lifetime.orLater(block.lifetime());
        }
        return file.finish(lifetime, 0);
    }

    /** Writes a file whose blocks point into segments that were kept for it. */
    static HistoryFile writePlaces(
            HistoryFile.Writer file, List<IncomingBlock> contents, JournalSpan span, long keptBytes)
            throws IOException {
        var bytes = new ByteWriter();
        var lifetime = FileLifetime.NONE;
        for (IncomingBlock block : contents) {
            ((IncomingBlock.JournalSource) block.source()).writePlacesTo(bytes.clear(), span.firstSegment());
            Checksums.append(bytes, 0);
            file.addScattered(block.start(), block.batchCount(), block.batchBytes(), bytes);
            lifetime = lifetime.orLater(block.lifetime());
        }
        return file.finish(lifetime, keptBytes);
    }

    private static void encode(IncomingBlock block, JournalCopier journal, ByteWriter out) throws IOException {
        try {
            block.source().writeTo(out, journal);
            Checksums.append(out, 0);
        } catch (MalformedException damaged) {
            // An empty block reads as damaged, so readers and the scrub report it until it is repaired.
            out.clear();
        }
    }
}
