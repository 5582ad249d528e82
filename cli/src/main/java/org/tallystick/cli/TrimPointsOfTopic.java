package org.tallystick.cli;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;

/** Where each partition's kept messages begin. */
record TrimPointsOfTopic(List<Position> starts) {
    static TrimPointsOfTopic ask(TallyClient client, Topic topic) {
        return new TrimPointsOfTopic(IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> client.spanOfOffsets(new TopicPartition(topic.name(), index)))
                .toList()
                .stream()
                .map(span -> span.join().start())
                .toList());
    }

    /** By the partition's index. */
    Map<Integer, Long> firstOffsets() {
        return starts.stream()
                .collect(Collectors.toMap(start -> start.topicPartition().partition(), Position::nextOffset));
    }

    /** The earliest time from which the trim points prove that no message has expired. */
    long wholeSinceMillis() {
        return starts.stream()
                .mapToLong(start -> start.nextOffset() == 0 ? 0 : start.batch().timeMillis() + 1)
                .max()
                .orElseThrow();
    }
}
