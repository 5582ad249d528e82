package org.tallystick.checker;

import java.io.IOException;
import java.nio.file.Path;

/** Merges the history files of a run and checks every message against P1 to P6. */
public final class Checker {
    private Checker() {}

    /** Judges all history files in or below the directory. Throws if they are missing or incomplete. */
    public static Verdict judge(Path directory, Rules rules) throws IOException {
        throw new UnsupportedOperationException("Judging is not built yet.");
    }
}
