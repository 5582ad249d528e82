package org.tallystick.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Collects violations and counts on the way to a {@link HistoryVerdict}. */
final class VerdictBuilder {
    private static final int EXAMPLES_PER_KIND = 5;

    private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
    private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);

    private final Map<Integer, Long> countsByPartition = new TreeMap<>();

    long sent;
    long acknowledged;
    long resendsAcknowledged;
    long unanswered;
    long delivered;
    long undelivered;
    long readBack;
    long receiptsVerified;

    void report(Violation kind, Supplier<String> description) {
        counts.merge(kind, 1L, Long::sum);
        keep(kind, () -> kind + " (" + kind.promise() + "): " + description.get());
    }

    /** Takes in what was found in one partition. */
    void add(int partition, VerdictBuilder other) {
        other.counts.values().forEach(count -> countsByPartition.merge(partition, count, Long::sum));
        add(other);
    }

    void add(VerdictBuilder other) {
        countsByPartition.putAll(other.countsByPartition);
        other.counts.forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        other.examples.forEach((kind, texts) -> texts.forEach(text -> keep(kind, () -> text)));
        sent += other.sent;
        acknowledged += other.acknowledged;
        resendsAcknowledged += other.resendsAcknowledged;
        unanswered += other.unanswered;
        delivered += other.delivered;
        undelivered += other.undelivered;
        readBack += other.readBack;
        receiptsVerified += other.receiptsVerified;
    }

    HistoryVerdict verdict() {
        var texts = examples.values().stream().flatMap(List::stream).toList();
        return new HistoryVerdict(
                Collections.unmodifiableMap(counts),
                Collections.unmodifiableMap(countsByPartition),
                texts,
                sent,
                acknowledged,
                resendsAcknowledged,
                unanswered,
                delivered,
                undelivered,
                readBack,
                receiptsVerified);
    }

    private void keep(Violation kind, Supplier<String> text) {
        List<String> kept = examples.computeIfAbsent(kind, _ -> new ArrayList<>());
        if (kept.size() < EXAMPLES_PER_KIND) {
            kept.add(text.get());
        }
    }
}
