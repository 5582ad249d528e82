package org.tallystick.node.logs;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;
import org.slf4j.event.KeyValuePair;

/**
 * Writes only so many lines of each kind in a period, whichever code or library logs them. Each kind has its own ration, so a
 * storm hides nothing else. The last line that was held back follows when the period ends, since it says how things ended.
 */
public final class LogLimiter extends ConsoleAppender<ILoggingEvent> {
    static final int LINES_PER_KIND = 10;

    /** Beyond these, all new kinds from one class share a ration. */
    static final int MAX_KINDS = 40;

    /** Messages from one class that begin alike are of one kind. */
    private static final int KIND_CHARS = 20;

    private static final class Ration {
        int linesLeft;
        long held;

        @Nullable
        ILoggingEvent lastHeld;
    }

    private final Map<String, Ration> byKind = new HashMap<>();
    private final Executor afterPeriod;

    public LogLimiter() {
        this(Duration.ofSeconds(10));
    }

    LogLimiter(Duration period) {
        afterPeriod =
                CompletableFuture.delayedExecutor(period.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
    }

    /**
     * Marks a line that others can provoke at will. One class's lines about one subject get out once in a period, so one peer
     * cannot drown out another. Subjects are kept for ever, so none may hold anything that a client chooses.
     */
    public static Marker onceAPeriod(String subject) {
        return MarkerFactory.getMarker(subject);
    }

    @Override
    protected synchronized void append(ILoggingEvent event) {
        List<Marker> markers = event.getMarkerList();
        boolean isMarked = markers != null && !markers.isEmpty();
        String source = event.getLoggerName() + " " + event.getLevel();
        String kind = isMarked ? source + markers : kindByWords(source, event);
        int lines = isMarked ? 1 : LINES_PER_KIND;
        Ration ration = byKind.computeIfAbsent(kind, _ -> beginPeriod(kind, lines));
        if (ration.linesLeft > 0) {
            ration.linesLeft--;
            super.append(event);
        } else {
            // It may be written later, from another thread.
            event.prepareForDeferredProcessing();
            ration.held++;
            ration.lastHeld = event;
        }
    }

    private String kindByWords(String source, ILoggingEvent event) {
        String words = String.valueOf(event.getMessage()).replaceAll("[0-9]", "");
        String kind = source + " " + words.substring(0, Math.min(words.length(), KIND_CHARS));
        return byKind.size() < MAX_KINDS || byKind.containsKey(kind) ? kind : source;
    }

    private Ration beginPeriod(String kind, int lines) {
        var ration = new Ration();
        ration.linesLeft = lines;
        afterPeriod.execute(() -> endPeriod(kind, lines, ration));
        return ration;
    }

    private synchronized void endPeriod(String kind, int lines, Ration ended) {
        byKind.remove(kind);
        if (ended.lastHeld != null) {
            // The summary is the first line of the next period, so a storm that goes on never gets more than its
            // ration.
            byKind.computeIfAbsent(kind, _ -> beginPeriod(kind, lines)).linesLeft--;
            try {
                writeOut(summary(ended.lastHeld, ended.held));
            } catch (IOException e) {
                addError("Cannot write the log", e);
            }
        }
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
