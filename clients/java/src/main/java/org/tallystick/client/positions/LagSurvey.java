package org.tallystick.client.positions;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;

/**
 * Finds the groups of all of a member's apps, and how far behind each is. Nothing lists them, so it takes their names from the recent
 * writes to the member's registers. Their positions are then read as the groups themselves would, from a quorum.
 */
public final class LagSurvey {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** More would only wait behind each other at the members, until those seemed not to answer. */
    private static final int MAX_GROUPS_UNDER_WAY = 32;

    private record Name(String app, String name) {
        static final Comparator<Name> ORDER = Comparator.comparing(Name::app).thenComparing(Name::name);
    }

    private final PositionsClient client;
    private final Map<String, AppId> apps = new HashMap<>();
    private final Map<Name, CompletableFuture<GroupTable>> tablesByRegister = new HashMap<>();
    private final FirstLevelPositions firstLevel;
    private final LagMeter meter;

    public LagSurvey(PositionsClient client) {
        this.client = client;
        this.firstLevel = new FirstLevelPositions(client, new FirstLevelRegisters(client, true));
        this.meter = new LagMeter(client, this::topicAsItIsNow);
    }

    private CompletableFuture<Optional<Topic>> topicAsItIsNow(String name) {
        return client.readCatalog(catalog -> catalog.everCreated(name)).thenApply(found -> {
            if (found.possiblyStale()) {
                throw unavailable();
            }
            return Optional.of(found.value().orElseThrow()).filter(topic -> !topic.isDeleted());
        });
    }

    /** By app, group, topic and partition. */
    public List<GroupLag> since(long timeMillis) {
        try {
            var groups = new TreeSet<>(Name.ORDER);
            for (Name register : registersWrittenSince(timeMillis)) {
                groupsIn(register).forEach(group -> groups.add(new Name(register.app, group)));
            }
            return fewAtATime(
                    groups, group -> positionsOf(group).thenCompose(saved -> meter.of(group.app, group.name, saved)));
        } catch (CompletionException e) {
            throw e.getCause() instanceof ClientException cause ? cause : e;
        }
    }

    /** All the answers, in the order of the groups. It blocks, and asks no further once it comes to one that has failed. */
    static <G, L> List<L> fewAtATime(Collection<G> groups, Function<G, CompletableFuture<List<L>>> ask) {
        var lags = new ArrayList<L>();
        var underWay = new ArrayDeque<CompletableFuture<List<L>>>();
        for (G group : groups) {
            if (underWay.size() == MAX_GROUPS_UNDER_WAY) {
                lags.addAll(underWay.remove().join());
            }
            underWay.add(ask.apply(group));
        }
        underWay.forEach(lag -> lags.addAll(lag.join()));
        return List.copyOf(lags);
    }

    private Set<Name> registersWrittenSince(long timeMillis) {
        String topic = client.registersTopic();
        int partitions = client.knownTopic(topic)
                .thenApply(Topic::partitionCount)
                .exceptionallyCompose(error -> StoredValue.isMissing(error)
                        ? CompletableFuture.completedFuture(0)
                        : CompletableFuture.failedFuture(error))
                .join();
        var found = new HashSet<Name>();
        for (int index = 0; index < partitions; index++) {
            scan(new TopicPartition(topic, index), timeMillis, write -> {
                byte[] key = write.key();
                if (key != null
                        && (write.publisher().isAppWide() || write.publisher().isNamed())) {
                    apps.put(write.publisherApp(), write.publisher().app());
                    found.add(new Name(write.publisherApp(), new String(key, StandardCharsets.UTF_8)));
                }
            });
        }
        return found;
    }

    private void scan(TopicPartition partition, long timeMillis, Consumer<Message> onWrite) {
        long next = client.offsetAt(partition, Math.max(0, timeMillis)).join();
        LogSpan span = client.spanOfOffsets(partition).join();
        if (span.possiblyStale()) {
            throw unavailable();
        }
        if (next >= span.end().nextOffset()) {
            return;
        }
        try (PositionsReader subscriber = client.newSubscriber()) {
            subscriber.seek(partition, Start.offset(next)).join();
            while (next < span.end().nextOffset()) {
                try {
                    List<Message> writes = subscriber.poll(PATIENCE);
                    if (writes.isEmpty()) {
                        throw unavailable();
                    }
                    writes.forEach(onWrite);
                    next = writes.get(writes.size() - 1).offset() + 1;
                } catch (ClientException e) {
                    next = e.gap().orElseThrow(() -> e).toOffset();
                }
            }
        }
    }

    public static ClientException unavailable() {
        return new ClientException(
                Failure.UNAVAILABLE,
                "Too few members answered to find all groups. Check their status, then try again.");
    }

    private Set<String> groupsIn(Name register) {
        if (register.name.startsWith(FirstLevelPositions.READER_PREFIX)) {
            return Set.of(register.name.substring(FirstLevelPositions.READER_PREFIX.length()));
        }
        boolean isKafkas = IntStream.range(0, GroupTable.COUNT)
                .anyMatch(index -> register.name.equals(FirstLevelPositions.TABLE_PREFIX + index));
        return isKafkas ? tableOf(register.app, register.name).join().groupsWithALag() : Set.of();
    }

    private CompletableFuture<GroupPositions> positionsOf(Name group) {
        String commits = FirstLevelPositions.TABLE_PREFIX + GroupTable.indexOf(group.name);
        return tableOf(group.app, commits)
                .thenCombine(
                        tableOf(group.app, FirstLevelPositions.READER_PREFIX + group.name),
                        (committed, saved) -> new GroupPositions(group.name, committed, saved))
                .thenCompose(found -> found.withFreshCommits(() -> read(group.app, commits)));
    }

    private CompletableFuture<GroupTable> tableOf(String app, String register) {
        return tablesByRegister.computeIfAbsent(new Name(app, register), any -> read(app, register));
    }

    private CompletableFuture<GroupTable> read(String app, String register) {
        return PositionStore.positionsOf(client, firstLevel, Objects.requireNonNull(apps.get(app)), register);
    }
}
