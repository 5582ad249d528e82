package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.roster.Names;

/** Translates between Kafka's committed offsets and bookmarks. */
final class OffsetMessages {
    private OffsetMessages() {}

    /** @param offset may also be -2 for the start or -1 for none, which kafkajs commits */
    record Commit(long offset, String note) {}

    /**
     * The end at which a group's run has begun in a partition, if its setting is {@code latest}.
     *
     * @param fetcher the number of {@link TableNote#ofFetcher}
     * @param skipsNothing whether no record lies before it, so that any consumer may go on there
     */
    record RunStart(Bookmark bookmark, long fetcher, boolean skipsNothing) {}

    /**
     * Where a consumer goes on, in Kafka's offsets.
     *
     * @param runStarts they are not among the bookmarks
     * @param unstored the notes of its first start that have found no room
     */
    record Resumed(Bookmarks bookmarks, Map<TopicPartition, RunStart> runStarts, Map<TableNote, Integer> unstored) {
        List<TopicPartition> partitions() {
            return Stream.concat(bookmarks.byPartition().keySet().stream(), runStarts.keySet().stream())
                    .toList();
        }

        Resumed with(Map<TopicPartition, Bookmark> starts) {
            return new Resumed(bookmarks.with(starts), runStarts, unstored);
        }
    }

    static Map<TopicPartition, Commit> commitsIn(OffsetCommitRequestData request) {
        var commits = new HashMap<TopicPartition, Commit>();
        for (OffsetCommitRequestTopic topic : request.topics()) {
            for (OffsetCommitRequestPartition commit : topic.partitions()) {
                String note = Objects.requireNonNullElse(commit.committedMetadata(), "");

                long offset = commit.committedOffset();
                if (commit.partitionIndex() < 0
                        || offset < ListOffsetsRequest.EARLIEST_TIMESTAMP
                        || offset >= 1L << 61) {
                    throw new InvalidRequestException("Partitions and offsets count from 0.");
                }
                Names.require(topic.name());
                commits.put(new TopicPartition(topic.name(), commit.partitionIndex()), new Commit(offset, note));
            }
        }
        return commits;
    }

    static OffsetCommitResponseData answerTo(OffsetCommitRequestData request, Map<TopicPartition, Errors> objections) {
        OffsetCommitResponseData answer = OffsetCommitRequest.getErrorResponse(request, Errors.NONE);
        answer.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(part -> part.setErrorCode(objections
                                .getOrDefault(new TopicPartition(topic.name(), part.partitionIndex()), Errors.NONE)
                                .code())));
        return answer;
    }

    /** Whether it says that a partition does not exist, or that the app may not read it. */
    static boolean isUnreadable(Throwable error) {
        ApiException cause = KafkaErrors.asKafkas(error);
        return cause instanceof UnknownTopicOrPartitionException || cause instanceof TopicAuthorizationException;
    }

    static boolean isMisnamed(Throwable error) {
        return KafkaErrors.asKafkas(error) instanceof InvalidTopicException;
    }

    /** None if it asks for all that the group has, as only tools do. */
    static List<TopicPartition> partitionsIn(OffsetFetchRequestGroup asked) {
        return asked.topics() == null
                ? List.of()
                : asked.topics().stream()
                        .flatMap(topic -> topic.partitionIndexes().stream()
                                .filter(index -> index >= 0)
                                .map(index -> new TopicPartition(topic.name(), index)))
                        .toList();
    }

    static OffsetFetchResponseGroup answerTo(OffsetFetchRequestGroup asked, Resumed resumed) {
        var wanted = new LinkedHashMap<String, List<Integer>>();
        if (asked.topics() == null) {
            resumed.bookmarks
                    .byPartition()
                    .keySet()
                    .forEach(known -> wanted.computeIfAbsent(known.topic(), _ -> new ArrayList<>())
                            .add(known.partition()));
        } else {
            asked.topics()
                    .forEach(topic -> wanted.computeIfAbsent(topic.name(), _ -> new ArrayList<>())
                            .addAll(topic.partitionIndexes()));
        }
        var answer = new OffsetFetchResponseGroup().setGroupId(asked.groupId());
        wanted.forEach((topic, indexes) -> answer.topics()
                .add(new OffsetFetchResponseTopics()
                        .setName(topic)
                        .setPartitions(indexes.stream()
                                .map(index -> offsetOf(resumed, topic, index).setPartitionIndex(index))
                                .toList())));
        return answer;
    }

    private static OffsetFetchResponsePartitions offsetOf(Resumed resumed, String topic, int index) {
        Bookmark bookmark = index < 0 ? null : resumed.bookmarks.byPartition().get(new TopicPartition(topic, index));
        var answer = new OffsetFetchResponsePartitions();
        return bookmark == null
                ? answer.setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET).setMetadata("")
                : answer.setCommittedOffset(bookmark.nextOffset()).setMetadata(bookmark.note());
    }
}
