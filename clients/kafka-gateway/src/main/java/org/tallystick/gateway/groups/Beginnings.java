package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;

/**
 * Follows each partition in which a member has been told of no offset, until it has begun there. Only connections that have {@link
 * NamingRound named the group} count. It has no thread or clock. Thread-safe.
 *
 * <p>To look up the end shows nothing, as a consumer that begins at the start may do that too. A fetch from an offset that has been looked up does.
 */
final class Beginnings {
    static final long NONE = -1;

    private static final int MAX_PARTITIONS = 32_768;

    /**
     * @param member the ID of the partition's owner
     * @param showsLatest false at an end of 0 that it has also looked up as the start
     * @param skips whether its group had begun at an earlier end, so that it must go back there
     */
    record Beginning(TopicPartition partition, String member, boolean isAtTheEnd, boolean showsLatest, boolean skips) {}

    record Owner(String group, String member) {}

    private record Key(String group, TopicPartition partition) {}

    /** What one connection has been told of a partition. */
    private static final class Lookups {
        long firstEnd = NONE;
        long lastEnd = NONE;
        long other = NONE;

        boolean isAnEnd(long offset) {
            return firstEnd != NONE && firstEnd <= offset && offset <= lastEnd;
        }
    }

    private static final class Watch {
        final String member;
        final int generation;
        final long earlierEnd;
        final Map<Long, Lookups> byConnection = new HashMap<>(2);
        boolean hasBegun;
        boolean isWithheld;

        Watch(String member, int generation, long earlierEnd) {
            this.member = member;
            this.generation = generation;
            this.earlierEnd = earlierEnd;
        }
    }

    private final SequencedMap<Key, Watch> watches = new LinkedHashMap<>();

    /** Whether this member has yet to begin there, and has not been told so in this generation. Another's start says nothing of its setting. */
    synchronized boolean isToBeTold(String group, int generation, String member, TopicPartition partition) {
        Watch watch = watches.get(new Key(group, partition));
        return watch == null || !watch.member.equals(member) || (!watch.hasBegun && watch.generation != generation);
    }

    /** @param isPresent of a member's ID. A static member that restarts has a new one, in the same generation */
    synchronized boolean wasToldIn(
            int generation, String group, TopicPartition partition, Predicate<String> isPresent) {
        Watch watch = watches.get(new Key(group, partition));
        return watch != null && watch.generation == generation && isPresent.test(watch.member);
    }

    /** The members that have been told of no offset in one of these, and have not been seen to look one up. */
    synchronized Set<Owner> unseenIn(Set<TopicPartition> partitions) {
        return watches.entrySet().stream()
                .filter(its -> !its.getValue().hasBegun
                        && its.getValue().byConnection.isEmpty()
                        && partitions.contains(its.getKey().partition))
                .map(its -> new Owner(its.getKey().group, its.getValue().member))
                .collect(Collectors.toSet());
    }

    /** @param earlierEnd where the group has begun if its setting is {@code latest}, or {@link #NONE} */
    synchronized void onToldOfNone(
            String group, int generation, String member, TopicPartition partition, long earlierEnd) {
        watches.putLast(new Key(group, partition), new Watch(member, generation, earlierEnd));
        if (watches.size() > MAX_PARTITIONS) {
            watches.pollFirstEntry();
        }
    }

    /** Returns whether that is an end at which the group may be about to begin. */
    synchronized boolean onLookedUp(
            String group, long connection, TopicPartition partition, long offset, boolean isTheEnd) {
        Watch watch = watches.get(new Key(group, partition));
        if (watch == null || offset < 0 || (watch.hasBegun && !watch.byConnection.containsKey(connection))) {
            return false;
        }
        Lookups its = watch.byConnection.computeIfAbsent(connection, _ -> new Lookups());
        if (isTheEnd) {
            its.firstEnd = its.firstEnd == NONE ? offset : its.firstEnd;
            its.lastEnd = offset;
        } else {
            its.other = offset;
        }
        return isTheEnd;
    }

    /** For a client that fetches on a connection of its own. Should it fetch on this one after all, that has the last word. */
    synchronized Optional<Beginning> beginAt(String group, long connection, TopicPartition partition, long offset) {
        Watch watch = watches.get(new Key(group, partition));
        return watch == null ? Optional.empty() : begin(watch, watch.byConnection.get(connection), partition, offset);
    }

    synchronized Optional<Beginning> onFetch(String group, long connection, TopicPartition partition, long offset) {
        Watch watch = watches.get(new Key(group, partition));
        return watch == null
                ? Optional.empty()
                : begin(watch, watch.byConnection.remove(connection), partition, offset);
    }

    /** Java's client commits the end that it has looked up, also before it has fetched. */
    synchronized Optional<Beginning> onCommit(String group, TopicPartition partition, long offset) {
        Watch watch = watches.get(new Key(group, partition));
        return watch == null || watch.hasBegun
                ? Optional.empty()
                : watch.byConnection.values().stream()
                        .filter(its -> its.isAnEnd(offset))
                        .findFirst()
                        .flatMap(its -> begin(watch, its, partition, offset));
    }

    private static Optional<Beginning> begin(
            Watch watch, @Nullable Lookups its, TopicPartition partition, long offset) {
        if (its == null || offset < 0 || !(its.isAnEnd(offset) || offset == its.other)) {
            // It has its offset from its app, and has at most measured its lag.
            return Optional.empty();
        }
        boolean isAtTheEnd = its.isAnEnd(offset);
        boolean skips = isAtTheEnd && watch.earlierEnd != NONE && watch.earlierEnd < offset;
        watch.hasBegun = true;
        watch.isWithheld |= skips;
        watch.byConnection.values().removeIf(others -> !others.equals(its));
        boolean showsLatest = isAtTheEnd && (offset > 0 || offset != its.other);
        return Optional.of(new Beginning(partition, watch.member, isAtTheEnd, showsLatest, skips));
    }

    /** Whether its owner has begun too far on, and has yet to join again. */
    synchronized boolean isWithheld(String group, TopicPartition partition) {
        Watch watch = watches.get(new Key(group, partition));
        return watch != null && watch.isWithheld;
    }

    synchronized void onAssigned(String group, int generation) {
        watches.entrySet()
                .removeIf(its -> its.getValue().isWithheld
                        && its.getValue().generation != generation
                        && its.getKey().group.equals(group));
    }

    synchronized void forget(String group) {
        watches.keySet().removeIf(key -> key.group.equals(group));
    }
}
