package org.tallystick.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Retention;

/**
 * Reads all that some partitions hold between two times. Verifying is the work, so several clients share it, each with a thread and a
 * home of its own.
 */
final class TopicScan {
    private static final int MAX_CLIENTS = 8;
    private static final Duration POLL = Duration.ofMillis(100);

    private record Stretch(TopicPartition partition, long fromOffset, long endOffset) {}

    private final List<Stretch> stretches;
    private final LongAdder scanned = new LongAdder();
    private final Set<String> doubts = new ConcurrentSkipListSet<>();
    private volatile boolean isStopped;

    TopicScan(
            TallyClient client,
            List<TopicPartition> partitions,
            PeriodOptions.Times times,
            List<Retention> retentions) {
        List<CompletableFuture<Stretch>> asked = partitions.stream()
                .map(partition -> stretchOf(client, partition, times, retentions))
                .toList();
        stretches = asked.stream()
                .map(CompletableFuture::join)
                .filter(stretch -> stretch.fromOffset < stretch.endOffset)
                .toList();
    }

    private CompletableFuture<Stretch> stretchOf(
            TallyClient client, TopicPartition partition, PeriodOptions.Times times, List<Retention> retentions) {
        Long since = times.sinceMillis();
        Long until = times.untilMillis();
        CompletableFuture<Long> from =
                since == null ? CompletableFuture.completedFuture(0L) : client.offsetAt(partition, since);
        // The trim point is asked for last, so that it covers all that had expired when the time was looked up.
        return from.thenCompose(first -> client.spanOfOffsets(partition).thenCompose(span -> {
            if (span.possiblyStale()) {
                doubts.add("Too few members answered to be sure that there are no newer messages.");
            }
            if (since != null && since < ExpiredMessages.keptSinceMillis(span, retentions)) {
                doubts.add("Part of the period has expired.");
            }
            CompletableFuture<Long> end = until == null
                    ? CompletableFuture.completedFuture(span.end().nextOffset())
                    : client.offsetAt(partition, until);
            return end.thenApply(
                    next -> new Stretch(partition, Math.max(first, span.start().nextOffset()), next));
        }));
    }

    long total() {
        return stretches.stream()
                .mapToLong(stretch -> stretch.endOffset - stretch.fromOffset)
                .sum();
    }

    long scanned() {
        return scanned.sum();
    }

    /** Why it may have missed messages, in sentences. */
    Set<String> doubts() {
        return doubts;
    }

    /**
     * @param connect makes the client with that number
     * @param goOn is given each partition's messages in order, on several threads
     */
    void run(IntFunction<TallyClient> connect, Duration patience, Predicate<Message> goOn) {
        int cores = Runtime.getRuntime().availableProcessors();
        int clients = Math.min(stretches.size(), Math.clamp(cores / 2, 1, MAX_CLIENTS));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            var runs = new ArrayList<CompletableFuture<Void>>();
            for (int i = 0; i < clients; i++) {
                int number = i;
                List<Stretch> share = IntStream.iterate(number, next -> next < stretches.size(), next -> next + clients)
                        .mapToObj(stretches::get)
                        .toList();
                Runnable reading = () -> {
                    try (TallyClient client = connect.apply(number)) {
                        read(client.newSubscriber(), share, patience, goOn);
                    } catch (RuntimeException e) {
                        isStopped = true;
                        throw e;
                    }
                };
                runs.add(CompletableFuture.runAsync(reading, threads));
            }
            runs.forEach(CompletableFuture::join);
        }
    }

    private void read(Subscriber subscriber, List<Stretch> share, Duration patience, Predicate<Message> goOn) {
        var ends = new HashMap<TopicPartition, Long>();
        share.forEach(stretch -> ends.put(stretch.partition, stretch.endOffset));
        share.stream()
                .map(stretch -> subscriber.seek(stretch.partition, Start.offset(stretch.fromOffset)))
                .toList()
                .forEach(CompletableFuture::join);
        long heardAtNanos = System.nanoTime();
        while (!ends.isEmpty() && !isStopped) {
            try {
                List<Message> messages = subscriber.poll(POLL);
                for (Message message : messages) {
                    if (message.offset() < ends.getOrDefault(message.topicPartition(), 0L) && !isStopped) {
                        scanned.increment();
                        if (!goOn.test(message)) {
                            isStopped = true;
                        }
                        pass(message.positionAfter(), ends, subscriber);
                    }
                }
                heardAtNanos = messages.isEmpty() ? heardAtNanos : System.nanoTime();
            } catch (ClientException e) {
                Position next = e.unreadable()
                        .map(Message::positionAfter)
                        .or(() -> e.gap().map(Gap::resumeAt))
                        .orElseThrow(() -> e);
                doubts.add(
                        e.gap().isPresent()
                                ? "Some messages expired during the search."
                                : "Some messages could not be opened, which `tally subscribe` explains.");
                pass(next, ends, subscriber);
                heardAtNanos = System.nanoTime();
            }
            if (System.nanoTime() - heardAtNanos > patience.toNanos()) {
                throw new CommandException("The search is not complete, because no member serves "
                        + ends.keySet().iterator().next() + ". Check `tally status`.");
            }
        }
    }

    private static void pass(Position after, Map<TopicPartition, Long> ends, Subscriber subscriber) {
        if (after.nextOffset() >= ends.getOrDefault(after.topicPartition(), Long.MAX_VALUE)) {
            ends.remove(after.topicPartition());
            subscriber.unsubscribe(after.topicPartition());
        }
    }
}
