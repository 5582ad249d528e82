package org.tallystick.serving;

/**
 * Measures how long slices take from admission to certificate, and says how long they should. Both targets follow the usual delay,
 * which is a few milliseconds in one building and hundreds across an ocean, so distance and slow disks hold nothing back.
 */
final class DelayTargets {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final FadingSum totalMicros = new FadingSum();
    private final FadingSum slices = new FadingSum();
    private long delayMicros;
    private long periodStartMicros;
    private long leastMicros = UNKNOWN;
    private long leastBeforeMicros = UNKNOWN;

    /** The mean of the latest slices. */
    long delayMicros() {
        return delayMicros;
    }

    /** The least that the mean has been in this period and the one before, or 0 until a slice has been certified. */
    long usualMicros() {
        long usual = Math.min(leastMicros, leastBeforeMicros);
        return usual == UNKNOWN ? 0 : usual;
    }

    /** It is half as much again as the usual delay, because some leaders are further away, and a sender needs room to speed up. */
    long connectionTargetMicros() {
        return usualMicros() * 3 / 2 + NodeDurations.FLOOD_QUEUE_MICROS;
    }

    long memberTargetMicros() {
        return connectionTargetMicros() + NodeDurations.OVERLOAD_QUEUE_MICROS;
    }

    /** How far back rates and means look. Certificates come in clumps up to a whole delay apart, and one clump is no rate. */
    long memoryMicros() {
        return Math.max(memberTargetMicros(), 2 * delayMicros);
    }

    /**
     * While credits hold the delay to a target, that delay must not become the usual one, or a long flood would be allowed a further
     * queue on top of its own, again and again. But at twice the target the credits are down to their floor, so the path itself has
     * become slower.
     *
     * @param heldToMicros the target to which senders are being held, or 0 if they are not
     */
    void add(long tookMicros, long heldToMicros, long nowMicros) {
        long memoryMicros = memoryMicros();
        totalMicros.add((double) tookMicros, nowMicros, memoryMicros);
        slices.add(1, nowMicros, memoryMicros);
        delayMicros = (long) (totalMicros.get(nowMicros, memoryMicros) / slices.get(nowMicros, memoryMicros));

        boolean isOwnQueue = delayMicros < 2 * heldToMicros && leastMicros != UNKNOWN;
        long sampleMicros = isOwnQueue ? Math.min(delayMicros, usualMicros()) : delayMicros;
        if (nowMicros - periodStartMicros >= NodeDurations.USUAL_MICROS) {
            periodStartMicros = nowMicros;
            leastBeforeMicros = leastMicros;
            leastMicros = UNKNOWN;
        }
        leastMicros = Math.min(leastMicros, sampleMicros);
    }
}
