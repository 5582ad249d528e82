package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;

/** Reads the journal as a start finds it, and tells a torn end from lost data. It changes nothing. */
public final class JournalScanner {
    private static final int SEARCH_BYTES = 64 * Limits.KIB;

    private final Disk disk;
    private final long salt;
    private final NavigableMap<Integer, Long> sizes;

    /** Where a frame may begin whose read has failed. A later read may succeed, and must not make it pass for a torn one. */
    private final Set<Long> unreadable = ConcurrentHashMap.newKeySet();

    public JournalScanner(Disk disk, FolderStamp stamp) throws IOException {
        this.disk = disk;
        this.salt = stamp.salt();
        this.sizes = Segments.sizes(disk);
    }

    /** The header of the frame that follows {@code previous}, if there is one. */
    @Nullable
    FrameHeader headerAfter(FrameHeader previous) throws IOException {
        FrameHeader header = headerAt(previous.end());
        if (header == null) {
            header = headerAt(Segments.position(Segments.segmentOf(previous.end()) + 1, 0));
        }
        return header != null
                        && header.sequence() == previous.sequence() + 1
                        && exists(header.position(), header.frameBytes())
                ? header
                : null;
    }

    /** Empty unless it passes its checksum. Any thread may call this. */
    Optional<byte[]> intactBodyOf(FrameHeader header) throws IOException {
        byte[] body = readOfFrame(header.position(), FrameHeader.BYTES, header.bodyBytes());
        return Checksums.of(body, 0, body.length) == header.bodyChecksum() ? Optional.of(body) : Optional.empty();
    }

    private @Nullable FrameHeader intactAfter(FrameHeader previous) throws IOException {
        FrameHeader header = headerAfter(previous);
        return header != null && intactBodyOf(header).isPresent() ? header : null;
    }

    /** Whether a start from a state file that names {@code saved} would find that frame, and all up to {@code last}. */
    public boolean isWhole(FrameHeader saved, FrameHeader last) throws IOException {
        FrameHeader reached = saved.sequence() == 0 ? saved : headerAt(saved.position());
        while (reached != null && reached.sequence() < last.sequence()) {
            reached = intactAfter(reached);
        }
        return last.equals(reached);
    }

    public boolean goesOnAfter(FrameHeader last) throws IOException {
        return intactAfter(last) != null;
    }

    /** Describes the evidence, if any, that something was synced and is gone. This scanner must have found no frame after {@code last}. */
    public Optional<String> lossAfter(FrameHeader last) throws IOException {
        int missing = Segments.segmentOf(last.end());
        while (sizes.containsKey(missing)) {
            missing++;
        }
        if (missing == Segments.segmentOf(last.end())
                || missing < sizes.lastKey()
                || headerAt(Segments.position(missing - 1, 0)) != null) {
            return Optional.of(disk.describe(Segments.name(missing)) + " is missing");
        }
        if (last.sequence() > 0
                && !(last.equals(headerAt(last.position())) && exists(last.position(), last.frameBytes()))) {
            return Optional.of("the frame at " + Segments.describe(disk, last.position())
                    + " is gone, although the state file names it");
        }
        // One bad stretch can hide several frames whole, so what cannot be read is never taken for a torn end.
        // The next segment is entered only once the one after it exists.
        int lastSegment = Segments.segmentOf(last.end());
        if (unreadable.contains(last.end())
                || (sizes.containsKey(lastSegment + 2) && unreadable.contains(Segments.position(lastSegment + 1, 0)))) {
            return Optional.of("the disk cannot read the frame that may follow " + Segments.describe(disk, last.end()));
        }
        // A frame is written only once the one before is synced. So even a header proves that all before it were whole.
        for (var segment : sizes.tailMap(Segments.segmentOf(last.end())).entrySet()) {
            long from = Math.max(last.end(), Segments.position(segment.getKey(), 0));
            long to = Segments.position(segment.getKey(), (int) Math.min(segment.getValue(), Integer.MAX_VALUE));
            if (hasHeaderAbove(last.sequence() + 1, from, to)) {
                return Optional.of("the frame that should follow " + Segments.describe(disk, last.end())
                        + " fails its checks, although later ones were written");
            }
        }
        return Optional.empty();
    }

    private byte[] readOfFrame(long frame, int offset, int length) throws IOException {
        try {
            return Segments.read(disk, frame + offset, length);
        } catch (MalformedException failure) {
            unreadable.add(frame);
            return readAround(frame + offset, length);
        }
    }

    private byte[] readAround(long position, int length) throws IOException {
        return BadSectors.readAround(disk, Segments.fileOf(position), Segments.offsetOf(position), length);
    }

    private boolean hasHeaderAbove(long sequence, long from, long to) throws IOException {
        for (long start = from; start < to; start += SEARCH_BYTES) {
            int length = (int) Math.min(SEARCH_BYTES, to - start);
            byte[] bytes = readAround(start, length);
            for (int at = 0; at + FrameHeader.BYTES <= length; at += Disk.SECTOR_BYTES) {
                FrameHeader header = FrameHeader.decodeSalted(bytes, at, salt, start + at);
                if (header != null && header.sequence() > sequence) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean exists(long position, int length) {
        long end = (long) Segments.offsetOf(position) + length;
        return Segments.offsetOf(position) >= 0 && end <= sizes.getOrDefault(Segments.segmentOf(position), 0L);
    }

    private @Nullable FrameHeader headerAt(long position) throws IOException {
        return exists(position, FrameHeader.BYTES)
                ? FrameHeader.decodeSalted(readOfFrame(position, 0, FrameHeader.BYTES), 0, salt, position)
                : null;
    }
}
