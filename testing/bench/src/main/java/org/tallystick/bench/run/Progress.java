package org.tallystick.bench.run;

import java.io.Console;
import java.util.concurrent.TimeUnit;

/** A progress bar on a terminal, and otherwise a line every ten seconds. */
final class Progress {
    private static final int BAR_WIDTH = 24;
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final boolean isTerminal;
    private final long startNanos = System.nanoTime();
    private String phase = "";
    private long printedNanos;

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
    Progress() {
        Console console = System.console();
        isTerminal = console != null && console.isTerminal();
    }

    void show(String newPhase) {
        print(newPhase, newPhase);
    }

    void show(String newPhase, double share, String detail) {
        int done = Math.clamp(Math.round(share * BAR_WIDTH), 0, BAR_WIDTH);
        print(newPhase, "%s [%s%s] %s".formatted(newPhase, "#".repeat(done), "-".repeat(BAR_WIDTH - done), detail));
    }

    private void print(String newPhase, String line) {
        if (isTerminal) {
            // Wrapping is turned off meanwhile, as a line that wrapped could not be overwritten.
            System.err.print("\r\033[?7l" + line + "\033[K\033[?7h");
        } else if (!newPhase.equals(phase) || System.nanoTime() - printedNanos > QUIET_NANOS) {
            System.err.printf(
                    "%s (%d s in all)%n", line, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
            printedNanos = System.nanoTime();
        }
        phase = newPhase;
    }

    void clear() {
        if (isTerminal) {
            System.err.print("\r\033[K");
        }
    }
}
