package org.tallystick.serving;

/** Work that may wait for the disk. */
@FunctionalInterface
public interface DiskTask {
    /** Returns the bytes to charge it with, for a host that paces subscribers. */
    int run();
}
