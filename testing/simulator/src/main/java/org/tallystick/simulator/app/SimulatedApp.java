package org.tallystick.simulator.app;

import java.util.Optional;

/** An application that can be restarted. */
public interface SimulatedApp {
    AppProcess process();

    void restart();

    /** A recovery has given up batches. The app does what docs/guides/recovery.md asks of it. */
    default void onLoss() {}

    /** Says what it is still waiting for, if anything. */
    Optional<String> unfinished();
}
