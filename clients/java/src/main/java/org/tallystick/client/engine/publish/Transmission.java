package org.tallystick.client.engine.publish;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Link;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.ledger.log.Submission;

/** A signed slice, and when and where it was sent. */
final class Transmission {
    final InFlightSlice<PendingMessage> slice;
    final long cutAtMicros;

    /** Whether it was cut before its messages had gathered. */
    boolean isThin;

    /** Null until its request is signed. */
    @Nullable
    Submission submission;

    /** Whether the member in use has it, for all that the client knows. */
    boolean isSent;

    /** When the member in use first got it. */
    long sentAtMicros;

    /** The standby that got it last, unless that has refused it. */
    @Nullable
    Link hedgedOn;

    /** Whether a standby has refused it. It may then be one that no member can log. */
    boolean isRefusedByStandby;

    long hedgedAtMicros = Long.MIN_VALUE;

    Transmission(InFlightSlice<PendingMessage> slice, long cutAtMicros, boolean isThin) {
        this.slice = slice;
        this.isThin = isThin;
        this.cutAtMicros = cutAtMicros;
        this.sentAtMicros = cutAtMicros;
    }

    int partition() {
        return slice.header.partition();
    }
}
