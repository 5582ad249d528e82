package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.tallystick.storage.device.Disk;

/** Names the journal's files. A position is a segment's number and an offset in it, in one long that sorts in order. */
public final class Segments {
    private static final String PREFIX = "journal-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[01][0-9]{9}");

    private Segments() {}

    public static String name(int segment) {
        String digits = Integer.toString(segment);
        return PREFIX + "0".repeat(10 - digits.length()) + digits;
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
    static TreeMap<Integer, Long> sizes(Disk disk) throws IOException {
        var sizes = new TreeMap<Integer, Long>();
        for (String file : disk.list()) {
            if (NAME.matcher(file).matches()) {
                sizes.put(Integer.parseInt(file.substring(PREFIX.length())), disk.size(file));
            }
        }
        return sizes;
    }

    /** Bytes past the file's end read as zeros, which no checksum accepts. */
    static byte[] read(Disk disk, long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        disk.read(fileOf(position), offsetOf(position), ByteBuffer.wrap(bytes));
        return bytes;
    }
}
