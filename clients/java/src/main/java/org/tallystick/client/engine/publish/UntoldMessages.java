package org.tallystick.client.engine.publish;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that the application has not heard about, oldest first. They are linked through their own fields, which needs no hash and no entry. */
final class UntoldMessages {
    private @Nullable PendingMessage oldest;
    private @Nullable PendingMessage newest;

    @Nullable
    PendingMessage oldest() {
        return oldest;
    }

    void add(PendingMessage message) {
        if (message.isUntold) {
            return;
        }
        message.isUntold = true;
        message.older = newest;
        if (newest == null) {
            oldest = message;
        } else {
            newest.newer = message;
        }
        newest = message;
    }

    /** Returns false if it is not among them. */
    boolean remove(PendingMessage message) {
        if (!message.isUntold) {
            return false;
        }
        message.isUntold = false;
        if (message.older == null) {
            oldest = message.newer;
        } else {
            message.older.newer = message.newer;
        }
        if (message.newer == null) {
            newest = message.older;
        } else {
            message.newer.older = message.older;
        }
        message.older = null;
        message.newer = null;
        return true;
    }

    Stream<PendingMessage> stream() {
        return Stream.iterate(oldest, Objects::nonNull, message -> message.newer);
    }
}
