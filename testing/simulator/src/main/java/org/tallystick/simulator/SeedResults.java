package org.tallystick.simulator;

import java.io.Console;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.faults.lies.Lie;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Coverage;
import org.tallystick.simulator.world.Milestone;

/** Adds up the outcomes of many seeds. Progress goes to stderr, and results to stdout. Thread-safe. */
final class SeedResults {
    private static final int BAR_WIDTH = 40;
    private static final int MOST_SEEDS_FOR_A_LINE = 100;

    private final long planned;
    private final long startNanos = System.nanoTime();
    private final Coverage coverage = new Coverage();
    private final Map<Integer, Long> seedsBySize = new TreeMap<>();
    private final boolean isTerminal;
    private long done;
    private long failed;
    private long simulatedMicros;

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again when there is no terminal.
    SeedResults(long planned) {
        this.planned = planned;
        Console console = System.console();
        isTerminal = console != null && console.isTerminal();
    }

    synchronized boolean hasFailures() {
        return failed > 0;
    }

    synchronized void add(Simulation.Outcome outcome) {
        done++;
        simulatedMicros += outcome.simulatedMicros();
        coverage.add(outcome.coverage());
        seedsBySize.merge(outcome.members(), 1L, Long::sum);
        InvariantViolation violation = outcome.violation();
        if (violation != null) {
            failed++;
            System.out.printf(
                    Locale.ROOT,
                    "%sseed %d broke %s%n  at %.3f s, with %d members. To see how: ./tally simulate %2$d --trace%n",
                    isTerminal ? "\n" : "",
                    outcome.seed(),
                    violation.getMessage(),
                    outcome.simulatedMicros() / 1e6,
                    outcome.members());
            if (planned == 1) {
                violation.printStackTrace(System.out);
            }
        }
        showProgress();
    }

    private void showProgress() {
        if (isTerminal || done % MOST_SEEDS_FOR_A_LINE == 0 || done * 10 / planned > (done - 1) * 10 / planned) {
            int filled = (int) (done * BAR_WIDTH / planned);
            System.err.printf(
                    Locale.ROOT,
                    "[%s%s] %,d of %,d seeds, %,d failed%s",
                    "#".repeat(filled),
                    " ".repeat(BAR_WIDTH - filled),
                    done,
                    planned,
                    failed,
                    isTerminal && done < planned ? "\r" : "\n");
        }
    }

    synchronized void printSummary() {
        printCounts("Faults", Accident.values());
        printCounts("Lies", Lie.values());
        printCounts("Milestones", Milestone.values());
        System.out.printf(
                Locale.ROOT,
                "%,d seeds passed and %,d failed in %.0f s: %.1f simulated hours. Seeds by number of members: %s%n",
                done - failed,
                failed,
                (System.nanoTime() - startNanos) / 1e9,
                simulatedMicros / 3.6e9,
                seedsBySize);
    }

    private void printCounts(String title, Enum<?>[] kinds) {
        System.out.println(title);
        for (int i = 0; i < kinds.length; i++) {
            System.out.printf(Locale.ROOT, "%,14d %-32s", coverage.of(kinds[i]), Coverage.nameOf(kinds[i]));
            System.out.print(i % 2 == 1 || i == kinds.length - 1 ? "\n" : "");
        }
    }
}
