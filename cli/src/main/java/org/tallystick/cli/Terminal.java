package org.tallystick.cli;

import java.io.Console;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Whether a person is at the other end, and not a pipe or a file. */
final class Terminal {
    private static final int STANDARD_OUTPUT = 1;

    private Terminal() {}

    /** Some JDKs have a console even when there is no terminal, and others have none. */
    static Optional<Console> find() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal);
    }

    /** Whether standard output is a terminal. Java has a console only if standard input is one too, so this asks the C library. */
    @SuppressWarnings("restricted")
    static boolean showsOutput() {
        Linker linker = Linker.nativeLinker();
        MethodHandle isatty = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("isatty"),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
        try {
            return (int) isatty.invokeExact(STANDARD_OUTPUT) == 1;
        } catch (Throwable e) {
            throw new IllegalStateException("isatty cannot be called", e);
        }
    }
}
