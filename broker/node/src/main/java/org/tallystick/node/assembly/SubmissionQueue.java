package org.tallystick.node.assembly;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.work.ReplicaQueue;

/** The way from this node's clients to the replica's thread. It bounds their slices, and keeps a reserve for governance (P9). */
public final class SubmissionQueue {
    private static final long MAX_WAITING_BYTES = 32L * Limits.MIB;
    private static final long COURIER_RESERVE_BYTES = 8L * Limits.MIB;

    private final ReplicaQueue inbox;
    private final AtomicLong waitingBytes = new AtomicLong();

    public SubmissionQueue(ReplicaQueue inbox) {
        this.inbox = inbox;
    }

    /** Returns false if there is no room. Otherwise the replica's thread runs {@code first}, and then takes the slice. Thread-safe. */
    public boolean offer(AuthenticSlice slice, Consumer<Replica> first) {
        boolean isReserved = Courier.carriesGovernance(slice.submission().header());
        if (waitingBytes.get() > MAX_WAITING_BYTES + (isReserved ? COURIER_RESERVE_BYTES : 0)) {
            return false;
        }
        int bytes = slice.submission().sizeBytes();
        waitingBytes.addAndGet(bytes);
        inbox.addWithoutHurry(replica -> {
            waitingBytes.addAndGet(-bytes);
            first.accept(replica);
            replica.onSubmission(slice);
        });
        return true;
    }
}
