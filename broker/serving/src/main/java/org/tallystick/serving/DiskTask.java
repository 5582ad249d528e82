package org.tallystick.serving;

/** Work that may wait for the disk. */
@FunctionalInterface
public interface DiskTask {
    /** Returns how many bytes it read for subscribers, for a host that paces them. */
    int run();
}
