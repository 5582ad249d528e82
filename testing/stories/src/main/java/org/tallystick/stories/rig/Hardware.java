package org.tallystick.stories.rig;

/**
 * The machines of a story.
 *
 * @param thinning how many messages each simulated one stands for. The workload's rates are divided by it.
 * @param narrowMegabytes what a member can send in a second, to all its peers and clients together, or 0 for a line with room to spare
 */
public record Hardware(double cores, int thinning, double narrowMegabytes) {
    static final long ONE_WAY_MICROS = 500;
    static final long SYNC_MICROS = 1_800;
    private static final double LINK_BYTES_PER_MICRO = 600;
    static final double DISK_BYTES_PER_MICRO = 400;

    /** From a process's start until its first line of our code. */
    static final long BOOT_MICROS = 1_000_000;

    public Hardware {
        if (!(cores > 0) || thinning < 1) {
            throw new IllegalArgumentException("A node needs some of a core, and the thinning is at least 1.");
        }
    }

    public Hardware(double cores, int thinning) {
        this(cores, thinning, 0);
    }

    boolean isNarrow() {
        return narrowMegabytes > 0;
    }

    double linkBytesPerMicro() {
        return isNarrow() ? narrowMegabytes : LINK_BYTES_PER_MICRO;
    }
}
