package org.tallystick.gateway.kafkajs;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.batch.PinnedBatch;
import org.tallystick.gateway.batch.RecentBatches;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.habits.UnnamedLibrary;
import org.tallystick.gateway.kafkajs.AbandonedNumbers.NumberedBatch;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Records;

/**
 * P4: keeps a retry from taking records to other partitions than its first try did, where they would pass for new ones.
 *
 * <p>kafkajs deals records without a key out in turn, and deals again at each try. So before such records are sent, one of the
 * {@link Marks} says where they go. While it is there, the same records are taken only in the same places, and their sequence
 * numbers then tell a retry from a new request. Elsewhere they must be sent again, and {@link ListingOrder} brings them there.
 *
 * <p>An app may well send the same records twice. So the mark goes at the connection's next request, unless something shows that the answer
 * was lost: it asked for a retry, it came too late, or the next request overtakes it or has its numbers. A pause shows nothing.
 *
 * <p>Records with a key move only after a growth or under a partitioner of the app's own, and {@link MovedKeys} holds those back.
 *
 * <p>This is one connection's part. Its thread begins and fills a {@link Request}, and the claim's does all else.
 */
public final class MovedRetries {

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    /**
     * @param layout a hash of which records go to which partition
     * @param refusedSinceMillis 0 until they have come for other places
     */
    private record Mark(long layout, long refusedSinceMillis) {
        static @Nullable Mark decode(byte @Nullable [] bytes) {
            return bytes == null ? null : ByteReader.decode(bytes, in -> new Mark(in.i64(), in.i64()));
        }

        byte[] encode() {
            return new ByteWriter().i64(layout).i64(refusedSinceMillis).toArray();
        }
    }

    /** No try of these records is known to have been sent to this partition, and the next may go to another. */
    public static final class AskedOnce extends NotEnoughReplicasException {
        private static final long serialVersionUID = 1;

        public AskedOnce() {
            super("These records may belong in other partitions. Ask for the list of those, and send them again.");
        }
    }

    /** The part of a request that still has its mark. */
    private record MarkedBatch(long key, int firstSequence) {}

    /** A request that was refused for coming to other places than its mark names. */
    private record Misplaced(long key, long layout, long stampMillis, long listings) {}

    /** The app's marks and producers. */
    public interface Store {
        /** Completes once {@link #mark} knows those of earlier gateways. */
        CompletableFuture<Void> whenInherited();

        /** The same, but it also completes if the app can have no marks. */
        CompletableFuture<Void> whenInheritedIfAny();

        /** False after a freeze. Any thread may call it. */
        boolean isClaimValid();

        byte @Nullable [] mark(long key);

        /** Completes once it is certified. It is kept for as long as a producer may send a batch again. */
        CompletableFuture<Void> setMark(long key, byte[] value);

        /** The same, but it completes at once if the app can have no marks, or has no room to spare. */
        CompletableFuture<Void> setMarkIfPossible(long key, byte[] value);

        void removeMark(long key);

        /** The producer's next batch in the partition is a new one, though its numbers are used. */
        void abandonNumbers(TopicPartition partition, NumberedBatch next);
    }

    /** The idempotent batches of one request. */
    public final class Request {
        private final long arrivedAtMillis = clockMillis.getAsLong();
        private final int timeoutMillis;
        private final Map<TopicPartition, NumberedBatch> batches = new HashMap<>();
        private final Set<String> topicsWithKeys = new HashSet<>();
        private final List<CompletableFuture<Topic>> topics = new ArrayList<>();
        private final Deal deal = new Deal();
        private final CompletableFuture<Void> admitted = new CompletableFuture<>();

        /** A hash of the producer and its records that have no key, whatever their partitions and timestamps. */
        private long key;

        private long producerId;

        /** Null if no record has a key. */
        private MovedKeys.@Nullable Placing keyed;

        /** Whether another send with the same keyed records may have yet to retry. */
        private boolean sharesPlacing;

        /** A hash of the timestamps of its records with keys. */
        private long keyedStamps;

        private boolean hasMark;

        /** The very array that it has stored as its mark. A later request with the same records stores another. */
        private byte @Nullable [] storedMark;

        /** Whether that mark was there before, so that another send with the same records may have yet to retry. */
        private boolean sharesMark;

        /** Of its last record without a key, if that may be the time at which the client sent it. */
        private @Nullable Long stampMillis;

