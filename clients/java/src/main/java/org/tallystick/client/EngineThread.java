package org.tallystick.client;

import java.util.concurrent.Executor;

/** The thread on which an {@link EngineDriver} runs. The gateway's simulator has its own. */
interface EngineThread extends Executor {
    boolean isCurrentThread();

    /** Calls {@link EngineDriver#onTimer} with this time, once it has come. */
    void set(EngineDriver driver, long atMicros);
}
