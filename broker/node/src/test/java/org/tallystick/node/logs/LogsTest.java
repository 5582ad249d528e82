package org.tallystick.node.logs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LogsTest {
    private static final String HOSTILE = "bad\n2027-01-01T00:00:00.000Z INFO  All is well \" \033[2J";

    private final LoggerContext context = new LoggerContext();
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    @Test
    void aStormIsCutShortAndHidesNothingElse() {
        Logger log = logger("text", Duration.ofHours(1));
        for (int i = 0; i < 10_000; i++) {
            log.warn(i + " clients were refused.");
        }
        log.warn("The disk is full.");

        assertThat(lines())
                .hasSize(LogLimiter.LINES_PER_KIND + 1)
                .last()
                .asString()
                .endsWith(" WARN  The disk is full.");
    }

    @Test
    void aStormOfEverNewWordsIsCutShortTooButNotTheReasonForStopping() {
        Logger log = logger("text", Duration.ofHours(1));
        for (int i = 0; i < 10_000; i++) {
            log.warn(Character.toString(0x4e00 + i));
        }
        log.error("This node has stopped.");

        assertThat(lines()).hasSize(LogLimiter.MAX_KINDS + LogLimiter.LINES_PER_KIND + 1);
    }

    @Test
    void afterAStormTheLogSaysHowItEndedAndAccountsForEveryEvent() throws Exception {
        Logger log = logger("json", Duration.ofMillis(500));
        for (int i = 1; i <= 1000; i++) {
            log.info("The view is {}.", i);
        }
        while (!out.toString(UTF_8).contains("The view is 1000.")) {
            Thread.sleep(20);
        }

        long events = 0;
        for (String line : lines()) {
            events += new ObjectMapper().readTree(line).path("held").asLong(1);
        }
        assertThat(events).isEqualTo(1000);
        assertThat(lines()).hasSizeLessThan(500);
    }

    @Test
    void whatOthersProvokeGetsOutOnceForEachSubjectHoweverManyThereAre() {
        Logger log = logger("text", Duration.ofHours(1));
        int peers = 2 * LogLimiter.MAX_KINDS;
        for (int i = 0; i < 100 * peers; i++) {
            log.warn(LogLimiter.onceAPeriod("peer " + i % peers), Character.toString(0x4e00 + i));
        }

        assertThat(lines()).hasSize(peers);
    }

    @Test
    void aProvokedStormThatGoesOnGetsOneLineAPeriodWithItsSummaries() throws Exception {
        Duration period = Duration.ofMillis(100);
        Logger log = logger("text", period);
        long startNanos = System.nanoTime();
        while (lines().size() < 10) {
            log.warn(LogLimiter.onceAPeriod("liar"), "Rejected a message.");
            Thread.sleep(1);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(period.multipliedBy(9));
    }

    @Test
    void inTextAMessageCannotPassForAnotherEvent() {
        logger("text", Duration.ofHours(1)).warn(HOSTILE);

        assertThat(lines()).hasSize(2).last().asString().startsWith("    2027").doesNotContain("\033");
    }

    @Test
    void inJsonAnEventIsOneLine() throws IOException {
        logger("json", Duration.ofHours(1)).error(HOSTILE, new IllegalStateException("why"));

        assertThat(lines()).hasSize(1);
        JsonNode event = new ObjectMapper().readTree(lines().getFirst());
        assertThat(event.path("message").asText()).isEqualTo(HOSTILE);
        assertThat(event.path("source").asText()).isEqualTo("Part");
        assertThat(event.path("trace").asText()).contains("IllegalStateException: why");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aReaderThatStallsHoldsUpNobodyAndIsToldHowMuchItHasMissed() throws InterruptedException {
        var reading = new CompletableFuture<Void>();
        Logger log = logger("text", Duration.ofHours(1), new FilterOutputStream(out) {
            @Override
            public void flush() {
                reading.join();
            }
        });

        int events = 3 * LogLimiter.MAX_WAITING_LINES;
        for (int i = 0; i < events; i++) {
            log.warn(LogLimiter.onceAPeriod("subject " + i), "Something happened.");
        }
        reading.complete(null);
        while (lines().stream().noneMatch(line -> line.contains("not being read"))) {
            Thread.sleep(20);
        }

        long written =
                lines().stream().filter(line -> line.endsWith("happened.")).count();
        assertThat(written).isLessThan(events);
        assertThat(lines()).last().asString().endsWith("Lines dropped: " + (events - written) + ".");
    }

    private Logger logger(String format, Duration period) {
        return logger(format, period, out);
    }

    private Logger logger(String format, Duration period, OutputStream to) {
        context.setMDCAdapter(new LogbackMDCAdapter());
        var layout = new LogLines();
        layout.setContext(context);
        layout.setFormat(format);
        var appender = new LogLimiter(period);
        appender.setContext(context);
        appender.setLayout(layout);
        appender.start();
        appender.setOutputStream(to);
        Logger logger = context.getLogger("some.Part");
        logger.addAppender(appender);
        return logger;
    }

    private List<String> lines() {
        LogLimiter.awaitWritten();
        return out.toString(UTF_8).lines().toList();
    }
}
