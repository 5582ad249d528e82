package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SpareFiles;

/** Appends frames, each with one write and one sync. One thread appends, and not again after a failure. */
public final class JournalWriter {
    private static final int BUFFER_BYTES = 64 * Limits.KIB;
    /**
     * A larger frame is written in pieces. A node that is behind has frames of a hundred megabytes, and fresh memory for one
     * takes so long to get that the next would be larger still.
     */
    private static final int PIECE_BYTES = 2 * Limits.MIB;

    /** Zeros are written ahead only if this many usual frames fit in them, because the sync that writes them is slow. */
    private static final int MIN_FRAMES_PER_PREWRITE = 8;

    /** An offset must fit an int. Only an executor that has stopped lets a segment get this long. */
    private static final int MAX_SEGMENT_BYTES = 7 << 28;

    /** The store's options say what each means. */
    public record Sizes(int blockBytes, int segmentBytes, int prewriteBytes, int usualSegments) {}

    private final Disk disk;
    private final long salt;
    private final Sizes sizes;
    private final RecordWriter encoder;
    private final byte[] zeros;
    private final SegmentSupply supply;
    private final CRC32C checksum = new CRC32C();
    private final ByteWriter buffer = new ByteWriter(BUFFER_BYTES);
    private volatile long sequence;
    private volatile int segment;
    private int offset;
    private long fileBytes;
    private int usualFrameBytes;
    /** The size of the small frames since the last large one. */
    private int smallRunBytes;
    /** How much of the present frame has left the buffer. */
    private int writtenBytes;

    /** How much of the buffer the checksum has passed. */
    private int checkedBytes;

    /** Null while it is still in the buffer. It is written again once the frame's header is known. */
    private byte @Nullable [] firstBlock;

    /** The records of a frame that has been begun and not finished. */
    private final List<JournalRecord> packed = new ArrayList<>();

    /** Goes on after {@code last}, where {@link JournalRepair#cutAfter} has made the journal end. */
    public JournalWriter(
            Disk disk, SpareFiles spareFiles, FolderStamp stamp, Sizes sizes, AppNumbers apps, FrameHeader last)
            throws IOException {
        this.disk = disk;
        this.salt = stamp.salt();
        this.sizes = sizes;
        this.encoder = new RecordWriter(apps);
        this.zeros = new byte[Math.max(sizes.prewriteBytes() + sizes.blockBytes(), FrameHeader.BYTES)];
        this.sequence = last.sequence();
        this.segment = Segments.segmentOf(last.end());
        this.offset = Segments.offsetOf(last.end());
        this.supply = new SegmentSupply(disk, spareFiles, salt, segment, sizes.usualSegments());
        this.fileBytes = supply.ready().fileBytes();
        // After a loss, the file may not even reach the last frame that the state file names.
        // And history may point into a part of it that was cut off, which must not come to hold anything else.
        if (fileBytes < offset || disk.hasOtherName(Segments.name(segment))) {
            supply.prepareAfter(segment, 0);
        }
    }

    /** The number of the last frame that has been synced. Any thread may call it. */
    public long lastSequence() {
        return sequence;
    }

    /** For the appending thread. If so, another should call {@link #prepareSegment}; until then this segment grows. */
    public boolean needsSegment() {
        return offset >= sizes.segmentBytes() && supply.ready().segment() == segment;
    }

    /** @param saved the last frame that a durable state file covers. Segments before its own may be reused */
    public void prepareSegment(FrameHeader saved) throws IOException {
        supply.prepareAfter(segment, Segments.segmentOf(saved.position()));
    }

    /** No later frame refers to an earlier one, so a restart may begin here. Call it between appends. */
    public void standAlone() {
        encoder.forgetAll();
        packed.clear();
    }

    /**
     * Packs and writes the records with which the next append is likely to begin. If it does not, it writes over them. They have no
     * header yet, so after a crash they are like the remains of an old frame.
     */
    public void writeAhead(List<JournalRecord> records) throws IOException {
        if (supply.ready().segment() == segment && offset < MAX_SEGMENT_BYTES) {
            pack(Segments.name(segment), records);
            writePiece(Segments.name(segment));
        }
    }

