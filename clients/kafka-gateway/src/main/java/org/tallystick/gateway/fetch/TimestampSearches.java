package org.tallystick.gateway.fetch;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.TimestampLead;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.MemoryShare;

/**
 * Finds the first record whose own timestamp is not before a time, or is the largest. The log has no index of those, and a member's word would prove
 * nothing, so it reads. A search outlasts its request, and the client's retry finds it further on. The connection's thread does all.
 */
final class TimestampSearches {
    /** After this long the client is told to ask again, so that its other requests have their turn. */
    private static final long ANSWER_MILLIS = 5_000;

    /** A search for which nobody has asked again within this time ends. */
    private static final long ABANDONED_MILLIS = 2 * ANSWER_MILLIS;

    private record Found(long offset, long timestamp) {}

    private static final class Search {
        /** Or {@link ListOffsetsRequest#MAX_TIMESTAMP}. */
        final long timeMillis;

        final CompletableFuture<ListOffsetsPartitionResponse> result = new CompletableFuture<>();

        /** Null until reading begins. */
        @Nullable
        LogSpan span;

        /** No record before this one is wanted. */
        long nextOffset;

        @Nullable
        Future<?> expiry;

        /** In a search for the largest timestamp, the first record with the largest so far. */
        @Nullable
        Found largest;

        Search(long timeMillis) {
            this.timeMillis = timeMillis;
        }

        /** One that has ended is taken up where it stopped, because the log may have grown or been trimmed since. */
        Search resumed() {
            var next = new Search(timeMillis);
            next.nextOffset = nextOffset;
            next.largest = largest;
            return next;
        }
    }

    private final GatewayApp app;
    private final TimestampLead lead;
    private final MemoryShare memory;
    private final ScheduledExecutorService thread;
    private final Feed feed;
    private final Map<TopicPartition, Search> searches = new HashMap<>();
    private boolean isClosed;
    private boolean clientAsksAgain = true;

    TimestampSearches(GatewayApp app, MemoryShare memory, ScheduledExecutorService thread) {
        this.app = app;
        this.lead = app.policy().timestampLead();
        this.memory = memory;
        this.thread = thread;
        this.feed = new Feed(app, thread, _ -> drain());
    }

    /** If it does not, its request waits until the search has ended. */
    void setClientAsksAgain(boolean asksAgain) {
        clientAsksAgain = asksAgain;
    }

    CompletableFuture<ListOffsetsPartitionResponse> find(TopicPartition partition, long timeMillis) {
        Search earlier = searches.get(partition);
        Search search;
        if (earlier == null || earlier.timeMillis != timeMillis) {
            search = begin(partition, new Search(timeMillis));
        } else {
            search = earlier.result.isDone() ? begin(partition, earlier.resumed()) : earlier;
        }
        return await(partition, search);
    }

