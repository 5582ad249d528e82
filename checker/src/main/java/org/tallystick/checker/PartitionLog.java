package org.tallystick.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.checker.history.Message;

/**
 * Pieces one partition's log together from what its clients saw. The first witness of an offset sets what is there,
 * and every later one must agree. Who is right does not matter: any disagreement breaks a promise.
 */
final class PartitionLog {
    private static final class Entry {
        final Message message;
        final long offset;
        final long chainHash;
        /** Null if the only witness is an acknowledgement. */
        final @Nullable Reader witness;

        boolean reachedSubscriber;
        boolean acknowledged;

        Entry(Message message, long offset, long chainHash, @Nullable Reader witness) {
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
    final Findings findings;
    private final Map<Long, Entry> entries = new HashMap<>();
    private final Map<Integer, Reader> subscribers = new HashMap<>();
    private final Map<Integer, Reader> readBacks = new HashMap<>();

    PartitionLog(int partition, Findings findings) {
        this.partition = partition;
        this.findings = findings;
        this.publications = new Publications(findings);
    }

    Reader subscriber(int number) {
        return subscribers.computeIfAbsent(number, key -> new Reader(false, key, partition, findings));
    }

    Reader readBack(int member) {
        return readBacks.computeIfAbsent(member, key -> new Reader(true, key, partition, findings));
    }

    /** All of the partition's publications must be known by now. */
    void read(Reader reader, Message message, long offset, long chainHash) {
        reader.read(offset);
        Entry known = entries.get(offset);
        if (known == null) {
            known = new Entry(message, offset, chainHash, reader);
            entries.put(offset, known);
            checkWasPublished(known);
        } else if (!known.message.equals(message) || known.chainHash != chainHash) {
            disagree(known, new Entry(message, offset, chainHash, reader), reader);
        }
        known.reachedSubscriber |= !reader.isReadBack;
    }

    void judge(Rules rules, Timeline timeline) {
        publications.judge(timeline);
        publications.acknowledged().forEach(this::placeAcknowledged);
        var inOrder = new ArrayList<>(entries.values());
        inOrder.sort(Comparator.comparingLong(entry -> entry.offset));
        var order = new PublisherOrder(findings, publications);
        for (Entry entry : inOrder) {
            order.next(entry.message, entry.offset);
            publications.checkMayBeLogged(entry.message, entry.offset);
        }

        rules.readBackMembers().forEach(member -> checkComplete(readBack(member), inOrder));
        for (Reader subscriber : subscribers.values()) {
            findings.undelivered += inOrder.stream()
                    .filter(entry -> entry.acknowledged && subscriber.lacks(entry.offset))
                    .count();
            checkGaps(subscriber, inOrder, rules.retention());
        }
        readBacks.values().forEach(reader -> checkGaps(reader, inOrder, rules.retention()));
    }

    private void disagree(Entry known, Entry seen, Reader reader) {
        boolean sameMessage = known.message.equals(seen.message);
        Violation kind = sameMessage ? Violation.DIFFERENT_CHAIN_HASH : Violation.DIFFERENT_BYTES;
        boolean involvesReadBack = reader.isReadBack || (known.witness != null && known.witness.isReadBack);
        findings.report(involvesReadBack ? Violation.READ_BACK_DIFFERS : kind, () -> known + ", but " + seen);
        if (!sameMessage) {
            checkWasPublished(seen);
        }
    }

    private void checkWasPublished(Entry entry) {
        if (publications.find(entry.message) != null) {
            return;
        }
        Message original = publications.withContent(entry.message.content());
        if (original == null) {
            findings.report(Violation.NEVER_PUBLISHED, entry::toString);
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
        findings.report(kind, () -> entry + ", but those bytes were sent as " + original);
    }

    private void placeAcknowledged(Publications.Sends sends) {
        var promised = new Entry(sends.message, sends.offset, sends.chainHash, null);
        Entry known = entries.computeIfAbsent(sends.offset, offset -> promised);
        if (!known.message.equals(sends.message)) {
            findings.report(Violation.ACKNOWLEDGED_LOST, () -> promised + ", but " + known);
            return;
        }
        known.acknowledged = true;
        if (known.chainHash != sends.chainHash) {
            findings.report(Violation.DIFFERENT_CHAIN_HASH, () -> promised + ", but " + known);
        }
    }

    /** What only other read-backs hold is not owed: it may have been committed between two of them. */
    private void checkComplete(Reader readBack, List<Entry> inOrder) {
        for (Entry entry : inOrder) {
            if ((entry.acknowledged || entry.reachedSubscriber) && readBack.lacks(entry.offset)) {
                findings.report(
                        entry.acknowledged ? Violation.ACKNOWLEDGED_LOST : Violation.READ_BACK_DIFFERS,
                        () -> entry + ", but " + readBack + " lacks it");
            }
        }
    }

    private void checkGaps(Reader reader, List<Entry> inOrder, @Nullable Duration retention) {
        for (Reader.Gap gap : reader.reportedGaps) {
            boolean tooEarly = retention == null
                    || inOrder.stream()
                            .filter(entry -> gap.from() <= entry.offset && entry.offset < gap.to())
                            .anyMatch(entry -> wasSentAfter(entry.message, gap.atMs() - retention.toMillis()));
            if (tooEarly) {
                findings.report(Violation.FALSE_GAP, () -> reader + " was told of " + gap);
            }
        }
    }

    private boolean wasSentAfter(Message message, long timeMs) {
        var sends = publications.find(message);
        return sends != null && sends.firstSentMs > timeMs;
    }
}
