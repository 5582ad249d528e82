package org.tallystick.bench.workload;

/** A workload file that cannot be run. The message names the key and what it should hold. */
public final class InvalidWorkloadException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    InvalidWorkloadException(String message) {
        super(message);
    }
}
