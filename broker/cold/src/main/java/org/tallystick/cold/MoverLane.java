package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/** Goes round its share of the partitions, and uploads and releases what is due. One thread at a time uses it. */
final class MoverLane {
    /** So many partitions upload or read back at once. Each has up to two segments on the heap. */
    static final int LANES = 4;

    /** A partition that is far behind gives way after so many steps. */
    private static final int STEPS_IN_A_ROW = 64;

    /** Many partitions fall due together. While it keeps up, it rests so much longer than it works, and leaves the cores to live traffic. */
    private static final int REST_PER_WORK = 7;

    private static final long LONGEST_EASY_ROUND_MILLIS = 10_000;
    private static final long NOT_WORKING = -1;

    record Mover(SegmentUploader uploader, SegmentReleaser releaser) {
        /** Returns false if there was nothing to do. A store that is full takes nothing more, and yet what it has may leave the disk. */
        boolean step(ColdMoment now) throws IOException {
            boolean hasWorked = false;
            try {
                hasWorked = uploader.step(now);
            } finally {
                hasWorked |= releaser.step(now, uploader.uploadedHeight());
            }
            return hasWorked;
        }
    }

    private final int number;
    private final ColdParts parts;
    private final Function<Integer, Mover> movers;
    private final Queue<Mover> left = new ArrayDeque<>();
    private List<Mover> own = List.of();
    private int partitionsSeen;
    private int stepsInARow;
    private boolean isBehind;
    private boolean isShortOfSpace;
    private long easyUntilMillis;
    private long workBeganMillis = NOT_WORKING;

    MoverLane(int number, ColdParts parts, Function<Integer, Mover> movers) {
        this.number = number;
        this.parts = parts;
        this.movers = movers;
    }

    /** Returns how long to rest. */
    long step(long nowMillis, long dateMillis) throws IOException {
        long workedMillis = workBeganMillis == NOT_WORKING ? 0 : nowMillis - workBeganMillis;
        workBeganMillis = NOT_WORKING;
        if (workedMillis > 0 && nowMillis < easyUntilMillis) {
            return Math.min(REST_PER_WORK * workedMillis, easyUntilMillis - nowMillis);
        }
        if (left.isEmpty()) {
            beginRound(nowMillis);
        }
        var now = new ColdMoment(nowMillis, dateMillis, isShortOfSpace);
        while (!left.isEmpty()) {
            boolean goesOn = false;
            try {
                if (left.element().step(now)) {
                    goesOn = ++stepsInARow < STEPS_IN_A_ROW;
                    isBehind |= !goesOn;
                    workBeganMillis = nowMillis;
                    return 0;
                }
            } finally {
                if (!goesOn) {
                    left.remove();
                    stepsInARow = 0;
                }
            }
        }
        return isBehind
                ? 0
                : Math.min(ColdHistory.LONGEST_REST_MILLIS, parts.settings().uploadMillis() / 2);
    }

    private void beginRound(long nowMillis) {
        int partitions = parts.store().localLog().partitionCount();
        if (partitions != partitionsSeen) {
            partitionsSeen = partitions;
            // A group's partition IDs may all be alike in their low bits.
            own = parts.partitions().stream()
                    .filter(id -> ((id * 0x9e3779b9) >>> 16) % LANES == number)
                    .map(movers)
                    .toList();
        }
        left.addAll(own);
        isShortOfSpace = parts.store().isShortOfSpace();
        easyUntilMillis = isShortOfSpace || isBehind
                ? 0
                : nowMillis
                        + Math.min(LONGEST_EASY_ROUND_MILLIS, parts.settings().uploadMillis() / 2);
        isBehind = false;
    }
}
