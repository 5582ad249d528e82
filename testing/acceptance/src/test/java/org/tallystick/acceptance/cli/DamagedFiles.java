package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.assertj.core.api.SoftAssertions;
import org.tallystick.config.ConfigException;

/** Puts damaged versions of a file in its place, and then the file again. */
final class DamagedFiles {
    /** Every place in a file's framing and first fields is damaged, and after those a sample. */
    private static final int DENSE_BYTES = 100;

    private static final int STRIDE = 13;

    interface Reading {
        /** Returns what an operator would be shown, or throws it as a {@link ConfigException}. */
        String complaints() throws IOException;
    }

    private DamagedFiles() {}

    /** Each time, what the reading complains of must have the file's name in it. */
    static void assertEachIsNamed(Path file, Reading reading) throws IOException {
        String name = file.getFileName().toString();
        byte[] whole = Files.readAllBytes(file);
        assertThat(complaintsOf(reading)).doesNotContain(name);
        var softly = new SoftAssertions();
        for (int at = 0; at < whole.length; at += at < DENSE_BYTES ? 1 : STRIDE) {
            Files.write(file, Arrays.copyOf(whole, at));
            softly.assertThat(complaintsOf(reading))
                    .as("cut at %d", at)
                    .contains(name)
                    .doesNotContain("is missing");
            for (int bit : new int[] {0x01, 0x80}) {
                byte[] flipped = whole.clone();
                flipped[at] ^= (byte) bit;
                Files.write(file, flipped);
                softly.assertThat(complaintsOf(reading))
                        .as("bit %d of byte %d", bit, at)
                        .contains(name);
            }
        }
        Files.delete(file);
        Files.createDirectory(file);
        softly.assertThat(complaintsOf(reading)).as("a folder").contains(name);
        Files.delete(file);
        Files.write(file, whole);
        softly.assertAll();
    }

    private static String complaintsOf(Reading reading) throws IOException {
        try {
            return reading.complaints();
        } catch (ConfigException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
