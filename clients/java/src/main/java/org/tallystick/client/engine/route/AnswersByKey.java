package org.tallystick.client.engine.route;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What members have answered to one question, as far as their keys are still in use. A client with an old roster can hear a retired
 * key before it hears of the change. With the liars that would be more than f, so keep here whatever is counted towards a quorum.
 */
public final class AnswersByKey<T> {
    private record Answer<T>(T value, int keyEpoch) {}

    private final Route route;
    private final Map<Integer, Answer<T>> byMember = new TreeMap<>();

    public AnswersByKey(Route route) {
        this.route = route;
    }

    /** Returns true if the member had no answer here. */
    public boolean add(int member, T value) {
        return byMember.put(member, new Answer<>(value, route.keyEpochOf(member))) == null;
    }

    public int size() {
        return values().size();
    }

    public List<T> values() {
        return byMember.entrySet().stream()
                .filter(one -> route.members.has(one.getKey()))
                .filter(one -> one.getValue().keyEpoch == route.keyEpochOf(one.getKey()))
                .map(one -> one.getValue().value)
                .toList();
    }
}
