package org.tallystick.bench;

import org.tallystick.bench.run.BenchCommand;

/** What {@code ./tally bench} runs. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        BenchCommand.main(arguments);
    }
}
