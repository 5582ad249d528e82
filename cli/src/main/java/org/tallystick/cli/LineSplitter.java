package org.tallystick.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits a stream at each line feed. */
final class LineSplitter {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private final InputStream in;
    private final int maxLineBytes;
    private final boolean isText;
    private final byte[] buffer = new byte[64 * 1024];
    private int start;
    private int end;
    private long lineNumber;

    private LineSplitter(InputStream in, int maxLineBytes, boolean isText) {
        this.in = in;
        this.maxLineBytes = maxLineBytes;
        this.isText = isText;
    }

    /** All other bytes are kept as they are, in whatever encoding. */
    static LineSplitter ofBytes(InputStream in, int maxLineBytes) {
        return new LineSplitter(in, maxLineBytes, false);
    }

    /** A line has no carriage return at its end, and no byte order mark at its start, where joining two files can leave one. */
    static LineSplitter ofText(TextInput in, int maxLineBytes) {
        return new LineSplitter(in, maxLineBytes, true);
    }

    /** Null at the end. The last line needs no line feed. */
    byte @Nullable [] next() throws IOException {
        lineNumber++;
        var read = new ByteArrayOutputStream();
        boolean isEnded = false;
        while (!isEnded && read.size() <= maxLineBytes + BYTE_ORDER_MARK.length + 1 && (start < end || fill())) {
            int stop = start;
            while (stop < end && buffer[stop] != '\n') {
                stop++;
            }
            read.write(buffer, start, stop - start);
            start = stop + 1;
            isEnded = stop < end;
        }
        byte[] line = isText ? trimmed(read.toByteArray()) : read.toByteArray();
        if (line.length > maxLineBytes) {
            throw new CommandException(
                    "Line " + lineNumber + " is too large and was not published: a message may have at most "
                            + SafeText.count(maxLineBytes, "byte") + ". Split it, or publish a reference to it.");
        }
        return isEnded || line.length > 0 ? line : null;
    }

    private static byte[] trimmed(byte[] line) {
        int marked = Math.min(line.length, BYTE_ORDER_MARK.length);
        int from = Arrays.equals(line, 0, marked, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? marked : 0;
        int to = line.length > from && line[line.length - 1] == '\r' ? line.length - 1 : line.length;
        return Arrays.copyOfRange(line, from, to);
    }

    private boolean fill() throws IOException {
        start = 0;
        end = in.read(buffer);
        return end > 0;
    }
}