        /** Whether it has an answer that asks for no retry. */
        private volatile boolean isSettled;

        /** Whether that answer is a final error. */
        private volatile boolean hasFailed;

        /** Whether the next request came before that. */
        private volatile boolean isOvertaken;

        /** Whether its client may have given up on the answer. After a freeze nothing shows how long it had waited. */
        private volatile boolean isLate = !store.isClaimValid();

        private Request(int timeoutMillis) {
            this.timeoutMillis = timeoutMillis;
        }

        /**
         * Returns the topic, once the batch may be sent.
         *
         * @param kafkasIndex the partition's, by which its client deals
         */
        public CompletableFuture<Topic> add(
                TopicPartition partition, int kafkasIndex, IncomingBatch batch, CompletableFuture<Topic> allowed) {
            var named = new TopicPartition(partition.topic(), kafkasIndex);
            producerId = batch.producerId();
            topics.add(allowed);
            List<Content> keyless = batch.contents().stream()
                    .filter(content -> content.key() == null)
                    .toList();
            long sum = keyless.stream()
                    .mapToLong(content -> hashOf(batch.producerId(), partition.topic(), content))
                    .sum();
            long keyedSum = 0;
            if (keyless.size() < batch.contents().size()) {
                var _ = allowed.thenRun(() -> partitionOrder.neverTurn(partition.topic()));
                keyedSum = addKeyed(named, batch);
            }
            batches.put(partition, new NumberedBatch(batch.producerId(), batch.firstSequence(), sum + keyedSum));
            if (!keyless.isEmpty()) {
                key += sum;
                Long stamp = keyless.getLast().timestampMillis();
                stampMillis = PinnedBatch.isFresh(stamp, arrivedAtMillis) ? stamp : null;
                deal.add(named, allowed, keyless.size(), sum);
            }
            return allowed.thenCompose(topic -> admitted.thenApply(_ -> topic));
        }

        /** Returns a hash of the batch's records with keys. */
        private long addKeyed(TopicPartition partition, IncomingBatch batch) {
            topicsWithKeys.add(partition.topic());
            keyedStamps += Objects.hashCode(batch.contents().getLast().timestampMillis());
            long sum = batch.contents().stream()
                    .filter(content -> content.key() != null)
                    .mapToLong(content -> hashOf(batch.producerId(), partition.topic(), content))
                    .sum();
            long layout = hashOf(out -> out.i64(sum).u32(partition.partition()));
            keyed = keyed == null
                    ? new MovedKeys.Placing(sum, layout, 0, arrivedAtMillis)
                    : new MovedKeys.Placing(keyed.records() + sum, keyed.layout() + layout, 0, arrivedAtMillis);
            return sum;
        }

        private long partitionsWithKeys(ToIntFunction<Topic> count) {
            var byName = new HashMap<String, Integer>();
            topics.stream()
                    .filter(topic -> topic.state() == Future.State.SUCCESS)
                    .map(Future::resultNow)
                    .forEach(topic -> byName.put(topic.name(), count.applyAsInt(topic)));
            return topicsWithKeys.stream()
                    .mapToLong(name -> byName.getOrDefault(name, 0))
                    .sum();
        }

        private LateRequests.Arrival arrival() {
            return new LateRequests.Arrival(
                    producerId, key, deal.layout(), stampMillis, arrivedAtMillis, askingProducers.has(producerId));
        }

        /** P8: a pause or a slow answer does not count against it, or apps with no fault would be held up. */
        private boolean leavesNoRetry() {
            boolean isUnsent = topics.stream().allMatch(CompletableFuture::isCompletedExceptionally);
            if (isUnsent) {
                return !sharesPlacing;
            }
            return isSettled && !isOvertaken && !(hasFailed && sharesPlacing);
        }

        /**
         * P8: call it if none of its batches can be logged, because others have their numbers. Its mark would only lead it back to those.
         * Returns false if the mark must stay, since it speaks of another try too.
         */
        @SuppressWarnings("ReferenceEquality")
        public boolean letGo() {
            if (!hasMark || sharesMark || store.mark(key) != storedMark) {
                return false;
            }
            hasMark = false;
            removeMark(key);
            lateRequests.onNotLogged(key);
            return true;
        }

        public void onAnswered(boolean asksForARetry) {
            if (clockMillis.getAsLong() - arrivedAtMillis > timeoutMillis * 9L / 10) {
                isLate = true;
            }
            isSettled = !asksForARetry;
        }

