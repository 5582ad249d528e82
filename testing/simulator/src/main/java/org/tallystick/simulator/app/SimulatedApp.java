package org.tallystick.simulator.app;

import java.util.Optional;

/** An application that can be restarted. */
public interface SimulatedApp {
    AppProcess process();

    void restart();

    /** Says what it is still waiting for, if anything. */
    Optional<String> unfinished();
}
