package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;

/**
 * Finds out which groups begin at a partition's end. No request says so: a consumer that is told of no offset looks the start or the end up
 * on another connection, which names no group, and fetches there. It has no thread or clock. Thread-safe.
 *
 * <p>To look up the end shows nothing, as a consumer that begins at the start may do that too. A fetch from it does. Groups whose consumers
 * have one {@link ClientName} are told in turn. If they cannot be, nothing counts until as many have begun as were told.
 * Any client of that name may be the group's, so the lowest offset counts at which one has begun. No end counts
 * while a connection has looked up nothing but the start and has yet to fetch, since the group would skip its backlog if that is its member.
 * It has one turn for that, because a monitor never fetches.
 */
final class StartWatch {
    /** How long a consumer may take to begin, before another group of its name is told. */
    static final long TURN_MILLIS = 2000;

    /** A consumer that looks nothing up for so long has an offset from its app. */
    private static final long WATCH_MILLIS = 30_000;

    private static final int MAX_ENTRIES = 32_768;

    record Beginning(String group, TopicPartition partition, long offset, boolean mayBeAtTheEnd) {}

    private record Reader(String group, TopicPartition partition) {}

    /** What one connection has been told of a partition. Each offset is negative if it has not asked for it. */
    private static final class Lookups {
        long end = -1;
        long other = -1;
        boolean hasBegun;

        boolean isAboutToBeginBelow(long offset) {
            return !hasBegun && end < 0 && 0 <= other && other < offset;
        }
    }

    /** The groups of one client name that have been told of no offset in one partition, and what has been looked up since. */
    private static final class Round {
        final Map<String, Integer> generationsByGroup = new HashMap<>(2);
        final Map<Long, Lookups> byConnection = new HashMap<>(2);
        long toldAtMillis;
        long activeAtMillis;
        int beginners;
        long lowest = Long.MAX_VALUE;
        boolean hasAnyAtTheEnd;
        boolean isSettled;

        /** When it was first seen to have enough beginners, and yet to be unsettled. */
        long heldUpAtMillis = Long.MAX_VALUE;

        boolean isInItsTurn(long nowMillis) {
            return nowMillis - toldAtMillis < TURN_MILLIS;
        }
    }

    private final Map<ClientName, Map<TopicPartition, Round>> rounds = new HashMap<>();

    /** The generation in which each has begun. */
    private final SequencedMap<Reader, Integer> begun = new LinkedHashMap<>();

    /** Whether no other group of that client name is about to begin in one of these. */
    synchronized boolean isTurnOf(
            String group, ClientName client, Collection<TopicPartition> partitions, long nowMillis) {
        return partitions.stream()
                .map(partition -> roundOf(client, partition))
                .noneMatch(round -> round != null
                        && !round.isSettled
                        && round.isInItsTurn(nowMillis)
                        && !round.generationsByGroup.containsKey(group));
    }

    /** Call it before a member is told that its group has no offset in these. */
    synchronized void onToldOfNone(
            String group, int generation, ClientName client, Collection<TopicPartition> partitions, long nowMillis) {
        int room = MAX_ENTRIES - rounds.values().stream().mapToInt(Map::size).sum();
        for (TopicPartition partition : partitions) {
            if (!begun.containsKey(new Reader(group, partition)) && room-- > 0) {
                Round round = rounds.computeIfAbsent(client, _ -> new HashMap<>())
                        .compute(partition, (_, last) -> last == null || last.isSettled ? new Round() : last);
                round.generationsByGroup.put(group, generation);
                round.toldAtMillis = nowMillis;
                round.activeAtMillis = nowMillis;
            }
        }
    }

    synchronized boolean watches(ClientName client) {
        return rounds.containsKey(client);
    }

    synchronized boolean hasBegunIn(int generation, String group, TopicPartition partition) {
        return Objects.equals(begun.get(new Reader(group, partition)), generation);
    }

