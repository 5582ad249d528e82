package org.tallystick.gateway.app;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.NotEnoughReplicasException;

/**
 * Keeps an app's batches from a group that has no quorum. What has been sent cannot be withdrawn, so it would be logged after the
 * outage, though its producer has long since sent it again or given it up. Thread-safe.
 */
public final class QuorumCheck {
    /** For this long after an acknowledgement or an answer, batches are sent without a question. */
    private static final long TRUSTED_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** For this long batches wait for a quorum to answer, so that a short stall refuses none. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For this long after the last batch the questions go on. Clients pause less between their tries. */
    private static final long INTEREST_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A suspected group that answers no question for this long is silent. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long QUESTION_GAP_MILLIS = 100;

    private final Supplier<CompletableFuture<Boolean>> question;
    private final ScheduledExecutorService timers;
    private final LongSupplier clockNanos;

    private CompletableFuture<Void> verdict = CompletableFuture.completedFuture(null);
    private long trustedUntilNanos;
    private long wantedAtNanos;
    private CompletableFuture<Void> patientVerdict = verdict;
    private long lapses;
    private boolean isAsking;
    private boolean isSuspected;
    private long suspectedAtNanos;

    /** @param question completes with whether a quorum has answered */
    QuorumCheck(
            Supplier<CompletableFuture<Boolean>> question, ScheduledExecutorService timers, LongSupplier clockNanos) {
        this.question = question;
        this.timers = timers;
        this.clockNanos = clockNanos;
        this.trustedUntilNanos = clockNanos.getAsLong();
    }

    /** Completes if a batch may be sent, and fails with the error for its producer if not. */
    public synchronized CompletableFuture<Void> confirm() {
        wantedAtNanos = clockNanos.getAsLong();
        if (!isTrusted() && verdict.isDone() && !(isAsking && verdict.isCompletedExceptionally())) {
            var awaited = new CompletableFuture<Void>();
            verdict = awaited;
            var _ = timers.schedule(
                    () -> awaited.completeExceptionally(notSent()), PATIENCE_NANOS, TimeUnit.NANOSECONDS);
            if (!isAsking) {
                askIfWanted();
            }
        }
        return verdict;
    }

    /** As {@link #confirm}, but it waits through an outage until the batch is given up. */
    public CompletableFuture<Void> confirmUnless(BooleanSupplier isGivenUp) {
        return confirm()
                .exceptionallyComposeAsync(
                        error -> isGivenUp.getAsBoolean()
                                ? CompletableFuture.failedFuture(error)
                                : confirmUnless(isGivenUp),
                        CompletableFuture.delayedExecutor(QUESTION_GAP_MILLIS, TimeUnit.MILLISECONDS, timers));
    }

    /** The same for batches without a deadline, which share one wait. */
    public synchronized CompletableFuture<Void> confirmUnlessAppEnds(BooleanSupplier hasEnded) {
        if (patientVerdict.isDone()) {
            patientVerdict = confirmUnless(hasEnded);
        }
        return patientVerdict;
    }

    /** It rises whenever the group has been unheard for some seconds, as it is in every recovery. */
    public synchronized long lapses() {
        return isTrusted() ? lapses : lapses + 1;
    }

    public static NotEnoughReplicasException notSent() {
        return new NotEnoughReplicasException(
                "Too few members answer, so the batch was not sent. `tally status` shows which.");
    }

    /** Something has waited for this group for long. It is asked until a quorum answers. */
    synchronized void suspect() {
        wantedAtNanos = clockNanos.getAsLong();
        if (!isSuspected || !isAsking) {
            isSuspected = true;
            suspectedAtNanos = wantedAtNanos;
        }
        if (!isAsking) {
            askIfWanted();
        }
    }

    synchronized boolean isSilent() {
        return isSuspected && isAsking && clockNanos.getAsLong() - suspectedAtNanos >= SILENCE_NANOS;
    }

    /** Call it too when a batch has been acknowledged. */
    public void onHeard() {
        CompletableFuture<Void> awaited;
        synchronized (this) {
            lapses = lapses();
            trustedUntilNanos = clockNanos.getAsLong() + TRUSTED_NANOS;
            isSuspected = false;
            awaited = verdict;
            verdict = CompletableFuture.completedFuture(null);
        }
        awaited.complete(null);
    }

    private boolean isTrusted() {
        return trustedUntilNanos - clockNanos.getAsLong() > 0;
    }

    private synchronized void askIfWanted() {
        isAsking = (isSuspected || !isTrusted()) && clockNanos.getAsLong() - wantedAtNanos < INTEREST_NANOS;
        if (isAsking) {
            var _ = question.get().whenComplete((hasQuorum, error) -> {
                if (error == null && hasQuorum) {
                    onHeard();
                }
                var _ = timers.schedule(this::askIfWanted, QUESTION_GAP_MILLIS, TimeUnit.MILLISECONDS);
            });
        }
    }
}
