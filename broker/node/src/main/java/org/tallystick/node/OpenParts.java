package org.tallystick.node;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** What a node has to close. It closes them in the reverse order of their making, so that nothing outlives what it uses. */
final class OpenParts {
    private final ArrayDeque<Runnable> closers = new ArrayDeque<>();

    synchronized <T> T add(T part, Consumer<T> close) {
        closers.push(() -> close.accept(part));
        return part;
    }

    synchronized void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }
}
