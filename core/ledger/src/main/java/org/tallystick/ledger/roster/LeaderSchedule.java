package org.tallystick.ledger.roster;

/** Who leads a partition in a view. Each partition has its own order, so a failed member's load spreads over all. */
public final class LeaderSchedule {
    /** The highest number that a recovery can have. Each number owns a range of views, and one of partition IDs. */
    public static final int MAX_RECOVERY = 1_000;

    /** Each recovery has its own 2^40 views. */
    private static final int VIEW_BITS_PER_RECOVERY = 40;

    /** Of those, each {@link Generation} has 2^32. Honest members ask for a few views at a time, so they never use them up. */
    private static final int VIEW_BITS_PER_GENERATION = 32;

    private static final int GENERATION_MASK = (1 << (VIEW_BITS_PER_RECOVERY - VIEW_BITS_PER_GENERATION)) - 1;

    private LeaderSchedule() {}

    /** The number of the last recovery before this view, or 0 if there was none. */
    public static long recoveryOf(long view) {
        return view >> VIEW_BITS_PER_RECOVERY;
    }

    /** The number of the {@link Generation} whose members vote in this view. */
    public static int generationOf(long view) {
        return (int) (view >> VIEW_BITS_PER_GENERATION) & GENERATION_MASK;
    }

    /** The view in which a recovery puts every partition: the lowest of its own that the first choice leads. */
    public static long firstViewOf(int recovery, int size) {
        return firstViewOf(recovery, 0, size);
    }

    static long firstViewOf(int recovery, int generation, int size) {
        long lowest = ((long) recovery << VIEW_BITS_PER_RECOVERY) + ((long) generation << VIEW_BITS_PER_GENERATION);
        return (lowest + size - 1) / size * size;
    }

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
