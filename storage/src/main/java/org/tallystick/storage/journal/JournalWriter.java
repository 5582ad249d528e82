package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.Spares;

/** Appends frames, each with one write and one sync. One thread uses it, and not again after a failure. */
public final class JournalWriter {
    private static final int BUFFER_BYTES = 64 * Limits.KIB;
    private static final int MAX_KEPT_BUFFER_BYTES = 8 * Limits.MIB;

    /** Zeros pay only if this many frames share the slow sync that writes them. */
    private static final int MIN_FRAMES_PER_PREWRITE = 8;

    private final Disk disk;
    private final Spares spares;
    private final long salt;
    private final StoreOptions options;
    private final byte[] zeros;
    private final ArrayDeque<Integer> oldSegments;
    private ByteWriter buffer = new ByteWriter(BUFFER_BYTES);
    private long sequence;
    private int segment;
    private int offset;
    private long fileBytes;
    private int usualFrameBytes;
    private boolean isSegmentOver;

    /** Goes on after {@code last}, where {@link JournalRepair#cutAfter} has made the journal end. */
    public JournalWriter(Disk disk, Spares spares, Stamp stamp, StoreOptions options, FrameHeader last)
            throws IOException {
        this.disk = disk;
        this.spares = spares;
        this.salt = stamp.salt();
        this.options = options;
        this.zeros = new byte[Math.max(options.prewriteBytes() + options.blockBytes(), FrameHeader.BYTES)];
        this.sequence = last.sequence();
        this.segment = Segments.segmentOf(last.end());
        this.offset = Segments.offsetOf(last.end());
        this.fileBytes = disk.size(Segments.name(segment));
        this.oldSegments =
                new ArrayDeque<>(Segments.sizes(disk).headMap(segment).keySet());
        // After a loss, the file may not even reach the last frame that the state file names.
        // And history may point into a part of it that was cut off, which must not come to hold anything else.
        this.isSegmentOver = fileBytes < offset || disk.hasOtherName(Segments.name(segment));
    }

    /** @param saved the last frame that a durable state file covers. Segments before its own may be reused */
    public Frame append(List<JournalRecord> records, FrameHeader saved) throws IOException {
        if (isSegmentOver || offset >= options.segmentBytes()) {
            startNextSegment(Segments.segmentOf(saved.position()));
        }
        Frame frame = encode(records);
        int frameBytes = frame.header().frameBytes();
        usualFrameBytes += (frameBytes - usualFrameBytes) / 16;
        // A sync that grows the file also commits the file system's own journal, and takes about twice as long.
        if (offset + frameBytes > fileBytes && usualFrameBytes <= options.prewriteBytes() / MIN_FRAMES_PER_PREWRITE) {
            buffer.raw(zeros, 0, options.prewriteBytes());
        }
        writeAndSync(Segments.name(segment));
        fileBytes = Math.max(fileBytes, (long) offset + buffer.size());
        offset += frameBytes;
        sequence++;
        if (buffer.size() > MAX_KEPT_BUFFER_BYTES) {
            buffer = new ByteWriter(BUFFER_BYTES);
        }
        return frame;
    }

    private void writeAndSync(String file) throws IOException {
        try {
            disk.write(file, offset, ByteBuffer.wrap(buffer.array(), 0, buffer.size()));
            // A crash before this returns leaves at most this frame torn: no earlier frame shares a block with it.
            disk.sync(file);
        } catch (IOException failure) {
            // The kernel may keep the frame readable and never write it, and the next start would then build on it.
            try {
                disk.truncate(file, offset);
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
            throw failure;
        }
    }

    /**
     * The last file always has no frame of its own, so recovery can tell when the newest data has gone missing. It is an
     * old segment if one is free: writing over blocks that exist is quicker to sync, and old frames name old positions.
     */
    private void startNextSegment(int firstNeeded) throws IOException {
        String free = !oldSegments.isEmpty() && oldSegments.getFirst() < firstNeeded
                ? Segments.name(oldSegments.removeFirst())
                : null;
        if (free != null && disk.hasOtherName(free)) {
            // It lives on as history.
            disk.delete(free);
            free = null;
        }
        free = free != null ? free : expiredSegment();
        if (free != null) {
            disk.rename(free, Segments.name(segment + 2));
        } else {
            disk.create(Segments.name(segment + 2));
        }
        disk.syncFolder();
        oldSegments.add(segment++);
        offset = 0;
        fileBytes = disk.size(Segments.name(segment));
        isSegmentOver = false;
    }

    /** A loss can make the numbers go back, so it must show that its frames name positions that have been passed. */
    private @Nullable String expiredSegment() throws IOException {
        String spare = spares.take(Spares.Kind.SEGMENT);
        if (spare == null) {
            return null;
        }
        byte[] first = new byte[FrameHeader.BYTES];
        disk.read(spare, 0, ByteBuffer.wrap(first));
        FrameHeader header = FrameHeader.unseal(first, 0, salt);
        if (header != null && Segments.segmentOf(header.position()) < segment) {
            return spare;
        }
        disk.delete(spare);
        return null;
    }

    private Frame encode(List<JournalRecord> records) {
        buffer.clear().raw(zeros, 0, FrameHeader.BYTES);
        int[] bounds = new int[records.size() + 1];
        bounds[0] = buffer.size();
        for (int i = 0; i < records.size(); i++) {
            RecordCodec.write(buffer, records.get(i), i == 0 ? null : records.get(i - 1));
            bounds[i + 1] = buffer.size();
        }
        int bodyBytes = buffer.size() - FrameHeader.BYTES;
        buffer.raw(zeros, 0, Math.floorMod(-buffer.size(), options.blockBytes()));
        var header = new FrameHeader(
                sequence + 1,
                Segments.position(segment, offset),
                bodyBytes,
                buffer.size(),
                Checksums.of(buffer.array(), FrameHeader.BYTES, bodyBytes));
        System.arraycopy(header.seal(salt), 0, buffer.array(), 0, FrameHeader.BYTES);
        return new Frame(header, records, bounds);
    }
}
