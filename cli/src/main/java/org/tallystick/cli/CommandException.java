package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A failure that its message explains in full, so it is shown without a stack trace. */
final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CommandException(@Nullable String message) {
        super(message);
    }

    /** The JDK's own message for the commonest failures is just the file's name. */
    static String describe(@Nullable IOException failure) {
        return SafeText.printable(
                switch (failure) {
                    case NoSuchFileException e -> e.getFile() + " does not exist.";
                    case AccessDeniedException e -> "You have no permission to use " + e.getFile() + ".";
                    case FileAlreadyExistsException e ->
                        e.getFile() + " is in the way. Move it, or choose another name.";
                    case null -> "A file could not be used.";
                    default -> Objects.requireNonNullElse(failure.getMessage(), "A file could not be used") + ".";
                });
    }
}
