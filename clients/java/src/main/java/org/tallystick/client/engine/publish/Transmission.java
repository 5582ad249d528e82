package org.tallystick.client.engine.publish;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.ledger.log.Submission;

/** A signed slice, and when it was sent. */
final class Transmission {
    final InFlightSlice<PendingMessage> slice;
    final long cutAtMicros;

    /** It went past the {@link CongestionWindow}, and takes no place in it. */
    final boolean isExtra;

    /** Null until its request is signed. */
    @Nullable
    Submission submission;

    /** Whether the member in use has it, for all that the client knows. */
    boolean isSent;

    long waitingSinceMicros;

    Transmission(InFlightSlice<PendingMessage> slice, long cutAtMicros, boolean isExtra) {
        this.slice = slice;
        this.cutAtMicros = cutAtMicros;
        this.isExtra = isExtra;
        this.waitingSinceMicros = cutAtMicros;
    }
}
