package org.tallystick.bench.load;

import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.workload.Workload;

/** One message in the library's hands, for the first time or as a resend. It does not keep the payload alive. */
final class Send implements BenchPublisher.Outcome {
    private static final long RESEND_RETRY_MICROS = 100_000;
    /** A resend later than this before the end of the run could not be answered, and so would test nothing. */
    private static final long LAST_RESEND_MICROS = 1_000_000;

    private final PublisherLoad owner;
    private final PublisherDriver driver;
    private final PlannedMessage message;
    private final int sequence;
    private final org.tallystick.checker.history.ObservedMessage recorded;
    private final boolean isResend;
    /** No member can have had the message before this. */
    private final long firstSentMicros;

    Send(
            PublisherLoad owner,
            PlannedMessage message,
            int sequence,
            Payload payload,
            long firstSentMicros,
            boolean isResend) {
        this.owner = owner;
        this.message = message;
        this.sequence = sequence;
        this.firstSentMicros = firstSentMicros;
        this.isResend = isResend;
        driver = owner.driver;
        recorded = new org.tallystick.checker.history.ObservedMessage(
                message.partition(), owner.fingerprint, sequence, Observations.fingerprint(payload));
    }

    /** Returns false if the library has no room. */
    boolean handOver(Payload payload, long nowMicros) {
        driver.awaitAnswer(message);
        boolean accepted = isResend
                ? owner.publisher.resend(message.partition(), sequence, payload.key(), payload.value(), this)
                : owner.publisher.offer(message.partition(), payload.key(), payload.value(), this);
        if (accepted) {
            driver.seen.history.sent(recorded, driver.clock.epochMillisAt(nowMicros));
        } else {
            driver.answered(message);
        }
        return accepted;
    }

    @Override
    public void acknowledged(long loggedSequence, long offset, byte @Nullable [] chainHash) {
        driver.seen.timed(() -> record(offset, chainHash));
    }

    private void record(long offset, byte @Nullable [] chainHash) {
        long now = driver.clock.micros();
        if (now >= driver.clock.endMicros()) {
            return;
        }
        Observations seen = driver.seen;
        seen.sawOffset(message.partition(), offset);
        seen.history.acknowledged(
                recorded, offset, Observations.fingerprint(chainHash), driver.clock.epochMillisAt(now));

        if (isResend) {
            seen.resendsAcknowledged.increment();
        } else {
            long intended = message.intendedMicros();
            seen.acknowledgements.append(message.publisher(), message.partition(), offset, intended, now - intended);
            seen.acknowledged.increment();
            seen.owed.add(owner.plan.stream().copies());
            if (message.resendAfterMicros() >= 0 && driver.canResend) {
                scheduleResend(now + message.resendAfterMicros());
            }
        }
        driver.answered(message);
    }

    private void scheduleResend(long dueMicros) {
        if (dueMicros < driver.clock.endMicros() - LAST_RESEND_MICROS) {
            driver.schedule(new Resend(), dueMicros);
        }
    }

    @Override
    public boolean wantsReceipt() {
        return recorded.content() % driver.receiptInterval == 0;
    }

    @Override
    public void receipt(long offset, byte[] chainHash, byte[] saved) {
        driver.seen.history.receipt(recorded, offset, Observations.fingerprint(chainHash), saved);
    }

    /**
     * No receipt is owed once the retention has passed since the first send. Any sooner, the log has trimmed too early. Members
     * trim by the wall clock, so the error also says whether that has jumped.
     */
    @Override
    public void expired(Throwable proof) {
        Double retention = driver.workload.retention();
        long now = driver.clock.micros();
        if (retention == null || now - firstSentMicros < Workload.micros(retention)) {
            long jumpMillis = System.currentTimeMillis() - driver.clock.epochMillisAt(now);
            failed(new IllegalStateException(
                    "Trimmed too early: %d ms after it was first sent. This machine's wall clock has jumped by %d ms in the run."
                            .formatted((now - firstSentMicros) / 1000, jumpMillis),
                    proof));
            return;
        }
        driver.seen.history.abandoned(recorded);
        driver.seen.expired.increment();
        driver.answered(message);
    }

    @Override
    public void failed(Throwable cause) {
        driver.seen.history.failed(recorded, String.valueOf(cause));
        driver.seen.error(owner.plan.identity().name(), cause);
        driver.answered(message);
    }

    private final class Resend extends PublisherDriver.Task {
        @Override
        long run(long nowMicros) {
            Payload payload = Payload.of(driver.workload.seed(), message, sequence);
            if (!driver.hasMemory()
                    || !new Send(owner, message, sequence, payload, firstSentMicros, true)
                            .handOver(payload, nowMicros)) {
                return nowMicros + RESEND_RETRY_MICROS;
            }
            driver.seen.resent.increment();
            return DONE;
        }
    }
}
