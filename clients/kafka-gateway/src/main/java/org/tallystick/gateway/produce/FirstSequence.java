package org.tallystick.gateway.produce;

import org.tallystick.gateway.batch.IncomingBatch;

/**
 * The number at which a producer goes on in a partition if no run tells that. As with Kafka, it is the first that arrives in the epoch.
 *
 * <p>P2: in a cluster that can be too high for the Java client. It sends new batches to a new leader while earlier ones are still stuck at a
 * frozen one. But it sends a batch a second time only once all before it are settled. Other clients wait before they change leaders.
 */
final class FirstSequence {
    private final boolean mayComeOutOfOrder;
    private int sequence;
    private boolean hasComeTwice;

    FirstSequence(IncomingBatch first) {
        this.mayComeOutOfOrder = first.sender().mayOvertakeAtANewLeader();
        this.sequence = first.firstSequence();
    }

    void onAnother(IncomingBatch batch) {
        // Kafka's numbers have 31 bits and wrap round.
        if (!isCertain() && (batch.firstSequence() - sequence) << 1 <= 0) {
            hasComeTwice = batch.firstSequence() == sequence;
            sequence = batch.firstSequence();
        }
    }

    int get() {
        return sequence;
    }

    /** Whether no earlier batch can be under way to another gateway. */
    boolean isCertain() {
        return !mayComeOutOfOrder || sequence == 0 || hasComeTwice;
    }
}