    /** @param end negative if the look-up has failed */
    synchronized List<Beginning> onEndLookedUp(
            ClientName client, long connection, TopicPartition partition, long end, long nowMillis) {
        Round round = roundOf(client, partition);
        if (round == null) {
            return List.of();
        }
        if (!round.isSettled) {
            round.activeAtMillis = nowMillis;
        }
        round.byConnection.computeIfAbsent(connection, _ -> new Lookups()).end = end;
        // Nothing lies before this end, so it takes no fetch to show that the group may go on there.
        return end == 0 ? onFetch(client, connection, partition, 0) : settleIfKnown(round, partition);
    }

    /** For the start, or a time. */
    synchronized void onOtherLookedUp(ClientName client, long connection, TopicPartition partition, long offset) {
        Round round = roundOf(client, partition);
        if (round != null) {
            round.byConnection.computeIfAbsent(connection, _ -> new Lookups()).other = offset;
        }
    }

    /** For a client that may fetch on another connection than it looks up on, as kafkajs does. */
    synchronized List<Beginning> onFetchOnAnyConnection(ClientName client, TopicPartition partition, long offset) {
        Round round = roundOf(client, partition);
        return round == null
                ? List.of()
                : round.byConnection.entrySet().stream()
                        .filter(its -> !its.getValue().hasBegun
                                && (its.getValue().end == offset || its.getValue().other == offset))
                        .findFirst()
                        .map(its -> onFetch(client, its.getKey(), partition, offset))
                        .orElse(List.of());
    }

    synchronized List<Beginning> onFetch(ClientName client, long connection, TopicPartition partition, long offset) {
        Round round = roundOf(client, partition);
        Lookups its = round == null ? null : round.byConnection.get(connection);
        if (round == null || its == null || its.hasBegun || offset < 0) {
            return List.of();
        }
        if (offset != its.end && offset != its.other) {
            // It was reading already, and has only measured its lag.
            round.byConnection.remove(connection);
            return settleIfKnown(round, partition);
        }
        its.hasBegun = true;
        round.beginners++;
        round.lowest = Math.min(round.lowest, offset);
        round.hasAnyAtTheEnd |= offset == its.end;
        return round.isSettled ? beginningsIn(round, partition) : settleIfKnown(round, partition);
    }

    private List<Beginning> settleIfKnown(Round round, TopicPartition partition) {
        if (round.isSettled
                || round.beginners < round.generationsByGroup.size()
                || (round.hasAnyAtTheEnd
                        && round.byConnection.values().stream()
                                .anyMatch(its -> its.isAboutToBeginBelow(round.lowest)))) {
            return List.of();
        }
        return settle(round, partition);
    }

    private List<Beginning> settle(Round round, TopicPartition partition) {
        round.isSettled = true;
        round.generationsByGroup.forEach((group, generation) -> begun.put(new Reader(group, partition), generation));
        while (begun.size() > MAX_ENTRIES) {
            begun.pollFirstEntry();
        }
        return beginningsIn(round, partition);
    }

    private static List<Beginning> beginningsIn(Round round, TopicPartition partition) {
        return round.generationsByGroup.keySet().stream()
                .map(group -> new Beginning(group, partition, round.lowest, round.hasAnyAtTheEnd))
                .toList();
    }

    private @Nullable Round roundOf(ClientName client, TopicPartition partition) {
        return rounds.getOrDefault(client, Map.of()).get(partition);
    }

    synchronized void forget(String group) {
        begun.keySet().removeIf(reader -> reader.group.equals(group));
        rounds.values().forEach(its -> its.values().removeIf(round -> round.generationsByGroup.containsKey(group)));
    }

    synchronized List<Beginning> onTime(long nowMillis) {
        var starts = new ArrayList<Beginning>();
        rounds.values()
                .forEach(its -> its.forEach((partition, round) -> {
                    if (!round.isSettled && round.beginners >= round.generationsByGroup.size()) {
                        round.heldUpAtMillis = Math.min(round.heldUpAtMillis, nowMillis);
                        if (nowMillis - round.heldUpAtMillis >= TURN_MILLIS) {
                            starts.addAll(settle(round, partition));
                        }
                    }
                }));
        rounds.values().forEach(its -> its.values().removeIf(round -> nowMillis - round.activeAtMillis > WATCH_MILLIS));
        rounds.values().removeIf(Map::isEmpty);
        return starts;
    }
}
