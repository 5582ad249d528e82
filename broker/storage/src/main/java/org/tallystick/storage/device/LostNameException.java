package org.tallystick.storage.device;

import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file that is open is no longer the one that its name shows, so a restart would not find what is written to it. */
public final class LostNameException extends FileSystemException {
    private static final long serialVersionUID = 1;

    LostNameException(Path file, @Nullable Exception cause) {
        super(file.toString(), null, "it was replaced, moved or deleted while it was open");
        initCause(cause);
    }
}
