package org.tallystick.serving;

import org.tallystick.ledger.rate.TokenBucket;

/**
 * The rate at which a sender sends while nothing holds it back. When the exchange slows down, that rate is what tells a busy
 * publisher from a flood: the one sends what it always did, and the other is held from the moment that it sends more.
 */
final class BaselineRate {
    private static final long PERIOD_MICROS = 250_000;
    private static final double LEARNING_MICROS = 2_000_000;
    /**
     * While a sender is held back its rate decays over about this time, so that in a lasting overload all senders
     * become equal.
     */
    private static final double FADING_MICROS = 120_000_000;
    /** A sender may exceed its rate by this factor, so that chance does not make a steady sender count as a flood. */
    private static final double LEEWAY = 1.25;

    private static final long SAVED_UP_MICROS = 2_000_000;

    private final TokenBucket unusedMicros = TokenBucket.ofTime(SAVED_UP_MICROS);
    private double bytesPerMicro;
    private long periodStartMicros;
    private long periodBytes;
    private boolean wasHeld;

    BaselineRate(long nowMicros) {
        periodStartMicros = nowMicros;
    }

    double bytesPerMicro() {
        return bytesPerMicro;
    }

    /** @param isHeld whether these bytes have to wait, in which case the period says nothing of what would pass freely */
    void add(int bytes, boolean isHeld, long nowMicros) {
        periodBytes += bytes;
        wasHeld |= isHeld;
        long lengthMicros = nowMicros - periodStartMicros;
        if (lengthMicros >= PERIOD_MICROS) {
            bytesPerMicro = wasHeld
                    ? bytesPerMicro / (1 + lengthMicros / FADING_MICROS)
                    : (bytesPerMicro * LEARNING_MICROS + periodBytes) / (LEARNING_MICROS + lengthMicros);
            periodStartMicros = nowMicros;
            periodBytes = 0;
            wasHeld = isHeld;
        }
    }

    /** Whether the sender would, at its usual rate, have sent so much more by now. */
    boolean covers(int bytes, long nowMicros) {
        return bytes <= LEEWAY * bytesPerMicro * unusedMicros.tokens(nowMicros);
    }

    /** Only for what it {@link #covers}. */
    void spend(int bytes, long nowMicros) {
        unusedMicros.spendExactly(nowMicros, bytes / (LEEWAY * bytesPerMicro));
    }
}
