package org.tallystick.cli;

import java.nio.file.Files;
import java.nio.file.Path;

/** No command writes over a key, or over anything made with one. */
final class NewFiles {
    private NewFiles() {}

    static Path require(Path file) {
        if (Files.exists(file)) {
            throw new CommandException(file + " already exists, and was left alone: its keys could not be made again."
                    + " Choose another file with --out.");
        }
        return file;
    }
}
