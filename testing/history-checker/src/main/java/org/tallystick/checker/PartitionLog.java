package org.tallystick.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.ObservedMessage;

/**
 * Pieces one partition's log together from what its clients saw. The first witness of an offset sets what is there,
 * and every later one must agree. Who is right does not matter: any disagreement breaks a promise.
 */
final class PartitionLog {
    private static final class Entry {
        final ObservedMessage message;
        final long offset;
        final long chainHash;
        /** Null if the only witness is an acknowledgement. */
        final @Nullable ReaderProgress witness;

        boolean reachedSubscriber;
        boolean acknowledged;

        Entry(ObservedMessage message, long offset, long chainHash, @Nullable ReaderProgress witness) {
            this.message = message;
            this.offset = offset;
            this.chainHash = chainHash;
            this.witness = witness;
        }

        @Override
        public String toString() {
            return "%s has %s at offset %d under chain hash %x"
                    .formatted(witness == null ? "an acknowledgement" : witness, message, offset, chainHash);
        }
    }

    final Publications publications;

    private final int partition;
    final VerdictBuilder verdictBuilder;
    private final Map<Long, Entry> entries = new HashMap<>();
    private final Map<Integer, ReaderProgress> subscribers = new HashMap<>();
    private final Map<Integer, ReaderProgress> readBacks = new HashMap<>();

    PartitionLog(int partition, VerdictBuilder verdictBuilder) {
        this.partition = partition;
        this.verdictBuilder = verdictBuilder;
        this.publications = new Publications(verdictBuilder);
    }

    ReaderProgress subscriber(int number) {
        return subscribers.computeIfAbsent(number, key -> new ReaderProgress(false, key, partition, verdictBuilder));
    }

    ReaderProgress readBack(int member) {
        return readBacks.computeIfAbsent(member, key -> new ReaderProgress(true, key, partition, verdictBuilder));
    }

    /** All of the partition's publications must be known by now. */
    void read(ReaderProgress readerProgress, ObservedMessage message, long offset, long chainHash) {
        readerProgress.read(offset);
        Entry known = entries.get(offset);
        if (known == null) {
            known = new Entry(message, offset, chainHash, readerProgress);
            entries.put(offset, known);
            checkWasPublished(known);
        } else if (!known.message.equals(message) || known.chainHash != chainHash) {
            disagree(known, new Entry(message, offset, chainHash, readerProgress), readerProgress);
        }
        known.reachedSubscriber |= !readerProgress.isReadBack;
    }

    void judge(CheckRules rules, Timeline timeline) {
        publications.judge(timeline);
        publications.acknowledged().forEach(this::placeAcknowledged);
        var inOrder = new ArrayList<>(entries.values());
        inOrder.sort(Comparator.comparingLong(entry -> entry.offset));
        var order = new PublisherOrder(verdictBuilder, publications);
        for (Entry entry : inOrder) {
            order.next(entry.message, entry.offset);
            publications.checkMayBeLogged(entry.message, entry.offset);
        }

        rules.readBackMembers().forEach(member -> checkComplete(readBack(member), inOrder));
        for (ReaderProgress subscriber : subscribers.values()) {
            verdictBuilder.undelivered += inOrder.stream()
                    .filter(entry -> entry.acknowledged && subscriber.lacks(entry.offset))
                    .count();
            checkGaps(subscriber, inOrder, rules.retention());
        }
        readBacks.values().forEach(readerProgress -> checkGaps(readerProgress, inOrder, rules.retention()));
    }

    private void disagree(Entry known, Entry seen, ReaderProgress readerProgress) {
        boolean sameMessage = known.message.equals(seen.message);
        Violation kind = sameMessage ? Violation.DIFFERENT_CHAIN_HASH : Violation.DIFFERENT_BYTES;
        boolean involvesReadBack = readerProgress.isReadBack || (known.witness != null && known.witness.isReadBack);
        verdictBuilder.report(involvesReadBack ? Violation.READ_BACK_DIFFERS : kind, () -> known + ", but " + seen);
        if (!sameMessage) {
            checkWasPublished(seen);
        }
    }

    private void checkWasPublished(Entry entry) {
        if (publications.find(entry.message) != null) {
            return;
        }
        ObservedMessage original = publications.withContent(entry.message.content());
        if (original == null) {
            verdictBuilder.report(Violation.NEVER_PUBLISHED, entry::toString);
            return;
        }
        Violation kind = Violation.WRONG_PUBLISHER;
        if (original.publisher() == entry.message.publisher()) {
            // The right bytes under another sequence number: either a second copy, or the only one out of its place.
            var sends = publications.of(original);
            kind = sends.acknowledgements > 0 && sends.offset != entry.offset
                    ? Violation.DUPLICATE
                    : Violation.ORDER_BROKEN;
        }
        verdictBuilder.report(kind, () -> entry + ", but those bytes were sent as " + original);
    }

    private void placeAcknowledged(Publications.Sends sends) {
        var promised = new Entry(sends.message, sends.offset, sends.chainHash, null);
        Entry known = entries.computeIfAbsent(sends.offset, offset -> promised);
        if (!known.message.equals(sends.message)) {
            verdictBuilder.report(Violation.ACKNOWLEDGED_LOST, () -> promised + ", but " + known);
            return;
        }
        known.acknowledged = true;
        if (known.chainHash != sends.chainHash) {
            verdictBuilder.report(Violation.DIFFERENT_CHAIN_HASH, () -> promised + ", but " + known);
        }
    }

    /** What only other read-backs hold is not owed: it may have been committed between two of them. */
    private void checkComplete(ReaderProgress readBack, List<Entry> inOrder) {
        for (Entry entry : inOrder) {
            if ((entry.acknowledged || entry.reachedSubscriber) && readBack.lacks(entry.offset)) {
                verdictBuilder.report(
                        entry.acknowledged ? Violation.ACKNOWLEDGED_LOST : Violation.READ_BACK_DIFFERS,
                        () -> entry + ", but " + readBack + " lacks it");
            }
        }
    }

    private void checkGaps(ReaderProgress readerProgress, List<Entry> inOrder, @Nullable Duration retention) {
        for (ReaderProgress.Gap gap : readerProgress.reportedGaps) {
            boolean tooEarly = retention == null
                    || inOrder.stream()
                            .filter(entry -> gap.from() <= entry.offset && entry.offset < gap.to())
                            .anyMatch(entry -> wasSentAfter(entry.message, gap.atMs() - retention.toMillis()));
            if (tooEarly) {
                verdictBuilder.report(Violation.FALSE_GAP, () -> readerProgress + " was told of " + gap);
            }
        }
    }

    private boolean wasSentAfter(ObservedMessage message, long timeMs) {
        var sends = publications.find(message);
        return sends != null && sends.firstSentMs > timeMs;
    }
}
