package org.tallystick.cli;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.model.TopicPartition;

/** The gaps by which a new reader comes to the first message that is still kept. That moves on until the reader's first message has come. */
final class StartingGaps {
    private final Map<TopicPartition, CompletableFuture<Long>> excusedUpTo = new HashMap<>();
    private boolean hasBegun;

    void expect(TopicPartition partition, CompletableFuture<Long> presentEnd) {
        excusedUpTo.put(partition, presentEnd);
    }

    /**
     * Call it before the message is written, which may take long.
     *
     * @param presentStartOf asks for the first offset that is kept
     */
    void onMessageOf(TopicPartition partition, Function<TopicPartition, CompletableFuture<Long>> presentStartOf) {
        excusedUpTo.remove(partition);
        if (!hasBegun) {
            hasBegun = true;
            excusedUpTo.replaceAll((other, end) -> end.thenCombine(presentStartOf.apply(other), Math::min));
        }
    }

    /** False if the gap follows a message, or holds any that came after the reader began, or was still kept at its first message. */
    boolean includes(TopicPartition partition, long toOffset) {
        CompletableFuture<Long> limit = excusedUpTo.get(partition);
        return limit != null && toOffset <= limit.join();
    }
}
