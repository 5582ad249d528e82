package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Records;

/**
 * A request can arrive long after its client has given its connection up. So a consumer's commit is not taken on an older connection
 * than its last one for that partition, which it would undo. Only the coordinator's thread calls it.
 */
final class CommitOrder {
    /** About 4 MiB. Those that were committed the longest ago are forgotten. */
    static final int MAX_ENTRIES = 32_768;

    private record Key(long consumer, TopicPartition partition) {}

    private final SequencedMap<Key, Long> lastConnections = new LinkedHashMap<>();

    /** If it returns true, the commit counts as made. */
    boolean admit(OffsetCommitRequestData request, Collection<TopicPartition> partitions, long connection) {
        if (request.memberId().isEmpty()) {
            // Nothing tells consumers apart that have not joined. Different processes have the same default client ID.
            return true;
        }
        var names = new ByteWriter().string(request.groupId()).string(request.memberId());
        long consumer = Records.hashOf(names.toArray()).a();
        List<Key> keys = partitions.stream()
                .map(partition -> new Key(consumer, partition))
                .toList();
        if (keys.stream().anyMatch(key -> lastConnections.getOrDefault(key, connection) > connection)) {
            return false;
        }
        for (Key key : keys) {
            lastConnections.putLast(key, connection);
            if (lastConnections.size() > MAX_ENTRIES) {
                lastConnections.pollFirstEntry();
            }
        }
        return true;
    }
}
