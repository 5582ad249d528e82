package org.tallystick.serving;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.crypto.Digest;

/** One connection's slices that wait for admission, and its credits. Only the {@link AdmissionController} touches it, under its lock. */
final class AdmissionQueue {
    record Arrival(AuthenticSlice slice, long atMicros) {}

    final MemberAdmission member;
    /** By digest, oldest first. */
    final SequencedMap<Digest, Arrival> waiting = new LinkedHashMap<>(2);

    long waitingBytes;
    /** The cost of its slices that are under way. */
    long heldBytes;

    private final FadingSum certifiedBytes = new FadingSum();
    private double usualBytesPerMicro;
    private long certifiedAtMicros;

    AdmissionQueue(MemberAdmission member) {
        this.member = member;
    }

    Arrival next() {
        return waiting.firstEntry().getValue();
    }

    /**
     * What it may hold beyond its floor: as much as it has certified in one target delay. When the exchange slows down, it may still
     * keep up its usual rate. That tells a busy publisher from a flood, which has had to wait ever since it sent more.
     */
    double earnedBytes(DelayTargets targets, long nowMicros) {
        return Math.max(
                certifiedBytes.perMicro(nowMicros, targets.memoryMicros()) * targets.connectionTargetMicros(),
                usualBytesPerMicro * targets.delayMicros());
    }

    void onCertified(int costBytes, DelayTargets targets, boolean isCrowded, long nowMicros) {
        certifiedBytes.add(costBytes, nowMicros, targets.memoryMicros());
        if (!isCrowded) {
            double kept = FadingSum.remainderAfter(nowMicros - certifiedAtMicros, NodeDurations.USUAL_MICROS);
            usualBytesPerMicro = kept * usualBytesPerMicro + (double) costBytes / NodeDurations.USUAL_MICROS;
        }
        certifiedAtMicros = nowMicros;
    }
}
