package org.tallystick.gateway.kafkajs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Records;

/**
 * P2: keeps out records with keys that were placed while their producer held a list of partitions that {@link ListingOrder} had turned.
 * A partitioner of the app's own may pick a key's partition by its position in that list.
 *
 * <p>One of the {@link Marks} says that a producer may hold such a list, since it takes that along to its next connection or gateway.
 * Its records with keys are then refused. kafkajs asks for the list after a refusal, places the records anew, and queues them behind its
 * other sends. So once refused records have come back, none can follow that were placed by the turned list.
 *
 * <p>This is one connection's part. The claim's thread does all.
 */
final class TurnedLists {
    /** P8: a client that does not ask on this connection has either asked on another by then, or never places records anew. */
    private static final long UNASKED_MILLIS = 1000;

    private static final int MAX_REFUSED = 1024;
    private static final byte[] TURNED = {1};

    private record Refused(long atMillis, long listings) {}

    private final MovedRetries.Store store;
    private final SequencedMap<Long, Refused> refusedByRecords = new LinkedHashMap<>();

    TurnedLists(MovedRetries.Store store) {
        this.store = store;
    }

    /** Completes once the lists of these topics may be turned. */
    CompletableFuture<Void> mark(long producerId, Set<String> topics) {
        return Futures.forEach(topics, topic -> store.setMark(markOf(producerId, topic), TURNED))
                .thenRun(refusedByRecords::clear);
    }

    /**
     * @param topics those in which the request has keys
     * @param listings how often the client has asked for partitions on this connection
     */
    boolean refuses(long producerId, Set<String> topics, MovedKeys.Placing next, long listings) {
        List<Long> marks = topics.stream()
                .map(topic -> markOf(producerId, topic))
                .filter(key -> store.mark(key) != null)
                .toList();
        if (marks.isEmpty()) {
            return false;
        }
        Refused earlier = refusedByRecords.putIfAbsent(next.records(), new Refused(next.atMillis(), listings));
        if (refusedByRecords.size() > MAX_REFUSED) {
            // The first to be refused are the first to come back.
            refusedByRecords.pollLastEntry();
        }
        if (earlier == null || (listings == earlier.listings && next.atMillis() - earlier.atMillis <= UNASKED_MILLIS)) {
            return true;
        }
        marks.forEach(store::removeMark);
        refusedByRecords.clear();
        return false;
    }

    private static long markOf(long producerId, String topic) {
        return Records.hashOf(new ByteWriter()
                        .string("turned")
                        .i64(producerId)
                        .string(topic)
                        .toArray())
                .a();
    }
}
