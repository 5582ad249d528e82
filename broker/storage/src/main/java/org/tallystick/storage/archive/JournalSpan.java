package org.tallystick.storage.archive;

/** The part of the journal that one archive pass covers. */
public record JournalSpan(int firstSegment, int lastSegment, long bytes) {
    public static final JournalSpan NONE = new JournalSpan(0, 0, 0);
}
