package org.tallystick.client.engine;

import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.SliceProof;

/** Tells the application, once, what became of each of a publisher's messages. */
final class SendResults {
    private final ClientContext clientContext;
    private final ReceiptFactory receiptFactory;
    private final IntConsumer onReleased;
    private final long timeoutMicros;
    private final Scheduler.Alarm expiry;

    /** The messages that the application has not heard about, oldest first. */
    private final IntrusiveQueue<PendingMessage> untold = new IntrusiveQueue<>();

    /** The likely cause of a timeout, until the next acknowledgement. */
    private @Nullable String suspectedCause;

    SendResults(
            ClientContext clientContext,
            ReceiptFactory receiptFactory,
            @Nullable Duration deliveryTimeout,
            IntConsumer onReleased) {
        this.clientContext = clientContext;
        this.receiptFactory = receiptFactory;
        this.onReleased = onReleased;
        this.timeoutMicros = deliveryTimeout == null ? 0 : ClientContext.microsOf(deliveryTimeout);
        this.expiry = clientContext.scheduler.alarm(this::expire);
    }

    void add(PendingMessage message) {
        message.acceptedAtMicros = clientContext.now();
        untold.add(message);
        if (timeoutMicros > 0) {
            expiry.setIn(timeoutMicros);
        }
    }

    /** False once the application has been told that it timed out. */
    boolean isWanted(PendingMessage message) {
        return message.isInLine;
    }

    void blame(String cause) {
        suspectedCause = cause;
    }

    void acknowledge(PendingMessage message, MerklePath path, SliceProof proof) {
        suspectedCause = null;
        release(message);
        if (untold.leave(message)) {
            // The governance log is no topic, so a command gets only its height.
            boolean isCommand = proof.header().partition() == Catalog.GOVERNANCE_PARTITION;
            message.loggedAtHeight = proof.batch().header().height();
            clientContext.complete(
                    message.receipt, isCommand ? null : receiptFactory.make(message.record, path, proof));
        }
    }

    void fail(PendingMessage message, ClientException error) {
        release(message);
        tell(message, error);
    }

    void failAll(Deque<PendingMessage> queue, ClientException error) {
        for (PendingMessage message; (message = queue.poll()) != null; ) {
            fail(message, error);
        }
    }

    void release(PendingMessage message) {
        clientContext.scheduler.later(() -> onReleased.accept(message.costBytes()));
    }

    private void tell(PendingMessage message, ClientException error) {
        if (untold.leave(message)) {
            clientContext.fail(message.receipt, error);
        }
    }

    CompletableFuture<Void> flush() {
        return CompletableFuture.allOf(
                        untold.stream().map(message -> message.receipt).toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> null);
    }

    /**
     * A message that is in a slice holds a sequence number, and a copy of it may be anywhere. Dropping it would leave a
     * gap, and reusing the number would let a liar choose which message is logged. So only its future gives up.
     */
    private void expire() {
        for (PendingMessage oldest; (oldest = untold.first()) != null; ) {
            long leftMicros = oldest.acceptedAtMicros + timeoutMicros - clientContext.now();
            if (leftMicros > 0) {
                expiry.setIn(leftMicros);
                return;
            }
            String when = " within " + timeoutMicros / Scheduler.MILLIS + " ms"
                    + (suspectedCause == null ? "" : " (" + suspectedCause + ")");
            if (oldest.queue != null && oldest.queue.remove(oldest)) {
                fail(
                        oldest,
                        new ClientException(
                                Failure.TIMED_OUT,
                                "The message could not be sent" + when + ", and is not published. Too few members may"
                                        + " be reachable: check their status. It is safe to send it again."));
            } else {
                tell(oldest, unknown("No acknowledgement came" + when + ". Too few members may be reachable"));
            }
        }
    }

    static ClientException unknown(String why) {
        return new ClientException(
                Failure.OUTCOME_UNKNOWN,
                why + ". The message may be in the log, or may get there later, at most once. Sending it as a new"
                        + " message could publish it twice.");
    }

    void close() {
        expiry.cancel();
    }
}
