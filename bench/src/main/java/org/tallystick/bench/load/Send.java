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
    private final PublisherDriver publisherDriver;
    private final PlannedMessage plannedMessage;
    private final int sequence;
    private final org.tallystick.checker.history.ObservedMessage recorded;
    private final boolean isResend;

    Send(PublisherLoad owner, PlannedMessage plannedMessage, int sequence, Payload payload, boolean isResend) {
        this.owner = owner;
        this.plannedMessage = plannedMessage;
        this.sequence = sequence;
        this.isResend = isResend;
        publisherDriver = owner.publisherDriver;
        recorded = new org.tallystick.checker.history.ObservedMessage(
                plannedMessage.partition(), owner.fingerprint, sequence, Observations.fingerprint(payload));
    }

    /** Returns false if the library has no room. */
    boolean handOver(Payload payload, long nowMicros) {
        publisherDriver.awaitAnswer(plannedMessage);
        boolean accepted = isResend
                ? owner.benchPublisher.resend(
                        plannedMessage.partition(), sequence, payload.key(), payload.value(), this)
                : owner.benchPublisher.offer(plannedMessage.partition(), payload.key(), payload.value(), this);
        if (accepted) {
            publisherDriver.seen.history.sent(recorded, publisherDriver.clock.epochMillisAt(nowMicros));
        } else {
            publisherDriver.answered(plannedMessage);
        }
        return accepted;
    }

    @Override
    public void acknowledged(long loggedSequence, long offset, byte @Nullable [] chainHash) {
        long now = publisherDriver.clock.micros();
        if (now >= publisherDriver.clock.endMicros()) {
            return;
        }
        Observations seen = publisherDriver.seen;
        seen.sawOffset(plannedMessage.partition(), offset);
        seen.history.acknowledged(
                recorded, offset, Observations.fingerprint(chainHash), publisherDriver.clock.epochMillisAt(now));

        if (isResend) {
            seen.resendsAcknowledged.increment();
        } else {
            long intended = plannedMessage.intendedMicros();
            seen.acknowledgements.append(
                    plannedMessage.publisher(), plannedMessage.partition(), offset, intended, now - intended);
            seen.acknowledged.increment();
            seen.owed.add(owner.plan.stream().copies());
            if (plannedMessage.resendAfterMicros() >= 0 && publisherDriver.canResend) {
                scheduleResend(now + plannedMessage.resendAfterMicros());
            }
        }
        publisherDriver.answered(plannedMessage);
    }

    private void scheduleResend(long dueMicros) {
        if (dueMicros < publisherDriver.clock.endMicros() - LAST_RESEND_MICROS) {
            publisherDriver.schedule(new Resend(), dueMicros);
        }
    }

    @Override
    public boolean wantsReceipt() {
        return recorded.content() % publisherDriver.receiptInterval == 0;
    }

    @Override
    public void receipt(long offset, byte[] chainHash, byte[] saved) {
        publisherDriver.seen.history.receipt(recorded, offset, Observations.fingerprint(chainHash), saved);
    }

    @Override
    public void expired(Throwable proof) {
        Double retention = publisherDriver.workload.retention();
        if (retention == null
                || publisherDriver.clock.micros() - plannedMessage.intendedMicros() < Workload.micros(retention)) {
            failed(proof);
            return;
        }
        publisherDriver.seen.history.abandoned(recorded);
        publisherDriver.seen.expired.increment();
        publisherDriver.answered(plannedMessage);
    }

    @Override
    public void failed(Throwable cause) {
        publisherDriver.seen.history.failed(recorded, String.valueOf(cause));
        publisherDriver.seen.error(owner.plan.identity().name(), cause);
        publisherDriver.answered(plannedMessage);
    }

    private final class Resend extends PublisherDriver.Task {
        @Override
        long run(long nowMicros) {
            Payload payload = Payload.of(publisherDriver.workload.seed(), plannedMessage, sequence);
            if (!publisherDriver.hasMemory()
                    || !new Send(owner, plannedMessage, sequence, payload, true).handOver(payload, nowMicros)) {
                return nowMicros + RESEND_RETRY_MICROS;
            }
            publisherDriver.seen.resent.increment();
            return DONE;
        }
    }
}
