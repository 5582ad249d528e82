package org.tallystick.storage.journal;

/** Where one record lies in the journal. */
public record Extent(long position, int length) {}