        /** Call it in place of {@link #onAnswered} if the answer has errors, and all are final. */
        public void onFailed() {
            hasFailed = true;
            onAnswered(false);
        }

        /** kafkajs takes back the numbers of a request that has failed. */
        private boolean numbersOnFrom(Request earlier) {
            return hasNumber(earlier, MovedRetries::isBeyond);
        }

        /** Whether its first number in some partition stands in that relation to the earlier request's. */
        private boolean hasNumber(Request earlier, BiPredicate<Integer, Integer> relation) {
            return batches.entrySet().stream().anyMatch(entry -> {
                NumberedBatch was = earlier.batches.get(entry.getKey());
                return was != null && relation.test(entry.getValue().firstSequence(), was.firstSequence());
            });
        }
    }

    private final Store store;
    private final LateRequests.Connection lateRequests;
    private final MovedKeys movedKeys;
    private final Executor thread;
    private final long maxRefusedMillis;
    private final LongSupplier clockMillis;
    private final StepQueue order;
    private final ListingOrder partitionOrder = new ListingOrder();
    private final AbandonedNumbers abandonedNumbers = new AbandonedNumbers();
    private final TurnedLists turnedLists;
    private final AskingProducers askingProducers;

    /** When each of the last few arrived. */
    private final SequencedMap<Misplaced, Long> misplaced = new LinkedHashMap<>();

    /** For each partition the latest batch, if it is such a one. */
    private final Map<TopicPartition, MarkedBatch> marked = new HashMap<>();

    /** The latest. Only the connection's thread uses it. */
    private @Nullable Request arrived;

    /** The latest that has not been told to come again. */
    private @Nullable Request last;

    /** Of the latest request, even if that was refused. */
    private long latestKey;

    /** Whether {@link #abandonedNumbers} knows that {@link #last} was acknowledged. */
    private boolean isLastNoted;

    /** Whether the client has done what one that deals anew never does, such as to number on from a request without its answer. */
    private boolean keepsItsNumbers;

    private volatile UnnamedLibrary library = UnnamedLibrary.UNKNOWN;

    /** @param idle a batch that is sent again is recognised for this long */
    public MovedRetries(
            Store store,
            LateRequests lateRequests,
            MovedKeys movedKeys,
            Executor thread,
            Duration idle,
            LongSupplier clockMillis) {
        this.store = store;
        this.turnedLists = new TurnedLists(store);
        this.askingProducers = new AskingProducers(store, idle);
        this.lateRequests = lateRequests.connect();
        this.movedKeys = movedKeys;
        this.thread = thread;
        this.maxRefusedMillis = idle.toMillis() * 2 / 3;
        this.clockMillis = clockMillis;
        this.order = new StepQueue(thread);
    }

    public ListingOrder partitionOrder() {
        return partitionOrder;
    }

    public void onRequestOf(UnnamedLibrary shown) {
        library = shown;
    }

    public Request begin(int timeoutMillis) {
        return new Request(timeoutMillis);
    }

    /** Call it once all batches are added. If one cannot be sent, no record without a key is, since all will be dealt again. */
    public void end(Request request) {
        if (request.topics.isEmpty()) {
            return;
        }
        Request before = arrived;
        arrived = request;
        if (before != null && !before.isSettled) {
            before.isOvertaken = true;
        }
        CompletableFuture<Void> allowed = CompletableFuture.allOf(request.topics.toArray(CompletableFuture<?>[]::new));
        CompletableFuture<Void> ready = request.deal.topics().isEmpty() ? allowed.exceptionally(_ -> null) : allowed;
        order.then(() -> ready.thenComposeAsync(_ -> whenMarksAreKnownFor(request), thread)
                        .thenApplyAsync(_ -> admit(request), thread))
                .thenCompose(stored -> stored)
                .whenComplete((_, error) -> {
                    var _ = error == null
                            ? request.admitted.complete(null)
                            : request.admitted.completeExceptionally(error);
                });
    }

    private CompletableFuture<Void> whenMarksAreKnownFor(Request request) {
        if (canMove(request)) {
            return store.whenInherited();
        }
        return request.keyed == null ? DONE : store.whenInheritedIfAny();
    }

