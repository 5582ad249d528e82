package org.tallystick.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** On stderr. A terminal gets one line that is redrawn; a log gets a line now and then, and none for a short task. */
final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 40;

    /** {@link SafeOutput} would spell the carriage return out. */
    private static final PrintStream RAW_ERROR =
            new PrintStream(new FileOutputStream(FileDescriptor.err), true, StandardCharsets.UTF_8);

    private final boolean isTerminal = Terminal.find().isPresent();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final String label;
    private final DoubleSupplier fraction;
    private volatile boolean isShown;

    ProgressBar(String label, DoubleSupplier fraction) {
        this.label = label;
        this.fraction = fraction;
        long periodMillis = isTerminal ? 100 : 5000;
        thread.scheduleWithFixedDelay(this::draw, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
    }

    static String line(String label, double fraction) {
        int filled = (int) (fraction * WIDTH);
        return label + " [" + "#".repeat(filled) + ".".repeat(WIDTH - filled) + "] " + (int) (100 * fraction) + "%";
    }

    /** Takes the bar off a terminal's line while other lines are printed. */
    synchronized void makeWayFor(Runnable printing) {
        if (isTerminal && isShown) {
            RAW_ERROR.print("\r\033[K");
            isShown = false;
        }
        printing.run();
    }

    private synchronized void draw() {
        isShown = true;
        String line = line(label, fraction.getAsDouble());
        RAW_ERROR.print(isTerminal ? "\r" + line : line + "\n");
    }

    @Override
    public void close() {
        thread.close();
        if (isShown) {
            draw();
            System.err.print(isTerminal ? "\n" : "");
        }
    }
}
