package org.tallystick.cli;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Limits;

/** The demo's vandal. It does what anyone with a hex editor could: swaps a text for another of the same length. */
final class DemoTampering {
    /** The demo writes a few kilobytes, and the rest of a file is empty. */
    private static final int SEARCHED_BYTES = 4 * Limits.MIB;

    private DemoTampering() {}

    static byte[] replace(byte[] bytes, String text, String forgery) {
        return new String(bytes, StandardCharsets.ISO_8859_1)
                .replace(text, forgery)
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    /** Returns the files that it changed. It writes only the text's own bytes, as the node is still appending. */
    static List<Path> replaceInLog(Path dataFolder, String text, String forgery) throws IOException {
        List<Path> log;
        try (Stream<Path> files = Files.walk(dataFolder, 2)) {
            log = files.filter(file -> file.getFileName().toString().matches("(journal|history)-.*"))
                    .sorted()
                    .toList();
        }
        var changed = new ArrayList<Path>();
        for (Path file : log) {
            try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
                ByteBuffer start = ByteBuffer.allocate(SEARCHED_BYTES);
                int length = Math.max(0, channel.read(start, 0));
                String contents = new String(start.array(), 0, length, StandardCharsets.ISO_8859_1);
                for (int at = contents.indexOf(text); at >= 0; at = contents.indexOf(text, at + 1)) {
                    channel.write(ByteBuffer.wrap(forgery.getBytes(StandardCharsets.ISO_8859_1)), at);
                    channel.force(false);
                    changed.add(file);
                }
            }
        }
        return changed;
    }
}
