package org.tallystick.cli;

import java.io.Console;
import java.util.Optional;

/** Whether a person is at the other end, and not a pipe or a file. */
final class Terminal {
    private Terminal() {}

    /** Some JDKs have a console even when there is no terminal, and others have none. */
    static Optional<Console> find() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal);
    }
}
