package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Commit;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Records;

/**
 * A request can arrive long after its client has given its connection up. So a consumer's commit is not taken on an older connection
 * than its last one for that partition, which it would undo. Only the coordinator's thread calls it.
 */
final class CommitOrder {
    /** About 5 MiB. Those that were committed the longest ago are forgotten. */
    static final int MAX_ENTRIES = 32_768;

    private record Key(long consumer, TopicPartition partition) {}

    /** @param toldOn an older connection on which the offset has been asked for since, or 0 */
    private record Last(long connection, long offset, long toldOn) {}

    private final SequencedMap<Key, Last> lastCommits = new LinkedHashMap<>();

    /** Unless it throws an error that clients retry, the commit counts as made. A client that has given the connection up hears nothing. */
    void admit(OffsetCommitRequestData request, Map<TopicPartition, Commit> commits, Caller caller) {
        long consumer = consumerOf(request.groupId(), request.memberId(), caller);
        commits.forEach((partition, commit) -> {
            Last last = lastCommits.get(new Key(consumer, partition));
            if (last != null) {
                requireLater(last, commit.offset(), caller);
            }
        });
        commits.forEach((partition, commit) -> {
            lastCommits.putLast(
                    new Key(consumer, partition), new Last(caller.connection().number(), commit.offset(), 0));
            if (lastCommits.size() > MAX_ENTRIES) {
                lastCommits.pollFirstEntry();
            }
        });
    }

    private static void requireLater(Last last, long offset, Caller caller) {
        long connection = caller.connection().number();
        boolean goesOnFromIt = connection == last.toldOn && offset >= last.offset;
        if (connection < last.connection && !goesOnFromIt) {
            caller.connection().close().run();
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
        }
        if (connection > last.connection && !caller.followsAnAnswer() && offset != last.offset) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
    }

    /** Processes share their default client ID. One that takes a partition over from a younger one first asks for its offset. */
    void onTold(String group, Collection<TopicPartition> partitions, Caller caller) {
        long consumer = consumerOf(group, "", caller);
        long connection = caller.connection().number();
        partitions.forEach(partition -> lastCommits.computeIfPresent(
                new Key(consumer, partition),
                (_, last) -> connection < last.connection ? new Last(last.connection, last.offset, connection) : last));
    }

    /** One that has not joined goes by its client ID. */
    private static long consumerOf(String group, String member, Caller caller) {
        var names = new ByteWriter().string(group).string(member).string(member.isEmpty() ? caller.clientId() : "");
        return Records.hashOf(names.toArray()).a();
    }
}
