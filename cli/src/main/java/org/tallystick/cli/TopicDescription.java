package org.tallystick.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.client.model.PartitionSize;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.Roster;

/** What {@code tally topic describe} finds out. Offsets and sizes are certified, and leaders are the word of f + 1 nodes. */
final class TopicDescription {
    /** The rate is that between two looks, at least this far apart. */
    private static final long SAMPLE_MILLIS = 1000;

    /** So that no question waits long behind the others. */
    private static final int PARTITIONS_AT_ONCE = 128;

    /** A figure is null if it could not be had. */
    record Row(
            int partition,
            int id,
            int group,
            @Nullable String leader,
            @Nullable Long firstOffset,
            @Nullable Long nextOffset,
            @Nullable Long bytes,
            @Nullable Long messagesPerSecond) {}

    private record Look(PartitionSize size, long atNanos) {
        long nextOffset() {
            return size.span().end().nextOffset();
        }
    }

    private final TallyClient client;
    private final Topic topic;

    /** Why figures are missing or in doubt, once for each kind of reason. */
    private final Map<Failure, String> problems = new ConcurrentSkipListMap<>();

    TopicDescription(TallyClient client, Topic topic) {
        this.client = client;
        this.topic = topic;
    }

    /** Returns false if anything is missing. */
    boolean print(boolean asJson) throws IOException, InterruptedException {
        List<Row> rows = rows();
        if (asJson) {
            System.out.println(
                    new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(rows));
        } else {
            System.out.println("The topic " + topic.name() + " belongs to " + topic.owner() + ", and has "
                    + topic.terms() + ".\n");
            printTable(rows);
        }
        problems.values().forEach(System.err::println);
        return problems.isEmpty();
    }

    private void printTable(List<Row> rows) {
        var table =
                new Table("PARTITION", "ID", "GROUP", "LEADER", "FIRST OFFSET", "NEXT OFFSET", "SIZE", "MESSAGES/S");
        for (Row row : rows) {
            table.add(
                    row.partition,
                    row.id,
                    row.group,
                    shown(row.leader),
                    shown(row.firstOffset),
                    shown(row.nextOffset),
                    row.bytes == null ? "?" : Units.BYTES.roughly(row.bytes),
                    shown(row.messagesPerSecond));
        }
        if (rows.size() > 1 && problems.isEmpty()) {
            table.add(
                    "all",
                    "",
                    "",
                    "",
                    "",
                    "",
                    Units.BYTES.roughly(sum(rows, Row::bytes)),
                    sum(rows, Row::messagesPerSecond));
        }
        table.print();
    }

    private static Object shown(@Nullable Object figure) {
        return Objects.requireNonNullElse(figure, "?");
    }

    private static long sum(List<Row> rows, Function<Row, @Nullable Long> figure) {
        return rows.stream()
                .mapToLong(row -> Objects.requireNonNullElse(figure.apply(row), 0L))
                .sum();
    }

    private List<Row> rows() throws InterruptedException {
        Map<Integer, Look> before = look();
        Map<Integer, CompletableFuture<List<MemberStatus>>> nodes = topic.groups().stream()
                .collect(Collectors.toMap(group -> group, group -> client.statusOf(group, true)));
        Thread.sleep(before.isEmpty() ? 0 : SAMPLE_MILLIS);
        Map<Integer, Look> after = before.isEmpty() ? before : look();
        var rows = new ArrayList<Row>();
        for (int index = 0; index < topic.partitionCount(); index++) {
            int id = topic.partitionId(index);
            int group = topic.groupOf(index);
            String leader =
                    leaderOf(id, group, Objects.requireNonNull(nodes.get(group)).join());
            Look first = before.get(index);
            Look last = after.get(index);
            if (first == null || last == null) {
                rows.add(new Row(index, id, group, leader, null, null, null, null));
            } else {
                long rate = Math.round(
                        Math.max(0, last.nextOffset() - first.nextOffset()) * 1e9 / (last.atNanos - first.atNanos));
                rows.add(new Row(
                        index,
                        id,
                        group,
                        leader,
                        last.size.span().start().nextOffset(),
                        last.nextOffset(),
                        last.size.bytes(),
                        rate));
            }
        }
        return rows;
    }

    private Map<Integer, Look> look() throws InterruptedException {
        var looks = new ConcurrentHashMap<Integer, Look>();
        var room = new Semaphore(PARTITIONS_AT_ONCE);
        for (int index = 0; index < topic.partitionCount() && !problems.containsKey(Failure.FORBIDDEN); index++) {
            var partition = new TopicPartition(topic.name(), index);
            room.acquire();
            var _ = client.sizeOf(partition).whenComplete((size, error) -> {
                if (error != null) {
                    Throwable cause = Tally.unwrap(error);
                    problems.putIfAbsent(
                            cause instanceof ClientException known ? known.failure() : Failure.UNAVAILABLE,
                            String.valueOf(cause.getMessage()));
                } else {
                    looks.put(partition.partition(), new Look(size, System.nanoTime()));
                    if (size.span().possiblyStale()) {
                        problems.putIfAbsent(
                                Failure.UNAVAILABLE,
                                "Too few members answered about " + partition + ", so its figures may be out of date.");
                    }
                }
                room.release();
            });
        }
        room.acquire(PARTITIONS_AT_ONCE);
        return looks;
    }

    /** In the highest view that an honest node is sure to have reached. */
    private @Nullable String leaderOf(int partition, int group, List<MemberStatus> nodes) {
        Roster roster = client.roster();
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.status()))
                .flatMap(status -> Stream.ofNullable(status.views().get(partition)))
                .filter(view -> view >= 0)
                .sorted(Comparator.reverseOrder())
                .skip(roster.group(group).maxFaulty())
                .findFirst()
                .flatMap(view -> Optional.ofNullable(roster.seatHistory().generationOfView(view))
                        .map(generation -> roster.lastNameOf(generation.leader(partition, view))))
                .orElse(null);
    }
}
