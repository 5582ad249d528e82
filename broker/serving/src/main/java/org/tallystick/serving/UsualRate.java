package org.tallystick.serving;

/** What has been certified in the last seconds of work. Its clock stops while nothing is, so a stall does not lower it. */
final class UsualRate {
    private final FadingSum bytes = new FadingSum();
    private long workingMicros;
    private long addedAtMicros;

    void add(long costBytes, long nowMicros) {
        workingMicros += Math.min(nowMicros - addedAtMicros, NodeDurations.OVERLOAD_QUEUE_MICROS);
        addedAtMicros = nowMicros;
        bytes.add((double) costBytes, workingMicros, NodeDurations.USUAL_MICROS);
    }

    double bytesPerMicro() {
        return bytes.perMicro(workingMicros, NodeDurations.USUAL_MICROS);
    }
}
