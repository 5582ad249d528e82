package org.tallystick.cli;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallystick.client.model.TopicPartition;

/** The gaps by which a new reader comes to the first message that is still kept. That moves on while the reader starts. */
final class StartingGaps {
    private final Map<TopicPartition, CompletableFuture<Long>> endsAtTheStart = new HashMap<>();

    void expect(TopicPartition partition, CompletableFuture<Long> presentEnd) {
        endsAtTheStart.put(partition, presentEnd);
    }

    void onMessageOf(TopicPartition partition) {
        endsAtTheStart.remove(partition);
    }

    /** False if the gap follows a message, or holds any that came after the reader began. */
    boolean includes(TopicPartition partition, long toOffset) {
        CompletableFuture<Long> end = endsAtTheStart.get(partition);
        return end != null && toOffset <= end.join();
    }
}
