package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.NumberedFiles;

/** Names the journal's files. A position is a segment's number and an offset in it, in one long that sorts in order. */
public final class Segments {
    private static final NumberedFiles NAMES = new NumberedFiles("journal-", 10);

    private record Name(int segment, String text) {}

    /** An archive pass asks for a name with every batch. Shared without locks: a lost entry is only made again. */
    private static final @Nullable Name[] RECENT = new Name[32];

    private Segments() {}

    public static String name(int segment) {
        Name known = RECENT[segment & (RECENT.length - 1)];
        if (known == null || known.segment != segment) {
            known = new Name(segment, NAMES.name(segment));
            RECENT[segment & (RECENT.length - 1)] = known;
        }
        return known.text;
    }

    public static long position(int segment, int offset) {
        return (long) segment << 32 | offset;
    }

    public static int segmentOf(long position) {
        return (int) (position >>> 32);
    }

    public static int offsetOf(long position) {
        return (int) position;
    }

    public static String fileOf(long position) {
        return name(segmentOf(position));
    }

    public static String describe(Disk disk, long position) {
        return disk.describe(fileOf(position)) + ", byte " + offsetOf(position);
    }

    /** The size of each segment that exists, by number. */
    static NavigableMap<Integer, Long> sizes(Disk disk) throws IOException {
        var sizes = new TreeMap<Integer, Long>();
        for (long segment : NAMES.list(disk)) {
            sizes.put(Math.toIntExact(segment), disk.size(NAMES.name(segment)));
        }
        return sizes;
    }

    /** Bytes past the file's end read as zeros, which no checksum accepts. A bad sector throws {@code MalformedException}. */
    public static byte[] read(Disk disk, long position, int length) throws IOException {
        return read(disk, fileOf(position), position, length);
    }

    static byte[] read(Disk disk, String file, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        BadSectors.read(disk::read, file, offsetOf(position), ByteBuffer.wrap(bytes));
        return bytes;
    }
}
