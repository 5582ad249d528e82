package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.TopicCreationRules;
import org.tallystick.ledger.roster.AppId;

/**
 * What an app's registers held at format level 1, under each of the keys that it has had.
 *
 * <p>No index finds another key's writes. So a client reads its member's registers once, as far as the first app-wide write in each
 * partition. No client of level 1 can have written after that.
 */
final class FirstLevelRegisters {
    record RegisterOfKeys(AppId app, String name) {}

    /** @param firstMillis the time of the register's first write that is still kept */
    record LastValue(byte[] bytes, long firstMillis, long timeMillis) {}

    private final PositionsClient client;
    private final boolean isForAllApps;
    private @Nullable CompletableFuture<Map<RegisterOfKeys, LastValue>> all;

    /** @param isForAllApps whether it keeps the registers of the member's other apps too */
    FirstLevelRegisters(PositionsClient client, boolean isForAllApps) {
        this.isForAllApps = isForAllApps;
        this.client = client;
    }

    CompletableFuture<Optional<StoredValue.FormerValue>> lastValueOf(String name) {
        return all().thenApply(values -> values.entrySet().stream()
                .filter(one -> one.getKey().name.equals(name))
                .map(one -> new StoredValue.FormerValue(
                        one.getKey().app,
                        one.getValue().timeMillis,
                        one.getValue().bytes.clone()))
                .max(Comparator.comparingLong(StoredValue.FormerValue::timeMillis)));
    }

    synchronized CompletableFuture<Map<RegisterOfKeys, LastValue>> all() {
        if (all == null || all.isCompletedExceptionally()) {
            var values = new ConcurrentHashMap<RegisterOfKeys, LastValue>();
            all = client.knownTopic(TopicCreationRules.registersOf(
                            client.roster().memberName(client.app().member())))
                    .thenCompose(topic -> CompletableFuture.allOf(IntStream.range(0, topic.partitionCount())
                            .mapToObj(index -> collect(new TopicPartition(topic.name(), index), values))
                            .toArray(CompletableFuture<?>[]::new)))
                    .exceptionallyCompose(error -> StoredValue.isMissing(error)
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(error))
                    .thenApply(collected -> values);
        }
        return all;
    }

    private CompletableFuture<Void> collect(TopicPartition partition, Map<RegisterOfKeys, LastValue> values) {
        return client.spanOfOffsets(partition).thenCompose(span -> {
            if (span.possiblyStale()) {
                throw new ClientException(
                        Failure.UNAVAILABLE,
                        "Too few members answered to be sure of what " + partition
                                + " holds. Check their status, then try again.");
            }
            long first = span.start().nextOffset();
            return !span.holds(first)
                    ? CompletableFuture.completedFuture(null)
                    : client.receiptOfLogged(partition, first)
                            .thenCompose(oldest -> oldest.isPresent()
                                            && oldest.get().publisher().isAppWide()
                                    ? CompletableFuture.completedFuture(null)
                                    : scan(partition, span, values));
        });
    }

    private CompletableFuture<Void> scan(
            TopicPartition partition, LogSpan span, Map<RegisterOfKeys, LastValue> values) {
        var done = new CompletableFuture<Void>();
        long end = span.end().nextOffset();
        PositionsReader subscriber = client.newSubscriber(new MessageHandler() {
            @Override
            public void onMessage(Message message) {
                if (!done.isDone() && !message.publisher().isAppWide()) {
                    keepIfOwn(message, values);
                }
                if (message.publisher().isAppWide() || message.offset() + 1 >= end) {
                    done.complete(null);
                }
            }

            @Override
            public void onGap(Gap gap) {
                if (gap.toOffset() >= end) {
                    done.complete(null);
                }
            }

            @Override
            public void onError(ClientException error) {
                done.completeExceptionally(error);
            }
        });
        return subscriber
                .seek(partition, Start.offset(span.start().nextOffset()))
                .thenCompose(sought -> client.unlessClosedFirst(done))
                .whenComplete((any, error) -> subscriber.close());
    }

    private void keepIfOwn(Message message, Map<RegisterOfKeys, LastValue> values) {
        AppId writer = message.publisher().app();
        if (!(isForAllApps || writer.name().equals(client.app().name()))
                || !message.topic().equals(TopicCreationRules.registersOf(message.publisherMember()))
                || !message.publisher().isNamed()) {
            return;
        }
        byte[] key = message.key();
        byte[] value = message.value();
        String name = key == null ? "" : new String(key, StandardCharsets.UTF_8);

        values.merge(
                new RegisterOfKeys(writer, name),
                new LastValue(value == null ? new byte[0] : value, message.timeMillis(), message.timeMillis()),
                (first, last) -> new LastValue(last.bytes, first.firstMillis, last.timeMillis));
    }
}