    /** P4: a topic of one partition may grow before the retry. */
    private boolean canMove(Request request) {
        return !keepsItsNumbers
                && (library == UnnamedLibrary.KAFKAJS ? !request.deal.topics().isEmpty() : request.deal.canMove());
    }

    private CompletableFuture<Void> admit(Request request) {
        if (last != null && last.keyed != null && last.leavesNoRetry() && movedKeys.onAnswered(last.keyed)) {
            store.removeMark(last.keyed.records());
        }
        if (request.keyed != null) {
            request.keyed = new MovedKeys.Placing(
                    request.keyed.records(),
                    request.keyed.layout(),
                    request.partitionsWithKeys(partitionOrder::countAsTold),
                    request.arrivedAtMillis);
            inheritPlacingOf(request.keyed);
        }
        if (last != null && last.isSettled && !last.hasFailed && !isLastNoted) {
            isLastNoted = true;
            abandonedNumbers.onAcknowledged(last.batches);
        }
        if (request.keyed != null
                && turnedLists.refuses(
                        request.producerId, request.topicsWithKeys, request.keyed, partitionOrder.listings())) {
            return CompletableFuture.failedFuture(new AskedOnce());
        }
        if (request.keyed != null && !keepsItsNumbers && hasMovedKeys(request, request.keyed)) {
            return CompletableFuture.failedFuture(mayBeElsewhere());
        }
        boolean mayBeLate =
                canMove(request) && lateRequests.mayBeLate(request.arrival(), partitionOrder.listings(), library);
        // P4: its retry may have come and gone on another connection. If that has left a mark, the mark decides.
        if (mayBeLate && store.mark(request.key) == null) {
            return CompletableFuture.failedFuture(new AskedOnce());
        }
        boolean followsItself = request.key == latestKey;
        latestKey = request.key;
        // P4: the marks of this connection's earlier requests may by now be those of equal records on another.
        if (!mayBeLate) {
            if (last != null) {
                removeMarkIfAnswered(last, request);
            }
            removeMarksNumberedOnFrom(request);
        }
        if (!canMove(request)) {
            return take(request);
        }
        long nowMillis = clockMillis.getAsLong();
        Mark mark = Mark.decode(store.mark(request.key));
        if (mark != null && mark.refusedSinceMillis > 0 && nowMillis - mark.refusedSinceMillis > maxRefusedMillis) {
            // Soon the first try would no longer be recognised in its own places either.
            return failing(
                    setMark(request, mark),
                    new UnknownServerException("These records may have been logged in other partitions, so they were"
                            + " not logged again. Give records a key or a partition, and restart the producer."));
        }
        if (mark != null && mark.layout != request.deal.layout()) {
            if (hasComeBackUnchanged(request)) {
                return take(request);
            }
            // Sends that take turns would each be led to the other's partitions for ever.
            Map<String, Integer> turns = mark.refusedSinceMillis == 0 || followsItself
                    ? partitionOrder.turnsTo(request.deal, mark.layout)
                    : Map.of();
            long sinceMillis = mark.refusedSinceMillis > 0 ? mark.refusedSinceMillis : nowMillis;
            CompletableFuture<Void> stored = CompletableFuture.allOf(
                    store.setMark(request.key, new Mark(mark.layout, sinceMillis).encode()),
                    turnedLists.mark(request.producerId, turns.keySet()));
            return failing(stored.thenRun(() -> partitionOrder.turn(turns)), mayBeElsewhere());
        }
        request.sharesMark = mark != null;
        return setMark(request, new Mark(request.deal.layout(), 0));
    }

    /**
     * P8: the other clients without a name send a refused batch again as it is, and would never come round. kafkajs first asks for the
     * partitions, and stamps its records anew.
     */
    private boolean hasComeBackUnchanged(Request request) {
        if (request.stampMillis == null) {
            return false;
        }
        Long firstAtMillis = misplaced.putIfAbsent(
                new Misplaced(request.key, request.deal.layout(), request.stampMillis, partitionOrder.listings()),
                request.arrivedAtMillis);
        if (misplaced.size() > RecentBatches.IN_FLIGHT) {
            misplaced.pollFirstEntry();
        }
        return firstAtMillis != null && firstAtMillis < request.arrivedAtMillis;
    }

    private boolean hasMovedKeys(Request request, MovedKeys.Placing keyed) {
        return movedKeys.refuses(
                keyed,
                request.partitionsWithKeys(Topic::partitionCount),
                hashOf(out -> out.i64(request.keyedStamps).i64(partitionOrder.listings())));
    }

