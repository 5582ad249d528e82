package org.tallystick.consensus;

import java.util.List;
import java.util.Map;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.Authentic;
import org.tallystick.consensus.inspect.Inspected;
import org.tallystick.consensus.message.Envelope;

/**
 * One node's part in the protocol, for all its partitions. It has no I/O, clock or thread: the same inputs give the same
 * effects. One thread drives it: {@link #setTime}, any number of inputs, {@link #finishTurn}, and again.
 */
public final class Replica {
    /** @param boot a random number, new at each start */
    public Replica(Seat seat, Tuning tuning, long boot, RecoveredState recovered, Effects effects) {}

    /** The monotonic time drives timers. The wall clock only dates batches. */
    public void setTime(long monotonicMicros, long wallMillis) {}

    public void onPeerMessage(Inspected message) {}

    /** A slice from a client of this node. */
    public void onSubmission(Authentic slice) {}

    /** The flush last asked for is on the disk, and these came of it. */
    public void onFlushed(List<Envelope> envelopes) {}

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        throw new UnsupportedOperationException();
    }

    public ReplicaStatus status() {
        throw new UnsupportedOperationException();
    }

    /** The view of each partition, by partition ID. {@link Succession} gives its leader. */
    public Map<Integer, Long> views() {
        throw new UnsupportedOperationException();
    }
}
