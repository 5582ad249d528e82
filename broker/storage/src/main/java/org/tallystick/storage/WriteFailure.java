package org.tallystick.storage;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallystick.storage.device.StorageException;

/**
 * The first thing that went wrong in changing the folder. After it nothing more is written: the kernel may have dropped
 * the pages of a failed sync, and a second sync would then report success.
 */
final class WriteFailure {
    private final String folder;
    private final AtomicReference<@Nullable StorageException> first = new AtomicReference<>();

    interface Change<T> {
        T make() throws IOException;
    }

    WriteFailure(String folder) {
        this.folder = folder;
    }

    boolean hasHappened() {
        return first.get() != null;
    }

    void throwIfAny() {
        StorageException failure = first.get();
        if (failure != null) {
            throw failure;
        }
    }

    StorageException record(Exception cause) {
        first.compareAndSet(null, StorageException.cannotUse(folder, cause));
        return Objects.requireNonNull(first.get());
    }

    /** Makes the change, unless one has failed before. */
    <T> T guard(Change<T> change) {
        throwIfAny();
        try {
            return change.make();
        } catch (IOException e) {
            throw record(e);
        }
    }
}
