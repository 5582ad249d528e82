package org.tallystick.fuzz;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.tallystick.fuzz.subject.Subject;

/** Random edits for a lying target. Jazzer's instrumentation slows a whole simulation far more than it slows a decoder. */
final class UnguidedRun {
    private UnguidedRun() {}

    /** Stops at the first find, and saves it, cut down to the edits that matter. */
    static Campaign.Outcome run(FuzzTarget fuzzTarget, Path folder, int seconds) throws Exception {
        Subject subject = fuzzTarget.subject();
        var random = new SplittableRandom();
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        int runs = 0;
        for (; System.nanoTime() - deadline < 0; runs++) {
            byte[] input = MessageEdits.randomInput(random);
            if (failureOf(subject, input).isPresent()) {
                byte[] least = shrink(subject, input);
                Path file =
                        Files.createDirectories(folder).resolve("find-" + Integer.toHexString(Arrays.hashCode(least)));
                Files.write(file, least);
                return new Campaign.Outcome(
                        false,
                        "FAILED after " + runs + " runs, on " + file + "\n"
                                + failureOf(subject, least).orElseThrow());
            }
        }
        return new Campaign.Outcome(true, runs + " blind runs");
    }

    private static byte[] shrink(Subject subject, byte[] input) {
        byte[] least = input;
        for (int end = input.length; end > 0; end -= MessageEdits.EDIT_BYTES) {
            // Blanked rather than removed, because the number of edits chooses the plot.
            byte[] without = least.clone();
            Arrays.fill(without, end - MessageEdits.EDIT_BYTES, end, (byte) 0);
            least = failureOf(subject, without).isPresent() ? without : least;
        }
        return least;
    }

    private static Optional<String> failureOf(Subject subject, byte[] input) {
        try {
            subject.run(input);
            return Optional.empty();
        } catch (Exception | AssertionError failure) {
            var trace = new StringWriter();
            failure.printStackTrace(new PrintWriter(trace));
            return Optional.of(trace.toString());
        }
    }
}
