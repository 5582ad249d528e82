package org.tallystick.storage.device;

import java.io.IOException;
import java.nio.file.FileSystemException;

/** For the moment this process can open no file at all, which says nothing about the one that it wanted. */
public final class NoDescriptorException extends FileSystemException {
    private static final long serialVersionUID = 1;

    NoDescriptorException(String file, IOException cause) {
        super(file, null, "no file can be opened now (" + cause + ")");
        initCause(cause);
    }
}
