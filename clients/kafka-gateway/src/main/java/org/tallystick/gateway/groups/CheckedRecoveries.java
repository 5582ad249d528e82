package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.Objects;
import org.tallystick.client.CommitFacts;
import org.tallystick.client.model.TopicPartition;

/**
 * For each group and partition, the last recovery whose log is known to be read on a connection. A tool that asks for the group's offsets
 * shows nothing of its members. Thread-safe.
 */
final class CheckedRecoveries {
    private static final int MAX_ENTRIES = 40_000;
    private static final long ANY_CONNECTION = -1;

    private record Reader(long group, TopicPartition partition, long connection) {}

    private final LinkedHashMap<Reader, Integer> checked = new LinkedHashMap<>();

    synchronized boolean readsLogOf(String group, TopicPartition partition, long connection, int recovery) {
        return Objects.equals(checked.get(new Reader(ConsumerTrace.hashOf(group), partition, connection)), recovery);
    }

    synchronized void onChecked(String group, TopicPartition partition, long connection, int recovery) {
        checked.put(new Reader(ConsumerTrace.hashOf(group), partition, connection), recovery);
        checked.put(new Reader(ConsumerTrace.hashOf(group), partition, ANY_CONNECTION), recovery);
        while (checked.size() > MAX_ENTRIES) {
            checked.pollFirstEntry();
        }
    }

    /** Of a bare offset. A consumer that runs through a recovery goes on committing its old one, which shows nothing of the new log. */
    int recoveryOfCommit(String group, TopicPartition partition, int stored, boolean isSameOffset, int last) {
        return isSameOffset
                        && stored != CommitFacts.UNKNOWN_RECOVERY
                        && !readsLogOf(group, partition, ANY_CONNECTION, last)
                ? stored
                : Math.max(stored, last);
    }
}
