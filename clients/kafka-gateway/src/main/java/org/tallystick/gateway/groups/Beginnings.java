package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;

/**
 * Follows each partition in which a member has been told of no offset, until it has begun there. It has no thread or clock. Thread-safe.
 *
 * <p>A look-up is no beginning, since monitors and consumers that measure their lag make those too. A member has begun when its client ID
 * fetches from an offset that it has looked up on a connection that has {@link NamingRound named the group}. That says nothing of any other
 * partition.
 */
final class Beginnings {
    static final long NONE = -1;

    private static final int MAX_PARTITIONS = 32_768;
    private static final int MAX_CONNECTIONS = 32;

    /**
     * A member that has been told of no offset in a partition.
     *
     * @param earlierEnd where its group has begun there if its setting is {@code latest}, or {@link #NONE}
     */
    record Owner(
            String group, int generation, String member, String clientId, TopicPartition partition, long earlierEnd) {
        boolean wouldSkipFrom(long offset) {
            return earlierEnd != NONE && earlierEnd < offset;
        }
    }

    /**
     * @param offset the lowest from which it has read
     * @param skips whether it has begun beyond the earlier end, so that it must go back there
     */
    record Beginning(Owner owner, long offset, boolean isAtTheEnd, boolean skips) {}

    /** What one connection has done in a partition. */
    private static final class Visit {
        long firstEnd = NONE;
        long lastEnd = NONE;
        long other = NONE;
        long lowestFetch = Long.MAX_VALUE;
        boolean fetchesElsewhere;

        boolean isAnEnd(long offset) {
            return firstEnd != NONE && firstEnd <= offset && offset <= lastEnd;
        }

        boolean hasLookedUp() {
            return firstEnd != NONE || other != NONE;
        }
    }

    private static final class Watch {
        final Owner owner;
        final SequencedMap<Long, Visit> visits = new LinkedHashMap<>(2);
        boolean hasBegun;
        long withheldFrom = NONE;

        /** The lowest offset from which it has read, if it has begun at an end. */
        long readFrom = NONE;

        Watch(Owner owner) {
            this.owner = owner;
        }

        boolean mayBeOn(ReadingConnection connection) {
            return owner.clientId.equals(connection.clientId())
                    && (connection.group() == null || owner.group.equals(connection.group()));
        }

        Visit visitOf(ReadingConnection connection) {
            Visit visit = visits.getOrDefault(connection.number(), new Visit());
            visits.putLast(connection.number(), visit);
            if (visits.size() > MAX_CONNECTIONS) {
                // Any number of strangers may be fetching under the same client ID.
                visits.values().removeIf(other -> !other.equals(visit) && !other.hasLookedUp());
            }
            if (visits.size() > MAX_CONNECTIONS) {
                visits.pollFirstEntry();
            }
            return visit;
        }
    }

    /** By partition and group. */
    private final SequencedMap<TopicPartition, Map<String, Watch>> watches = new LinkedHashMap<>();

    private int count;

    private Stream<Watch> watchesIn(TopicPartition partition) {
        return watches.getOrDefault(partition, Map.of()).values().stream();
    }

    private @Nullable Watch watchOf(String group, TopicPartition partition) {
        return watches.getOrDefault(partition, Map.of()).get(group);
    }

    /** Whether this member has yet to begin there, and has not been told so in this generation. Another's start says nothing of its setting. */
    synchronized boolean isToBeTold(String group, int generation, String member, TopicPartition partition) {
        Watch watch = watchOf(group, partition);
        return watch == null
                || !watch.owner.member.equals(member)
                || (!watch.hasBegun && watch.owner.generation != generation);
    }

    /** @param isPresent of a member's ID. A static member that restarts has a new one, in the same generation */
    synchronized boolean wasToldIn(
            int generation, String group, TopicPartition partition, Predicate<String> isPresent) {
        Watch watch = watchOf(group, partition);
        return watch != null && watch.owner.generation == generation && isPresent.test(watch.owner.member);
    }

    /** The members whose look-up in these partitions that may be, and that have not been seen to make one. */
    synchronized List<Owner> unseenOn(ReadingConnection connection, Collection<TopicPartition> partitions) {
        return partitions.stream()
                .flatMap(this::watchesIn)
                .filter(watch -> !watch.hasBegun
                        && watch.mayBeOn(connection)
                        && watch.visits.values().stream().noneMatch(Visit::hasLookedUp))
                .map(watch -> watch.owner)
                .toList();
    }

