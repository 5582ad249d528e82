package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.archive.Block;

/** Reads one segment after another, so that rot is found while the other members still have their copies. One thread at a time uses it. */
final class ColdScrub {
    /** Rot seldom comes alone. So after finding some, it reads so many more segments so much faster. */
    private static final int HURRIED_STEPS = 1024;

    private static final int HURRY = 16;

    private final ColdParts parts;
    private final ColdAudit audit;
    private final Queue<Integer> left = new ArrayDeque<>();
    private String after = "";
    private int hurriedStepsLeft;

    /** What came since it reached the partition waits for the next round, or a busy one would hold the scrub for ever. */
    private long endHeight;

    ColdScrub(ColdParts parts, ColdAudit audit) {
        this.parts = parts;
        this.audit = audit;
    }

    /**
     * Returns how many bytes to rest for, or empty at the end of a round.
     *
     * @param dateMillis orders the round. One can take longer than a node runs, so they must not all begin alike
     */
    OptionalLong step(long dateMillis) throws IOException {
        if (left.isEmpty()) {
            var all = new ArrayList<>(parts.partitions());
            Collections.shuffle(all, new Random(dateMillis));
            left.addAll(all);
        }
        long bytes = left.isEmpty() ? 0 : checkNextOf(left.element());
        if (left.isEmpty()) {
            parts.counters().scrubRounds.increment();
            return OptionalLong.empty();
        }
        hurriedStepsLeft = Math.max(0, hurriedStepsLeft - 1);
        // A request costs as much as a block does.
        return OptionalLong.of(Math.max(bytes, parts.settings().blockBytes()) / (hurriedStepsLeft > 0 ? HURRY : 1));
    }

    private long checkNextOf(int partition) throws IOException {
        endHeight = after.isEmpty() ? audit.owedHeight(partition) : endHeight;
        List<SegmentName> next = parts.bucket().namesAfter(partition, after, 1);
        if (next.isEmpty() || next.getFirst().afterHeight() >= endHeight) {
            left.remove();
            after = "";
            return 0;
        }
        SegmentName name = next.getFirst();
        after = name.text();
        try {
            return parts.log().verify(name);
        } catch (MalformedException damaged) {
            refillWhatHasNoOtherCopy(name);
            return parts.settings().segmentBytes();
        }
    }

    private void refillWhatHasNoOtherCopy(SegmentName name) throws IOException {
        int partition = name.partition();
        parts.log().forget(partition);
        long end = Math.min(name.lastHeight(), endHeight);
        for (long reached = Math.max(name.afterHeight(), parts.store().startHeight(partition)); reached < end; ) {
            Optional<Long> good = parts.log()
                    .use(
                            partition,
                            reached + 1,
                            block -> block.start().parent().height()
                                    + block.readAll().batches().size());
            long next = good.isPresent()
                    ? good.get()
                    : parts.log().use(partition, reached + 1, Block::lastHeight).orElse(end);
            if (good.isEmpty()) {
                parts.refill(partition, reached, next);
                hurriedStepsLeft = HURRIED_STEPS;
            }
            reached = next;
        }
    }
}
