package org.tallystick.client.engine.publish;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.metadata.TopicDirectory;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.InFlightSlice;
import org.tallystick.client.engine.verify.LoggedRecord;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Catalog;

/** Tells the application, once, what became of each of a publisher's messages. */
final class SendResults implements Sequencer.Results<PendingMessage> {
    private final Scheduler scheduler;
    private final TopicDirectory topics;
    private final IntConsumer onReleased;
    private final long timeoutMicros;
    private final Scheduler.Alarm expiry;

    private final UntoldMessages untold = new UntoldMessages();
    private long accepted;

    boolean timesOutInTurn;

    /** When the oldest message last moved up in the line. */
    private long turnBeganAtMicros = Long.MIN_VALUE;

    /** The likely cause of a timeout, until the next acknowledgement. */
    private @Nullable String suspectedCause;

    SendResults(
            Scheduler scheduler, TopicDirectory topics, @Nullable Duration deliveryTimeout, IntConsumer onReleased) {
        this.scheduler = scheduler;
        this.topics = topics;
        this.onReleased = onReleased;
        this.timeoutMicros = deliveryTimeout == null ? 0 : Scheduler.microsOf(deliveryTimeout);
        this.expiry = scheduler.alarm(this::expire);
    }

    void add(PendingMessage message) {
        message.ordinal = accepted++;
        message.acceptedAtMicros = scheduler.now();
        untold.add(message);
        if (timeoutMicros > 0) {
            expiry.setIn(timeoutMicros);
        }
    }

    @Override
    public boolean isWanted(PendingMessage message) {
        return message.isUntold;
    }

    void onCut(InFlightSlice<PendingMessage> slice) {
        if (timesOutInTurn) {
            slice.forEachMessage(message -> message.cutAtMicros = scheduler.now());
        }
    }

    void blame(String cause) {
        suspectedCause = cause;
    }

    @Override
    public void acknowledge(PendingMessage message, LoggedRecord logged) {
        suspectedCause = null;
        PendingMessage oldest = untold.oldest();
        // A later message of another partition may have been sent first, and so is ahead of it too.
        if (timesOutInTurn && oldest != null && message.cutAtMicros <= oldest.cutAtMicros) {
            turnBeganAtMicros = scheduler.now();
        }
        release(message);
        if (message.keyWatch != null) {
            message.keyWatch.lease.onLogged(logged, message.acceptedAtMicros, message.isPinned());
        }
        if (untold.remove(message)) {
            // The governance log is no topic, so a command gets only its height.
            boolean isCommand = logged.batch().partition() == Catalog.GOVERNANCE_PARTITION;
            message.loggedAtHeight = logged.batch().height();
            message.loggedInRecovery = logged.recovery();
            scheduler.complete(message.receipt, isCommand ? null : topics.receiptFor(logged));
        }
    }

    @Override
    public void fail(PendingMessage message, ClientException error) {
        release(message);
        boolean isLostRace = error.failure() == Failure.FENCED || error.failure() == Failure.SEQUENCE_CONFLICT;
        if (isLostRace && message.mayOutliveARecovery()) {
            tell(
                    message,
                    ClientException.outcomeUnknown(
                            "Another message has its place, but it was signed for a recovery that only a faulty member has named"));
        } else if (error.failure() == Failure.FENCED && message.isPinned()) {
            // A fencing shows that this process cannot log it, and not that no other has.
            tell(message, ClientException.fencedResend(error));
        } else {
            tell(message, error);
        }
    }

    void failAll(Queue<PendingMessage> queue, ClientException error) {
        for (PendingMessage message; (message = queue.poll()) != null; ) {
            fail(message, error);
        }
    }

    @Override
    public void release(PendingMessage message) {
        scheduler.later(() -> onReleased.accept(message.costBytes()));
    }

    private void tell(PendingMessage message, ClientException error) {
        if (untold.remove(message)) {
            scheduler.fail(message.receipt, error);
        }
    }

    CompletableFuture<Void> flush() {
        return CompletableFuture.allOf(
                        untold.stream().map(message -> message.receipt).toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> null);
    }

    /** A message that is in a slice cannot be {@linkplain Sequencer#withdraw withdrawn}, so only its future gives up. */
    private void expire() {
        for (PendingMessage oldest; (oldest = untold.oldest()) != null; ) {
            long leftMicros = Math.max(oldest.acceptedAtMicros, turnBeganAtMicros) + timeoutMicros - scheduler.now();
            if (leftMicros > 0) {
                expiry.setIn(leftMicros);
                return;
            }
            String when = " within " + timeoutMicros / Scheduler.MILLIS + " ms"
                    + (suspectedCause == null ? "" : " (" + suspectedCause + ")");
            if (oldest.withdrawal.test(oldest)) {
                fail(
                        oldest,
                        new ClientException(
                                Failure.TIMED_OUT,
                                "The message could not be sent" + when + ", and is not published. Too few members may"
                                        + " be reachable: check their status. It is safe to send it again"
                                        + (oldest.isPinned()
                                                ? " under the same number, which an earlier copy may hold."
                                                : ".")));
            } else {
                tell(
                        oldest,
                        ClientException.outcomeUnknown(
                                "No acknowledgement came" + when + ". Too few members may be reachable"));
            }
        }
    }

    void close() {
        expiry.cancel();
    }
}