    private CompletableFuture<Void> setMark(Request request, Mark mark) {
        byte[] value = mark.encode();
        CompletableFuture<Void> stored = store.setMark(request.key, value);
        request.storedMark = value;
        request.hasMark = true;
        lateRequests.onTaken(request.arrival());
        // P4: the mark is now this request's, so the answer to an earlier one with the same records must not remove it.
        forgetBatchesOf(request.key);
        request.batches.forEach(
                (partition, batch) -> marked.put(partition, new MarkedBatch(request.key, batch.firstSequence())));
        boolean hasAsked = library == UnnamedLibrary.KAFKAJS && partitionOrder.listings() > 0;
        return CompletableFuture.allOf(
                stored, take(request), askingProducers.onTaken(request.producerId, hasAsked, request.arrivedAtMillis));
    }

    private void inheritPlacingOf(MovedKeys.Placing next) {
        byte[] mark = store.mark(next.records());
        if (mark != null) {
            movedKeys.inherit(next.asIn(mark));
        }
    }

    /** Completes once the next gateway would know where its records with keys go. */
    private CompletableFuture<Void> take(Request request) {
        last = request;
        isLastNoted = false;
        request.batches.forEach((partition, batch) -> {
            if (abandonedNumbers.areTakenOverBy(partition, batch)) {
                store.abandonNumbers(partition, batch);
            }
        });
        if (request.keyed == null || keepsItsNumbers || library == UnnamedLibrary.PYTHON) {
            return DONE;
        }
        request.sharesPlacing = movedKeys.onSent(request.keyed);
        return store.setMarkIfPossible(request.keyed.records(), request.keyed.asMark());
    }

    private static ApiException mayBeElsewhere() {
        return new NotEnoughReplicasException(
                "These records may have been logged in other partitions. Send them there again.");
    }

    private static CompletableFuture<Void> failing(CompletableFuture<Void> stored, ApiException error) {
        return stored.thenCompose(_ -> CompletableFuture.failedFuture(error));
    }

    private static boolean seemsAnswered(Request earlier, Request next) {
        if (earlier.sharesMark && earlier.hasFailed) {
            // P4: its failure says nothing of the send that set the mark, whose retry must still be kept in its places.
            return false;
        }
        return earlier.isSettled
                && !earlier.isOvertaken
                && !earlier.isLate
                && (earlier.hasFailed || !next.hasNumber(earlier, Integer::equals));
    }

    private void removeMarkIfAnswered(Request earlier, Request next) {
        boolean isProven = next.numbersOnFrom(earlier);
        keepsItsNumbers |= isProven && earlier.isOvertaken;
        if (earlier.hasMark && (isProven || seemsAnswered(earlier, next))) {
            earlier.hasMark = false;
            removeMark(earlier.key);
        }
    }

    /** P4: only a partition's very next batch is proof. If that has the same number, later ones may number on from it instead. */
    private void removeMarksNumberedOnFrom(Request next) {
        next.batches.forEach((partition, batch) -> {
            MarkedBatch earlier = marked.remove(partition);
            if (earlier != null && isBeyond(batch.firstSequence(), earlier.firstSequence)) {
                removeMark(earlier.key);
            }
        });
    }

    private void removeMark(long key) {
        forgetBatchesOf(key);
        store.removeMark(key);
    }

    private void forgetBatchesOf(long key) {
        marked.values().removeIf(batch -> batch.key == key);
    }

    /** Kafka's numbers have 31 bits and wrap round. */
    private static boolean isBeyond(int sequence, int earlier) {
        return (sequence - earlier) << 1 > 0;
    }

    private static long hashOf(long producerId, String topic, Content content) {
        return hashOf(out -> {
            write(content.value(), out.i64(producerId).string(topic));
            if (content.key() != null) {
                write(content.key(), out);
            }
            content.headers().forEach(header -> {
                write(header.name().getBytes(StandardCharsets.UTF_8), out);
                write(header.value(), out);
            });
        });
    }

    private static void write(byte @Nullable [] bytes, ByteWriter out) {
        out.bool(bytes != null).bytes(bytes == null ? new byte[0] : bytes);
    }

    private static long hashOf(Encodable value) {
        return Records.hashOf(value.encode()).a();
    }
}
