package org.tallystick.bench.machine;

import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Work that was handed to another thread. */
public final class Tasks {
    private Tasks() {}

    /** Waits for the task. An {@link IOException} of its own is thrown as it is, since its message is meant for the user. */
    public static <T> T result(Future<T> task) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException known) {
                throw known;
            }
            throw new IllegalStateException(e);
        }
    }
}
