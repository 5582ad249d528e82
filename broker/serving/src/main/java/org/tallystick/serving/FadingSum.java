package org.tallystick.serving;

/** A sum whose terms fade with their age. */
final class FadingSum {
    private double sum;
    private long atMicros;

    void add(double term, long nowMicros, long memoryMicros) {
        sum = get(nowMicros, memoryMicros) + term;
    }

    double get(long nowMicros, long memoryMicros) {
        sum *= remainderAfter(nowMicros - atMicros, memoryMicros);
        atMicros = nowMicros;
        return sum;
    }

    double perMicro(long nowMicros, long memoryMicros) {
        return get(nowMicros, memoryMicros) / memoryMicros;
    }

    /** The share of a term that is left at this age. Strict arithmetic lets a simulation repeat on any machine. */
    static double remainderAfter(long ageMicros, long memoryMicros) {
        return ageMicros == 0 ? 1 : StrictMath.exp((double) -ageMicros / memoryMicros);
    }
}
