package org.tallystick.client.engine.route;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The questions that wait for room on one link, in a line for each topic. Every other turn goes to the line that formed last, and the
 * rest go round. So a lone question waits neither for a topic with thousands of partitions nor for thousands of topics, and none starves.
 */
final class QuestionQueue<Q> {
    private record Line<T>(long number, Set<T> questions) {}

    /** By topic, in the order of their turns. None is empty. */
    private final Map<String, Line<Q>> lines = new LinkedHashMap<>(0);

    private final NavigableMap<Long, String> topicsByLineNumber = new TreeMap<>();
    private long linesFormed;
    private boolean isTurnOfNewest;

    void add(String topic, Q question) {
        Line<Q> line = lines.computeIfAbsent(topic, any -> new Line<>(linesFormed++, new LinkedHashSet<>(2)));
        line.questions.add(question);
        topicsByLineNumber.put(line.number, topic);
    }

    void remove(String topic, Q question) {
        Line<Q> line = lines.get(topic);
        if (line != null && line.questions.remove(question) && line.questions.isEmpty()) {
            lines.remove(topic);
            topicsByLineNumber.remove(line.number);
        }
    }

    @Nullable
    Q poll() {
        if (lines.isEmpty()) {
            return null;
        }
        isTurnOfNewest = !isTurnOfNewest;
        String topic = isTurnOfNewest
                ? topicsByLineNumber.lastEntry().getValue()
                : lines.keySet().iterator().next();
        Line<Q> line = Objects.requireNonNull(lines.remove(topic));
        lines.put(topic, line);
        Q next = line.questions.iterator().next();
        remove(topic, next);
        return next;
    }
}
