package org.tallystick.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How far one subscriber, or one member's read-back, has come in one partition. */
final class ReaderProgress {
    /** The offsets from {@code from} up to, but not including, {@code to} were said to be deleted. */
    record Gap(long from, long to, long atMs) {}

    final boolean isReadBack;
    final List<Gap> reportedGaps = new ArrayList<>();

    private final String name;
    private final VerdictBuilder verdictBuilder;
    private final NavigableMap<Long, Long> skipped = new TreeMap<>();
    private long next;

    ReaderProgress(boolean isReadBack, int number, int partition, VerdictBuilder verdictBuilder) {
        this.isReadBack = isReadBack;
        this.name = (isReadBack ? "the read-back of member " : "subscriber ") + number + " in partition " + partition;
        this.verdictBuilder = verdictBuilder;
    }

    void seek(long offset) {
        next = offset;
    }

    void read(long offset) {
        long expected = next;
        if (offset < expected) {
            verdictBuilder.report(
                    Violation.REDELIVERED, () -> "%s got offset %d when %d was next".formatted(name, offset, expected));
            return;
        }
        if (offset > expected) {
            skipped.put(expected, offset);
            verdictBuilder.report(
                    Violation.UNREPORTED_GAP,
                    () -> "%s got offset %d when %d was next".formatted(name, offset, expected));
        }
        next = offset + 1;
    }

    void gapReported(long resumeOffset, long atMs) {
        if (resumeOffset > next) {
            reportedGaps.add(new Gap(next, resumeOffset, atMs));
            next = resumeOffset;
        }
    }

    /** Whether the reader never reached the offset, or passed it without an explanation. */
    boolean lacks(long offset) {
        if (offset >= next) {
            return true;
        }
        var before = skipped.isEmpty() ? null : skipped.floorEntry(offset);
        return before != null && offset < before.getValue();
    }

    @Override
    public String toString() {
        return name;
    }
}
