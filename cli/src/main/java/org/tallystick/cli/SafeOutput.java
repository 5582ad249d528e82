package org.tallystick.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A command's standard output or error. It is UTF-8 whatever the locale, and nothing written to it can steer a terminal, since
 * rivals choose much of what is shown. Line feeds pass, so a rival's text must still go through {@link SafeText#printable}.
 */
final class SafeOutput extends OutputStream {
    private final OutputStream out;
    private volatile @Nullable IOException failure;

    SafeOutput(FileDescriptor descriptor) {
        out = new FileOutputStream(descriptor);
    }

    /** It hands over whole characters. */
    PrintStream printer() {
        return new PrintStream(this, true, StandardCharsets.UTF_8);
    }

    /** A {@link PrintStream} swallows it. */
    Optional<IOException> failure() {
        return Optional.ofNullable(failure).filter(error -> !isReaderGone(error));
    }

    /** As in {@code tally subscribe | head}, the reader has seen all that it wants. */
    static boolean isReaderGone(IOException error) {
        return "Broken pipe".equals(error.getMessage());
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
        String text = new String(bytes, from, length, StandardCharsets.UTF_8);
        try {
            out.write(SafeText.printableLines(text).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            failure = e;
            throw e;
        }
    }
}
