package org.tallystick.storage.archive;

/** Where a batch lies: as it travels if it has been sorted, and else packed. {@code file} is a name in the data folder. */
public record BatchLocation(String file, long position, int length) {}
