package org.tallystick.gateway.produce;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/** How far this process has acknowledged one producer's epoch. A batch can be logged long after its request has timed out. Its thread does all. */
final class EpochAnswers {
    private record Awaited(long endPosition, CompletableFuture<Errors> answer) {}

    private final List<Awaited> awaited = new ArrayList<>(0);
    private long acknowledgedUpTo;

    void onSending(long endPosition, CompletableFuture<Errors> answer) {
        takeAnswered();
        awaited.add(new Awaited(endPosition, answer));
    }

    /** The position from which no record has been acknowledged, or can still be. */
    long firstUnacknowledged() {
        takeAnswered();
        return awaited.stream().mapToLong(Awaited::endPosition).reduce(acknowledgedUpTo, Math::max);
    }

    private void takeAnswered() {
        awaited.removeIf(batch -> {
            Errors answer = batch.answer.getNow(null);
            if (answer == Errors.NONE) {
                acknowledgedUpTo = Math.max(acknowledgedUpTo, batch.endPosition);
            }
            return answer != null;
        });
    }
}
