package org.tallystick.client.positions;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;

/** Works out how far behind groups are, for one survey. It asks once for each topic and each end. Thread-safe. */
public final class LagMeter {
    /** Under this and a topic's name, the gateway serves that topic's receipts, at the same offsets. */
    public static final String RECEIPTS_PREFIX = "__receipts.";

    private final PositionsClient client;
    private final Function<String, CompletableFuture<Optional<Topic>>> findTopic;
    private final Map<String, CompletableFuture<Optional<Topic>>> topics = new ConcurrentHashMap<>();
    private final Map<TopicPartition, CompletableFuture<LogSpan>> spans = new ConcurrentHashMap<>();

    /** @param findTopic gives the topic as it is now, or nothing if it has been deleted */
    public LagMeter(PositionsClient client, Function<String, CompletableFuture<Optional<Topic>>> findTopic) {
        this.client = client;
        this.findTopic = findTopic;
    }

    public CompletableFuture<List<GroupLag>> ofCommits(String app, String group, GroupTable committed) {
        return of(app, group, new GroupPositions(group, committed, GroupTable.EMPTY));
    }

    /** By topic and partition. */
    CompletableFuture<List<GroupLag>> of(String app, String group, GroupPositions positions) {
        Map<String, List<TopicPartition>> byTopic = positions.bookmarks().byPartition().keySet().stream()
                .collect(Collectors.groupingBy(TopicPartition::topic, HashMap::new, Collectors.toList()));
        positions.topicsRead().forEach(topic -> byTopic.putIfAbsent(topic, List.of()));
        return all(byTopic.entrySet().stream().map(topic -> withAdded(topic.getKey(), topic.getValue(), positions)))
                .thenCompose(each -> all(each.stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition))
                        .map(partition -> in(partition, app, group, positions))));
    }

    private CompletableFuture<List<TopicPartition>> withAdded(
            String name, List<TopicPartition> begun, GroupPositions positions) {
        return topics.computeIfAbsent(topicBehind(name), findTopic)
                .thenApply(found -> found.stream()
                        .flatMap(topic -> Stream.concat(
                                begun.stream(),
                                IntStream.range(0, topic.partitionCount())
                                        .mapToObj(index -> new TopicPartition(name, index))
                                        .filter(other -> positions.in(other) == null)
                                        .filter(other -> positions.isAddedSince(name, topic, other.partition())
                                                || positions
                                                        .uncommittedStartIn(other)
                                                        .isPresent())))
                        .toList())
                // Every topic has a first partition, whose lag is then shown as unknown.
                .exceptionally(error -> begun.isEmpty() ? List.of(new TopicPartition(name, 0)) : begun);
    }

    private CompletableFuture<GroupLag> in(TopicPartition named, String app, String group, GroupPositions positions) {
        var partition = new TopicPartition(topicBehind(named.topic()), named.partition());
        Bookmark bookmark = positions.in(named);
        long offset = bookmark == null ? positions.uncommittedStartIn(named).orElse(0) : bookmark.nextOffset();
        long recovery = positions.recoveryOf(named);
        boolean awaitsItsStart = recovery == CommitFacts.UNKNOWN_RECOVERY && !positions.isBareCommit(named);
        var unknown = new GroupLag(app, group, named, offset, OptionalLong.empty());
        return spanReaching(partition, offset)
                .thenCompose(span -> {
                    if (span.possiblyStale()) {
                        return CompletableFuture.completedFuture(unknown);
                    }
                    long end = span.end().nextOffset();
                    CompletableFuture<Boolean> isDiverged = offset > end || recovery == CommitFacts.UNKNOWN_RECOVERY
                            ? CompletableFuture.completedFuture(offset > end && !awaitsItsStart)
                            : client.keptUpTo(partition, offset, recovery).thenApply(kept -> kept < offset);
                    long next = bookmark == null ? Math.max(offset, span.start().nextOffset()) : offset;
                    return isDiverged.thenApply(is -> new GroupLag(app, group, named, next, OptionalLong.of(end), is));
                })
                .exceptionally(error -> unknown);
    }

    /** An end that was asked for before the position was read can lie below it. */
    private CompletableFuture<LogSpan> spanReaching(TopicPartition partition, long offset) {
        return topics.computeIfAbsent(partition.topic(), findTopic)
                .thenCompose(found -> spans.computeIfAbsent(partition, client::spanOfOffsets))
                .thenCompose(span -> offset > span.end().nextOffset() && !span.possiblyStale()
                        ? client.spanOfOffsets(partition)
                        : CompletableFuture.completedFuture(span));
    }

    private static String topicBehind(String name) {
        return name.startsWith(RECEIPTS_PREFIX) ? name.substring(RECEIPTS_PREFIX.length()) : name;
    }

    private static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> asked) {
        List<CompletableFuture<T>> answers = asked.toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> answers.stream().map(CompletableFuture::join).toList());
    }
}
