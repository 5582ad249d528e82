package org.tallystick.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects violations and counts on the way to a {@link Verdict}. */
final class Findings {
    private static final int EXAMPLES_PER_KIND = 5;

    private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
    private final Map<Violation, List<String>> examples = new EnumMap<>(Violation.class);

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

    void add(Findings other) {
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

    Verdict verdict() {
        var texts = examples.values().stream().flatMap(List::stream).toList();
        return new Verdict(
                Collections.unmodifiableMap(counts),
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
