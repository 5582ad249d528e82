package org.tallystick.ledger.roster;

/** Who leads a partition in a view. Each partition has its own order, so a failed member's load spreads over all. */
public final class Succession {
    private Succession() {}

    /** Every {@code size} consecutive views visit each member once, and the first choice leads at multiples of it. */
    public static int leader(int partition, long view, int size) {
        int first = partition % size;
        int turn = (int) (view % size);
        if (turn == 0) {
            return first;
        }
        int others = size - 1;
        int start = partition / size % others;
        int stride = partition / size / others % others + 1;
        while (gcd(stride, others) != 1) {
            stride++;
        }
        return (first + 1 + (start + (turn - 1) * stride) % others) % size;
    }

    private static int gcd(int a, int b) {
        return b == 0 ? a : gcd(b, a % b);
    }
}
