package org.tallystick.node.logs;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.event.KeyValuePair;

/** Decides which events of one period are written. Each kind has its own ration, so a storm hides nothing else. */
final class LogLimiter {
    static final int LINES_PER_KIND = 10;

    /** Beyond these, all new kinds from one class share a ration. */
    static final int MAX_KINDS = 40;

    /** Messages from one class that begin alike are of one kind. */
    private static final int KIND_CHARS = 20;

    private record Seen(long count, ILoggingEvent last) {}

    private final Map<String, Seen> byKind = new HashMap<>();

    boolean allows(ILoggingEvent event) {
        String words = String.valueOf(event.getMessage()).replaceAll("[0-9]", "");
        String source = event.getLoggerName() + " " + event.getLevel();
        String kind = source + " " + words.substring(0, Math.min(words.length(), KIND_CHARS));
        Seen seen = byKind.merge(
                byKind.size() < MAX_KINDS || byKind.containsKey(kind) ? kind : source,
                new Seen(1, event),
                (before, _) -> new Seen(before.count + 1, event));
        return seen.count <= LINES_PER_KIND;
    }

    /** Starts a new period. Returns the last event held back of each kind, since it says how things ended, with their number. */
    List<ILoggingEvent> endPeriod() {
        List<ILoggingEvent> summaries = byKind.values().stream()
                .filter(seen -> seen.count > LINES_PER_KIND)
                .sorted(Comparator.comparing(seen -> seen.last.getInstant()))
                .map(seen -> summary(seen.last, seen.count - LINES_PER_KIND))
                .toList();
        byKind.clear();
        return summaries;
    }

    private static ILoggingEvent summary(ILoggingEvent last, long held) {
        var summary = new LoggingEvent();
        summary.setInstant(last.getInstant());
        summary.setLevel(last.getLevel());
        summary.setLoggerName(last.getLoggerName());
        summary.setThreadName(last.getThreadName());
        summary.setMessage(last.getFormattedMessage() + " (The last of " + held + " like it that were held back.)");
        summary.addKeyValuePair(new KeyValuePair("held", held));
        return summary;
    }
}
