package org.tallystick.cli;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;

/**
 * Passes a stream on while it is text: UTF-8, with no control characters but those of layout and colour. In anything else, a line
 * feed is probably just a byte. A read fails as a whole, so none of its lines is published.
 */
final class TextInput extends InputStream {
    private static final String ALLOWED_CONTROLS = "\007\b\t\n\013\f\r\033";

    private final InputStream in;
    private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

    /** The start of a character that the last read cut in two. */
    private ByteBuffer unfinished = ByteBuffer.allocate(0);

    private long lineNumber = 1;

    TextInput(InputStream in) {
        this.in = in;
    }

    /** A file can be read twice, so all of it is checked before this returns. A pipe is checked as it comes. */
    static TextInput checkedInAdvance(FileInputStream in) throws IOException {
        FileChannel file = in.getChannel();
        long start;
        try {
            start = file.position();
        } catch (IOException isPipe) {
            return new TextInput(in);
        }
        // A terminal may have a position, but it has no size.
        if (file.size() > start) {
            // To its end, and not to its size, which the files in /sys overstate.
            new TextInput(in).transferTo(OutputStream.nullOutputStream());
            file.position(start);
        }
        return new TextInput(in);
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int from, int maxLength) throws IOException {
        int length = in.read(bytes, from, maxLength);
        requireText(bytes, from, Math.max(0, length), length < 0);
        return length;
    }

    /** Most text is ASCII, which needs no decoder. */
    private void requireText(byte[] bytes, int from, int length, boolean isEnd) {
        int end = from + length;
        int at = from;
        if (!unfinished.hasRemaining()) {
            while ((at = skipPrintableAscii(bytes, at, end)) < end && bytes[at] >= 0) {
                take((char) bytes[at++]);
            }
        }
        if (at < end || unfinished.hasRemaining()) {
            decode(bytes, at, end - at, isEnd);
        }
    }

    private static int skipPrintableAscii(byte[] bytes, int from, int end) {
        int at = from;
        while (at < end && bytes[at] >= ' ') {
            at++;
        }
        return at;
    }

    private void decode(byte[] bytes, int from, int length, boolean isEnd) {
        unfinished = ByteBuffer.allocate(unfinished.remaining() + length)
                .put(unfinished)
                .put(bytes, from, length)
                .flip();
        CharBuffer text = CharBuffer.allocate(unfinished.remaining());
        boolean isMalformed = decoder.reset().decode(unfinished, text, isEnd).isError();
        char[] characters = text.array();
        for (int i = 0; i < text.position(); i++) {
            if (characters[i] < ' ') {
                take(characters[i]);
            }
        }
        if (isMalformed) {
            throw notText();
        }
    }

    private void take(char control) {
        if (ALLOWED_CONTROLS.indexOf(control) < 0) {
            throw notText();
        }
        lineNumber += control == '\n' ? 1 : 0;
    }

    private CommandException notText() {
        return new CommandException(
                "Line " + lineNumber + " is not UTF-8 text, and splitting such input at line feeds could destroy it."
                        + " Save it as UTF-8, pass --whole to publish all of it as one message, or pass --any-lines to split it all the same.");
    }
}