    private CompletableFuture<ListOffsetsPartitionResponse> await(TopicPartition partition, Search search) {
        if (search.expiry != null) {
            search.expiry.cancel(false);
        }
        search.expiry = thread.schedule(() -> forget(partition, search), ABANDONED_MILLIS, TimeUnit.MILLISECONDS);

        return search.result
                .copy()
                .orTimeout(ANSWER_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyComposeAsync(
                        error -> KafkaErrors.causeOf(error) instanceof TimeoutException
                                        && !clientAsksAgain
                                        && !isClosed
                                        && !search.result.isCompletedExceptionally()
                                ? await(partition, search)
                                : CompletableFuture.failedFuture(error),
                        thread);
    }

    private Search begin(TopicPartition partition, Search search) {
        Search replaced = searches.put(partition, search);
        if (replaced != null) {
            Objects.requireNonNull(replaced.expiry).cancel(false);
            fail(partition, replaced, new ReplicaNotAvailableException("Another search has taken its place."));
        }
        locate(partition, search);
        return search;
    }

    /** In this order, the end covers all that was acknowledged before the request, and the start skips nothing below that end. */
    private void locate(TopicPartition partition, Search search) {
        search.span = null;
        var _ = app.client()
                .spanOfOffsets(partition)
                .thenComposeAsync(
                        span -> firstCandidate(partition, search, span)
                                .thenAcceptAsync(first -> read(partition, search, span, first), thread),
                        thread)
                .exceptionally(error -> {
                    search.result.completeExceptionally(error);
                    return null;
                });
    }

    /** The largest timestamp is at least that of the last record, so that one is read first, and bounds the rest of the search. */
    private CompletableFuture<Long> firstCandidate(TopicPartition partition, Search search, LogSpan span) {
        if (search.largest != null && !span.holds(search.largest.offset)) {
            search.largest = null;
        }
        long leastMillis = search.largest == null ? search.timeMillis : search.largest.timestamp;
        if (leastMillis == ListOffsetsRequest.MAX_TIMESTAMP) {
            search.nextOffset = 0;
            return CompletableFuture.completedFuture(
                    Math.max(span.start().nextOffset(), span.end().nextOffset() - 1));
        }
        return app.client().offsetAt(partition, lead.firstCertifiedFor(leastMillis));
    }

    private void read(TopicPartition partition, Search search, LogSpan span, long firstOffset) {
        search.span = span;
        advance(partition, search, firstOffset);
        if (search.result.isDone()) {
            return;
        }
        if (isClosed || (!feed.isOpen() && !memory.take(Feed.SUBSCRIBER_BYTES))) {
            throw new ReplicaNotAvailableException(memory.describeLack());
        }
        feed.seek(partition, Start.offset(search.nextOffset));
    }

    private void advance(TopicPartition partition, Search search, long offset) {
        LogSpan span = Objects.requireNonNull(search.span);
        search.nextOffset = Math.max(search.nextOffset, offset);
        if (search.nextOffset < span.end().nextOffset()) {
            return;
        }
        if (span.possiblyStale()) {
            fail(
                    partition,
                    search,
                    new ReplicaNotAvailableException("Too few members answer to tell where the log ends."));
        } else {
            finish(partition, search, search.largest);
        }
    }

    private void drain() {
        // Or records would pile up here whenever they come faster than they are unpacked.
        feed.setPaused(true);
        for (Object news; (news = feed.poll()) != null; ) {
            switch (news) {
                case Message message ->
                    inspect(message, lead.shown(message.content().timestampMillis(), message.timeMillis()));
                case Feed.Unreadable sealed ->
                    inspect(sealed.message(), sealed.message().timeMillis());
                case Gap gap -> readingIn(gap.topicPartition()).ifPresent(search -> skip(gap, search));
                default ->
                    searches.forEach((partition, search) ->
                            fail(partition, search, new ReplicaNotAvailableException("Reading was interrupted.")));
            }
        }
        feed.setPaused(false);
    }

    private Optional<Search> readingIn(TopicPartition partition) {
        return Optional.ofNullable(searches.get(partition))
                .filter(search -> search.span != null && !search.result.isDone());
    }

    /** A message at another offset than the next is left over from an earlier search. */
    private void inspect(Message message, long timestamp) {

        TopicPartition partition = message.topicPartition();
        readingIn(partition)
                .filter(search -> search.nextOffset == message.offset())
                .ifPresent(search -> consider(partition, search, new Found(message.offset(), timestamp)));
    }

    private void consider(TopicPartition partition, Search search, Found next) {
        Found largest = search.largest;
        if (largest != null) {
            if (next.timestamp > largest.timestamp
                    || (next.timestamp == largest.timestamp && next.offset < largest.offset)) {
                search.largest = next;
            }
            advance(partition, search, next.offset + 1);
        } else if (search.timeMillis == ListOffsetsRequest.MAX_TIMESTAMP) {
            search.largest = next;
            search.nextOffset = 0;
            locate(partition, search);
        } else if (next.timestamp >= search.timeMillis) {
            finish(partition, search, next);
        } else {
            advance(partition, search, next.offset + 1);
        }
    }

    private void skip(Gap gap, Search search) {
        if (search.largest != null && search.largest.offset < gap.toOffset()) {
            fail(gap.topicPartition(), search, new ReplicaNotAvailableException("The record has just expired."));
        } else {
            advance(gap.topicPartition(), search, gap.toOffset());
        }
    }

    private void finish(TopicPartition partition, Search search, @Nullable Found found) {
        var answer = new ListOffsetsPartitionResponse();
        if (search.result.complete(
                found == null ? answer : answer.setOffset(found.offset).setTimestamp(found.timestamp))) {
            feed.unsubscribe(partition);
        }
    }

    private void fail(TopicPartition partition, Search search, Throwable error) {
        if (search.result.completeExceptionally(error)) {
            feed.unsubscribe(partition);
        }
    }

    private void forget(TopicPartition partition, Search search) {
        fail(partition, search, new ReplicaNotAvailableException("The search was given up."));
        searches.remove(partition, search);
        if (searches.isEmpty()) {
            closeFeed();
        }
    }

    private void closeFeed() {
        memory.give(feed.reserveBytes(false));
        feed.close();
    }

    void close() {
        isClosed = true;
        closeFeed();
    }
}
