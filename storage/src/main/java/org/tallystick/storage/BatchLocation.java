package org.tallystick.storage;

/** Where a batch's byte form lies, unchanged and in one piece. {@code file} is a name in the data folder. */
public record BatchLocation(String file, long position, int length) {}
