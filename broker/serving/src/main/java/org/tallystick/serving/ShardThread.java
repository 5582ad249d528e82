package org.tallystick.serving;

/** The one thread that a {@link Shard} runs on, ideally the network loop of its connections. */
public interface ShardThread {
    /** Runs the task later, never inside this call, and in the order given. Any thread may call this. */
    void execute(Runnable task);

    /** Runs the task after a delay. Called only on this thread. */
    void schedule(long delayMicros, Runnable task);

    /** A clock that never goes back, and starts at 0 or above. Called only on this thread. */
    long nowMicros();
}
