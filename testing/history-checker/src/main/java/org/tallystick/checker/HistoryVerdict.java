package org.tallystick.checker;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The checker's result. The counts show how much evidence it rests on.
 *
 * @param violations how often each kind occurred; empty if the promises held
 * @param examples the first few of each kind, in words
 * @param sent distinct messages; resends are not counted
 * @param unanswered sends with no acknowledgement, whether or not one was owed yet
 * @param undelivered pairs of an acknowledged message and a subscriber of its partition that had not reached it
 */
public record HistoryVerdict(
        Map<Violation, Long> violations,
        Map<Integer, Long> violationsByPartition,
        List<String> examples,
        long sent,
        long acknowledged,
        long resendsAcknowledged,
        long unanswered,
        long delivered,
        long undelivered,
        long readBack,
        long receiptsVerified) {

    public long violationCount() {
        return violations.values().stream().mapToLong(Long::longValue).sum();
    }

    public boolean isClean() {
        return violations.isEmpty();
    }

    /** A few lines for a terminal or a failed test. */
    public String summary() {
        var text = new StringBuilder(String.format(
                Locale.ROOT,
                "%,d sent, %,d acknowledged (and %,d resends), %,d unanswered, %,d delivered, %,d undelivered, %,d read back, %,d receipts verified: %s",
                sent,
                acknowledged,
                resendsAcknowledged,
                unanswered,
                delivered,
                undelivered,
                readBack,
                receiptsVerified,
                isClean() ? "no violation" : violations));
        examples.forEach(example -> text.append("\n  ").append(example));
        return text.toString();
    }
}
