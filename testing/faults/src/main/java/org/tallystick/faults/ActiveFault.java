package org.tallystick.faults;

/** A fault that has begun. Thread-safe. */
public interface ActiveFault extends AutoCloseable {
    /** How often it has really taken effect, over all its members. The count stands still once it has ended. */
    long fired();

    /** True from the start, except that a node which is asked to stop goes on voting until it has handed over. */
    boolean hasTakenHold();

    /** Lifts it. Killed members are started again, but not waited for. A second call does nothing. */
    void end();

    @Override
    default void close() {
        end();
    }
}