    synchronized void onToldOfNone(Owner owner) {
        Map<String, Watch> byGroup = watches.getOrDefault(owner.partition, new HashMap<>(2));
        count += byGroup.put(owner.group, new Watch(owner)) == null ? 1 : 0;
        watches.putLast(owner.partition, byGroup);
        while (count > MAX_PARTITIONS) {
            count -= watches.pollFirstEntry().getValue().size();
        }
    }

    /** Returns the member that may be about to begin at that offset. */
    synchronized Optional<Owner> onLookedUp(
            ReadingConnection connection, TopicPartition partition, long offset, boolean isTheEnd) {
        Watch watch = connection.group() == null ? null : watchOf(connection.group(), partition);
        if (watch == null || watch.hasBegun || offset < 0 || !watch.mayBeOn(connection)) {
            return Optional.empty();
        }
        Visit visit = watch.visitOf(connection);
        visit.fetchesElsewhere = connection.fetchesElsewhere();
        if (isTheEnd) {
            visit.firstEnd = visit.firstEnd == NONE ? offset : visit.firstEnd;
            visit.lastEnd = offset;
        } else {
            visit.other = offset;
        }
        return Optional.of(watch.owner);
    }

    synchronized List<Beginning> onFetch(ReadingConnection connection, TopicPartition partition, long offset) {
        return watchesIn(partition)
                .filter(watch -> offset >= 0 && watch.mayBeOn(connection))
                .flatMap(watch -> onFetch(watch, connection, offset).stream())
                .toList();
    }

    private static Optional<Beginning> onFetch(Watch watch, ReadingConnection connection, long offset) {
        if (!watch.hasBegun) {
            Visit own = watch.visitOf(connection);
            own.lowestFetch = Math.min(own.lowestFetch, offset);
            return begin(watch, offset, visit -> visit.equals(own) || visit.fetchesElsewhere);
        }
        if (offset >= watch.readFrom || connection.group() == null) {
            return Optional.empty();
        }
        // Its app has gone back, and would miss the rest of what lies before the end.
        watch.readFrom = offset;
        return Optional.of(new Beginning(watch.owner, offset, true, false));
    }

    /** Java's client commits the end that it has looked up, also before it has fetched. That matters only if it skips. */
    synchronized Optional<Beginning> onCommit(String group, TopicPartition partition, long offset) {
        Watch watch = watchOf(group, partition);
        return watch == null || watch.hasBegun || !watch.owner.wouldSkipFrom(offset)
                ? Optional.empty()
                : begin(watch, offset, visit -> visit.isAnEnd(offset));
    }

    /** Empty if it has its offset from its app, or if it is not clear that the member is the one who reads there. */
    private static Optional<Beginning> begin(Watch watch, long offset, Predicate<Visit> mayBeItsOwn) {
        Visit its = watch.visits.values().stream()
                .filter(mayBeItsOwn.and(visit -> visit.isAnEnd(offset) || visit.other == offset))
                .findFirst()
                .orElse(null);
        if (its == null) {
            return Optional.empty();
        }
        boolean isAtARecord = its.other == offset;
        // A member that has paused has looked up only the start, where a monitor looks up both ends.
        // So a stranger that reads at the end is not taken for it.
        if (!isAtARecord
                && watch.visits.values().stream()
                        .anyMatch(visit -> visit.other != NONE
                                && visit.other < offset
                                && visit.lowestFetch != offset
                                && (visit.firstEnd == NONE || visit.fetchesElsewhere))) {
            return Optional.empty();
        }
        long lowest = Math.min(offset, its.lowestFetch);
        boolean skips = !isAtARecord && watch.owner.wouldSkipFrom(offset) && lowest >= watch.owner.earlierEnd;
        watch.hasBegun = true;
        watch.withheldFrom = skips ? offset : NONE;
        watch.readFrom = its.isAnEnd(offset) ? lowest : NONE;
        watch.visits.clear();
        return Optional.of(new Beginning(watch.owner, lowest, its.isAnEnd(offset), skips));
    }

    /** Whether that is a member which has begun too far on, and has yet to join again. */
    synchronized boolean isWithheld(ReadingConnection connection, TopicPartition partition, long offset) {
        return watchesIn(partition).anyMatch(watch -> watch.withheldFrom == offset && watch.mayBeOn(connection));
    }

    synchronized void onAssigned(String group, int generation) {
        forget(group, watch -> watch.withheldFrom != NONE && watch.owner.generation != generation);
    }

    synchronized void forget(String group) {
        forget(group, _ -> true);
    }

    private void forget(String group, Predicate<Watch> which) {
        for (Map<String, Watch> byGroup : watches.values()) {
            Watch watch = byGroup.get(group);
            if (watch != null && which.test(watch)) {
                byGroup.remove(group);
                count--;
            }
        }
        watches.values().removeIf(Map::isEmpty);
    }
}
