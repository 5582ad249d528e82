package org.tallystick.node.local;

import java.time.Duration;
import java.util.OptionalInt;

/** One run of a program, from its start to its exit. */
public interface Launched {
    int EXIT_ON_SIGTERM = 143;

    Process process();

    /** Empty while it runs. */
    OptionalInt exitCode();

    /** SIGSTOP: it freezes with its connections open. */
    void pause();

    void resume();

    /** SIGKILL. Returns once it is gone. */
    void kill();

    /** SIGTERM. Returns at once. */
    void askToStop();

    /** Returns the exit code, killing it if it has not ended in time. */
    int awaitExit(Duration patience);
}
