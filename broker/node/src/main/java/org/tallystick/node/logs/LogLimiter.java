package org.tallystick.node.logs;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;
import org.slf4j.event.KeyValuePair;

/**
 * Writes only so many lines of each kind in a period, whichever code or library logs them. Each kind has its own ration, so a
 * storm hides nothing else. The last line that was held back follows when the period ends, since it says how things ended.
 *
 * <p>A thread of its own does the writing, because whatever reads the log may stall. Lines are then dropped, and no caller waits.
 */
public final class LogLimiter extends ConsoleAppender<ILoggingEvent> {
    static final int LINES_PER_KIND = 10;

    /** Beyond these, all new kinds from one class share a ration. */
    static final int MAX_KINDS = 40;

    /** Messages from one class that begin alike are of one kind. */
    private static final int KIND_CHARS = 20;

    static final int MAX_WAITING_LINES = 1024;
    private static final Duration LAST_WORDS = Duration.ofSeconds(2);
    private static final Executor WRITER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log").daemon().factory());

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(LogLimiter::awaitWritten, "last-words"));
    }

    private static final class Ration {
        int linesLeft;
        long held;

        @Nullable
        ILoggingEvent lastHeld;
    }

    private final Map<String, Ration> byKind = new HashMap<>();
    private final Executor afterPeriod;
    private int waitingLines;
    private long droppedLines;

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

    /** Waits a moment for all that has been logged to be written. Call it before a halt, and after logging in a shutdown hook. */
    public static void awaitWritten() {
        CompletableFuture.runAsync(() -> {}, WRITER)
                .completeOnTimeout(null, LAST_WORDS.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    @Override
    protected synchronized void append(ILoggingEvent event) {
        // It is written later, from another thread.
        event.prepareForDeferredProcessing();
        List<Marker> markers = event.getMarkerList();
        boolean isMarked = markers != null && !markers.isEmpty();
        String source = event.getLoggerName() + " " + event.getLevel() + " " + LogLines.groupOf(event);
        String kind = isMarked ? source + markers : kindByWords(source, event);
        int lines = isMarked ? 1 : LINES_PER_KIND;
        Ration ration = byKind.computeIfAbsent(kind, _ -> beginPeriod(kind, lines));
        if (ration.linesLeft > 0) {
            ration.linesLeft--;
            writeSoon(event);
        } else {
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
            writeSoon(summary(ended.lastHeld, ended.held));
        }
    }

    private synchronized void writeSoon(ILoggingEvent event) {
        if (waitingLines == MAX_WAITING_LINES) {
            droppedLines++;
            return;
        }
        waitingLines++;
        WRITER.execute(() -> {
            try {
                writeOut(event);
            } catch (IOException e) {
                addError("Cannot write the log", e);
            } finally {
                onWritten();
            }
        });
    }

    private synchronized void onWritten() {
        if (--waitingLines == 0 && droppedLines > 0) {
            var notice = new LoggingEvent();
            notice.setInstant(Instant.now());
            notice.setMDCPropertyMap(Map.of());
            notice.setLevel(Level.WARN);
            notice.setLoggerName(LogLimiter.class.getName());
            notice.setMessage("This log was not being read. Lines dropped: " + droppedLines + ".");
            droppedLines = 0;
            writeSoon(notice);
        }
    }

    private static ILoggingEvent summary(ILoggingEvent last, long held) {
        var summary = new LoggingEvent();
        summary.setInstant(last.getInstant());
        summary.setMDCPropertyMap(last.getMDCPropertyMap());
        summary.setLevel(last.getLevel());
        summary.setLoggerName(last.getLoggerName());
        summary.setThreadName(last.getThreadName());
        summary.setMessage(last.getFormattedMessage() + " (The last of " + held + " like it that were held back.)");
        summary.addKeyValuePair(new KeyValuePair("held", held));
        return summary;
    }
}
