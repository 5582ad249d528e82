package org.tallystick.node.logs;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import org.slf4j.event.KeyValuePair;
import org.tallystick.ledger.roster.Seat;

/** Writes an event as text for people, or as one JSON object on one line. In neither can a message pass for another event. */
public final class LogLines extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
    private static final int MAX_MESSAGE_CHARS = 4000;

    private boolean isJson;

    /** From now on, JSON lines say which node wrote them. */
    public static void nameNode(Seat seat) {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.putProperty("member", seat.roster().memberName(seat.member()));
            context.putProperty("group", Integer.toString(seat.groupId()));
        }
    }

    public void setFormat(String format) {
        isJson = format.equalsIgnoreCase("json");
    }

    @Override
    public String doLayout(ILoggingEvent event) {
        return (isJson ? json(event) : text(event)) + "\n";
    }

    private String json(ILoggingEvent event) {
        String logger = event.getLoggerName();
        ObjectNode line = JsonNodeFactory.instance
                .objectNode()
                .put("time", TIME.format(event.getInstant()))
                .put("level", event.getLevel().toString())
                .put("member", getContext().getProperty("member"))
                .put("group", getContext().getProperty("group"))
                .put("source", logger.substring(logger.lastIndexOf('.') + 1))
                .put("thread", event.getThreadName())
                .put("message", message(event));
        for (KeyValuePair pair : Objects.requireNonNullElse(event.getKeyValuePairs(), List.<KeyValuePair>of())) {
            line.putPOJO(pair.key, pair.value instanceof Number ? pair.value : String.valueOf(pair.value));
        }
        if (event.getThrowableProxy() != null) {
            line.put("trace", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return line.toString();
    }

    private static String text(ILoggingEvent event) {
        String level = event.getLevel().toString();
        var line =
                new StringBuilder(TIME.format(event.getInstant())).append(' ').append(level);
        line.repeat(' ', 6 - level.length());
        String trace =
                event.getThrowableProxy() == null ? "" : "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy());
        // Some of a message may be another organization's words. Only an event starts at the margin.
        (message(event) + trace).stripTrailing().chars().forEach(c -> {
            if (c == '\n') {
                line.append("\n    ");
            } else {
                line.append(Character.isISOControl(c) && c != '\t' ? '?' : (char) c);
            }
        });
        return line.toString();
    }

    private static String message(ILoggingEvent event) {
        String message = String.valueOf(event.getFormattedMessage());
        return message.length() > MAX_MESSAGE_CHARS ? message.substring(0, MAX_MESSAGE_CHARS) + "..." : message;
    }
}