    public JournalFrame append(List<JournalRecord> records) throws IOException {
        if (offset >= MAX_SEGMENT_BYTES) {
            supply.prepareAfter(segment, 0);
        }
        SegmentSupply.Ready ready = supply.ready();
        if (ready.segment() > segment) {
            dropUnlessLeadingTo(List.of());
            segment = ready.segment();
            offset = 0;
            fileBytes = ready.fileBytes();
        }
        String file = Segments.name(segment);
        JournalFrame frame;
        try {
            frame = write(file, records);
            // P1: a vote leaves the node only after this returns. A crash before then leaves at most this frame torn,
            // because no earlier frame shares a block with it.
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
        fileBytes = Math.max(fileBytes, (long) offset + writtenBytes);
        offset += frame.header().frameBytes();
        sequence = frame.header().sequence();
        return frame;
    }

    private JournalFrame write(String file, List<JournalRecord> records) throws IOException {
        pack(file, records);
        packed.clear();
        checksum.update(buffer.array(), checkedBytes, buffer.size() - checkedBytes);
        long position = Segments.position(segment, offset);
        int end = writtenBytes + buffer.size();
        int frameBytes = end + Math.floorMod(-end, sizes.blockBytes());
        buffer.raw(zeros, 0, frameBytes - end);
        var header =
                new FrameHeader(sequence + 1, position, end - FrameHeader.BYTES, frameBytes, (int) checksum.getValue());
        System.arraycopy(
                header.encodeSalted(salt), 0, firstBlock == null ? buffer.array() : firstBlock, 0, FrameHeader.BYTES);
        if (firstBlock != null) {
            disk.write(file, offset, ByteBuffer.wrap(firstBlock));
        }
        prewriteAfter(frameBytes);
        writeWholeBlocks(file);
        return encoder.finishFrame(header);
    }

    private void pack(String file, List<JournalRecord> records) throws IOException {
        dropUnlessLeadingTo(records);
        if (packed.isEmpty()) {
            buffer.clear().raw(zeros, 0, FrameHeader.BYTES);
            checksum.reset();
            checkedBytes = buffer.size();
            writtenBytes = 0;
            firstBlock = null;
        }
        for (JournalRecord record : records.subList(packed.size(), records.size())) {
            if (buffer.size() >= PIECE_BYTES) {
                writePiece(file);
            }
            encoder.write(buffer, Segments.position(segment, offset) + writtenBytes, record);
            packed.add(record);
        }
    }

    /** No record may name the leaves in a frame that was given up. */
    private void dropUnlessLeadingTo(List<JournalRecord> records) {
        if (packed.size() > records.size() || !packed.equals(records.subList(0, packed.size()))) {
            standAlone();
        }
    }

    private void writePiece(String file) throws IOException {
        if (buffer.size() >= sizes.blockBytes()) {
            firstBlock = firstBlock == null ? Arrays.copyOf(buffer.array(), sizes.blockBytes()) : firstBlock;
            checksum.update(buffer.array(), checkedBytes, buffer.size() - checkedBytes);
            writeWholeBlocks(file);
            checkedBytes = buffer.size();
        }
    }

    /**
     * A sync that grows the file also commits the file system's own journal, and takes about twice as long. Under load a frame of
     * proposals is followed by a few small ones of votes, so it makes as much room for them as the last ones took.
     */
    private void prewriteAfter(int frameBytes) {
        int smallBytes = sizes.prewriteBytes() / MIN_FRAMES_PER_PREWRITE;
        usualFrameBytes += (frameBytes - usualFrameBytes) / 16;
        if (offset + frameBytes > fileBytes && !disk.isStrained()) {
            int votesBytes = frameBytes > smallBytes ? smallRunBytes : 0;
            buffer.raw(zeros, 0, usualFrameBytes <= smallBytes ? sizes.prewriteBytes() : votesBytes);
        }
        smallRunBytes = frameBytes > smallBytes ? 0 : Math.min(smallRunBytes + frameBytes, sizes.prewriteBytes());
    }

    /** The rest stays in the buffer. */
    private void writeWholeBlocks(String file) throws IOException {
        int restBytes = buffer.size() % sizes.blockBytes();
        int wholeBytes = buffer.size() - restBytes;
        byte[] bytes = buffer.array();
        disk.write(file, (long) offset + writtenBytes, ByteBuffer.wrap(bytes, 0, wholeBytes));
        writtenBytes += wholeBytes;
        buffer.clear().raw(bytes, wholeBytes, restBytes);
    }
}
