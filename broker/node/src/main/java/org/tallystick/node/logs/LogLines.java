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
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;
import org.slf4j.event.KeyValuePair;

/** Writes an event as text for people, or as one JSON object on one line. In neither can a message pass for another event. */
public final class LogLines extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();
    private static final String GROUP = "group";
    private static final int MAX_MESSAGE_CHARS = 4000;

    private boolean isJson;

    /** From now on, JSON lines say which node wrote them. They name the group of a node that has only one. */
    public static void nameNode(String member, int group, int groups) {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.putProperty("member", member);
            if (groups == 1) {
                context.putProperty(GROUP, Integer.toString(group));
            }
        }
    }

    /** In a node with several groups, this thread's lines are about that one. So are those of the workers that it makes. */
    public static void nameGroup(int group) {
        MDC.put(GROUP, Integer.toString(group));
    }

    /** Names this thread's group, if it has one, on the thread that runs the result. */
    public static Runnable contextForAnotherThread() {
        String group = MDC.get(GROUP);
        return () -> {
            if (group != null && MDC.get(GROUP) == null) {
                MDC.put(GROUP, group);
            }
        };
    }

    static @Nullable String groupOf(ILoggingEvent event) {
        return event.getMDCPropertyMap().get(GROUP);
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
                .put(
                        GROUP,
                        groupOf(event) != null ? groupOf(event) : getContext().getProperty(GROUP))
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
        if (groupOf(event) != null) {
            line.append("[group ").append(groupOf(event)).append("] ");
        }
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
