package org.tallystick.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.FirstLevelChoice.OfKey;
import org.tallystick.client.GroupTable.Row;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.RowKey;
import org.tallystick.ledger.roster.AppId;

/**
 * Reads the positions that were stored at format level 1, from which a {@link PositionStore} starts. They belonged to a pair of keys,
 * so an app may have several for one group. {@link FirstLevelChoice} picks one.
 *
 * <p>No index finds another key's writes. So a client reads its member's registers once, as far as the first app-wide write in each
 * partition. No client of level 1 can have written after that.
 */
final class FirstLevelPositions {
    // The registers' names begin with these, at every level.
    static final String READER_PREFIX = "group/";
    static final String TABLE_PREFIX = "groups/";

    private record RegisterOfKeys(AppId app, String name) {}

    /** @param firstMillis the time of the register's first write that is still kept */
    private record LastValue(byte[] bytes, long firstMillis, long timeMillis) {}

    /** One group's positions under one pair of keys. */
    private record GroupOfKeys(AppId app, String group) {}

    /** @param registers the names of those that have a value under any key */
    private record Inherited(Map<String, Row> byGroup, Set<String> kafkaGroups, Set<String> registers) {}

    private final TallyClient client;
    private @Nullable CompletableFuture<Inherited> inherited;

    FirstLevelPositions(TallyClient client) {
        this.client = client;
    }

    CompletableFuture<Optional<GroupTable>> ofReader(String group) {
        return inherited()
                .thenApply(all -> all.registers.contains(READER_PREFIX + group)
                        ? Optional.of(GroupPositions.tableOfReader(all.byGroup.getOrDefault(group, Row.NONE)))
                        : Optional.empty());
    }

    CompletableFuture<Optional<GroupTable>> ofKafkaGroups(int index) {
        return inherited().thenApply(all -> {
            var rows = new TreeMap<>(all.byGroup);
            rows.keySet().removeIf(group -> !all.kafkaGroups.contains(group) || GroupTable.indexOf(group) != index);
            return all.registers.contains(TABLE_PREFIX + index) ? Optional.of(new GroupTable(rows)) : Optional.empty();
        });
    }

    private synchronized CompletableFuture<Inherited> inherited() {
        if (inherited == null || inherited.isCompletedExceptionally()) {
            var values = new ConcurrentHashMap<RegisterOfKeys, LastValue>();
            inherited = client.topic(Register.topicOf(
                            client.roster().memberName(client.app().member())))
                    .thenCompose(topic -> CompletableFuture.allOf(IntStream.range(0, topic.partitionCount())
                            .mapToObj(index -> collect(new TopicPartition(topic.name(), index), values))
                            .toArray(CompletableFuture<?>[]::new)))
                    .exceptionallyCompose(error -> Register.isMissing(error)
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(error))
                    .thenCompose(collected -> FormerKeys.revokedAmong(otherKeysIn(values.keySet()), client))
                    .thenApply(revoked -> choose(values, revoked));
        }
        return inherited;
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
        Subscriber subscriber = client.newSubscriber(new MessageHandler() {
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
                .thenCompose(sought -> client.call(() -> done))
                .whenComplete((any, error) -> subscriber.close());
    }

    private void keepIfOwn(Message message, Map<RegisterOfKeys, LastValue> values) {
        AppId writer = message.publisher().app();
        if (!writer.name().equals(client.app().name())
                || !message.topic().equals(Register.topicOf(message.publisherMember()))
                || !message.publisher().isNamed()) {
            return;
        }
        byte[] key = message.key();
        byte[] value = message.value();
        String name = key == null ? "" : new String(key, StandardCharsets.UTF_8);
        if (name.startsWith(READER_PREFIX) || name.startsWith(TABLE_PREFIX)) {
            values.merge(
                    new RegisterOfKeys(writer, name),
                    new LastValue(value == null ? new byte[0] : value, message.timeMillis(), message.timeMillis()),
                    (first, last) -> new LastValue(last.bytes, first.firstMillis, last.timeMillis));
        }
    }

    private Set<Long> otherKeysIn(Set<RegisterOfKeys> registers) {
        return registers.stream()
                .filter(register -> !register.app.equals(client.app()))
                .map(register -> keyOf(register.app))
                .collect(Collectors.toSet());
    }

    private static long keyOf(AppId app) {
        return RowKey.signerOf(app.keys().signing());
    }

    private Inherited choose(Map<RegisterOfKeys, LastValue> values, Set<Long> revoked) {
        var committed = new HashMap<GroupOfKeys, Bookmarks>();
        var saved = new HashMap<GroupOfKeys, Bookmarks>();
        var all = new Inherited(new HashMap<>(), new HashSet<>(), new HashSet<>());
        values.forEach((register, value) -> {
            all.registers.add(register.name);
            try {
                if (register.name.startsWith(READER_PREFIX)) {
                    saved.put(
                            new GroupOfKeys(register.app, register.name.substring(READER_PREFIX.length())),
                            Bookmarks.decode(value.bytes));
                } else {
                    groupsIn(value.bytes)
                            .forEach(row -> committed.put(new GroupOfKeys(register.app, row.getKey()), row.getValue()));
                }
            } catch (MalformedException | IllegalArgumentException noPositions) {
                // A takeover before the first save wrote no value, and a stolen key may have written anything.
            }
        });
        long timeMillis =
                values.values().stream().mapToLong(LastValue::timeMillis).max().orElse(0);
        var groups = new HashSet<>(committed.keySet());
        groups.forEach(one -> all.kafkaGroups.add(one.group));
        groups.addAll(saved.keySet());
        var rivals = new HashMap<String, List<OfKey>>();
        for (GroupOfKeys one : groups) {
            Bookmarks its = committed
                    .getOrDefault(one, Bookmarks.NONE)
                    .unlessFollowedBy(saved.getOrDefault(one, Bookmarks.NONE));
            List<LastValue> writes = Stream.of(READER_PREFIX + one.group, TABLE_PREFIX + GroupTable.indexOf(one.group))
                    .map(name -> values.get(new RegisterOfKeys(one.app, name)))
                    .filter(Objects::nonNull)
                    .toList();
            rivals.computeIfAbsent(one.group, any -> new ArrayList<>())
                    .add(new OfKey(
                            keyOf(one.app),
                            one.app.equals(client.app()),
                            its,
                            writes.stream()
                                    .mapToLong(LastValue::firstMillis)
                                    .min()
                                    .orElse(0),
                            writes.stream()
                                    .mapToLong(LastValue::timeMillis)
                                    .max()
                                    .orElse(0)));
        }
        rivals.forEach((group, ofKeys) -> all.byGroup.put(group, FirstLevelChoice.among(ofKeys, revoked, timeMillis)));
        return all;
    }

    private static List<Map.Entry<String, Bookmarks>> groupsIn(byte[] table) {
        return ByteReader.decode(
                table,
                in -> in.list(Limits.MIB, row -> {
                    String group = row.string(Limits.KIB);
                    row.skip(Long.BYTES);
                    return Map.entry(group, Bookmarks.decode(row.bytes(Limits.MIB)));
                }));
    }
}
