package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;

/** The changes that recovery makes to the files. Each can be interrupted and done again. */
public final class JournalRepair {
    public static final String SET_ASIDE_PREFIX = "set-aside-";

    /** While this file exists, votes have been lost and the journal does not say so yet. */
    private static final String LOSS_MARKER = "votes-lost";

    private final Disk disk;

    public JournalRepair(Disk disk) {
        this.disk = disk;
    }

    /** A killed process leaves its last frame readable but perhaps not durable, and nothing may build on such a frame. */
    public void syncWhatIsThere() throws IOException {
        for (int segment : Segments.sizes(disk).keySet()) {
            disk.sync(Segments.name(segment));
        }
        disk.syncFolder();
    }

    public boolean isLossMarked() throws IOException {
        return disk.list().contains(LOSS_MARKER);
    }

    /** Comes before any step that destroys the evidence of a loss. */
    public void markLoss() throws IOException {
        if (!isLossMarked()) {
            disk.create(LOSS_MARKER);
            disk.syncFolder();
        }
    }

    public void unmarkLoss() throws IOException {
        disk.delete(LOSS_MARKER);
        disk.syncFolder();
    }

    /**
     * Makes {@code last} the end of the journal, durably, so that no byte of a torn frame is there to meet a later one.
     * It leaves exactly one more segment, which is empty.
     */
    public void cutAfter(FrameHeader last) throws IOException {
        int segment = Segments.segmentOf(last.end());
        if (isLossMarked()) {
            setAsideAfter(last);
        }
        NavigableMap<Integer, Long> sizes = Segments.sizes(disk);
        for (int needed = segment; needed <= segment + 1; needed++) {
            if (sizes.putIfAbsent(needed, 0L) == null) {
                disk.create(Segments.name(needed));
                disk.syncFolder();
            }
        }
        for (var later : sizes.tailMap(segment).entrySet()) {
            long keep = later.getKey() == segment ? Segments.offsetOf(last.end()) : 0;
            if (later.getValue() > keep) {
                disk.truncate(Segments.name(later.getKey()), keep);
                disk.sync(Segments.name(later.getKey()));
            }
        }
        // One at a time from the end, so that a crash leaves no gap that would look like a loss.
        for (int spare : sizes.descendingMap().headMap(segment + 1).keySet()) {
            disk.delete(Segments.name(spare));
            disk.syncFolder();
        }
    }

    /** What lies behind the damage may be the only copy of acknowledged messages (P1). Call it before {@link #cutAfter}. */
    public void copyDamagedSegment(FrameHeader last) throws IOException {
        String segment = Segments.fileOf(last.end());
        List<String> files = disk.list();
        if (files.contains(segment) && !files.contains(prefixAfter(last) + segment)) {
            var copy = new ImmutableFile(disk, prefixAfter(last) + segment, null);
            long size = disk.size(segment);
            for (long at = 0; at < size; at += Limits.MIB) {
                copy.append(new ByteWriter()
                        .raw(BadSectors.readAround(disk, segment, at, (int) Math.min(Limits.MIB, size - at))));
            }
            copy.finish();
        }
    }

    /** The journal goes on under the same names, so later damage needs another prefix. */
    public static String prefixAfter(FrameHeader last) {
        return SET_ASIDE_PREFIX + last.sequence() + "-";
    }

    /** The journal's segments come last, in their order. */
    public static List<String> setAsideFiles(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(file -> file.startsWith(SET_ASIDE_PREFIX))
                .sorted(Comparator.comparing(
                        (String file) -> file.replaceFirst(SET_ASIDE_PREFIX + "(?:[0-9]+-(?=journal))?", "")))
                .toList();
    }

    private void setAsideAfter(FrameHeader last) throws IOException {
        for (var later :
                Segments.sizes(disk).tailMap(Segments.segmentOf(last.end()) + 1).entrySet()) {
            if (later.getValue() > 0) {
                String file = Segments.name(later.getKey());
                disk.rename(file, prefixAfter(last) + file);
            }
        }
        disk.syncFolder();
    }
}
