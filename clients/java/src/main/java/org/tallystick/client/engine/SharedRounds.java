package org.tallystick.client.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bounds the work for callers who ask the same thing faster than it is answered. Two rounds may be under way, and all further callers
 * share the next. So each gets the answer of a round that began after its call.
 */
final class SharedRounds<K, V> {
    private static final int MAX_UNDER_WAY = 2;

    private final Function<K, CompletableFuture<V>> round;
    private final Map<K, Integer> underWay = new HashMap<>(0);
    private final Map<K, CompletableFuture<V>> next = new HashMap<>(0);

    SharedRounds(Function<K, CompletableFuture<V>> round) {
        this.round = round;
    }

    CompletableFuture<V> ask(K key) {
        CompletableFuture<V> result = next.computeIfAbsent(key, any -> new CompletableFuture<>());
        proceed(key);
        return result;
    }

    private void proceed(K key) {
        CompletableFuture<V> result = underWay.getOrDefault(key, 0) < MAX_UNDER_WAY ? next.remove(key) : null;
        if (result == null) {
            return;
        }
        underWay.merge(key, 1, Integer::sum);
        round.apply(key).whenComplete((value, error) -> {
            underWay.computeIfPresent(key, (any, count) -> count == 1 ? null : count - 1);
            proceed(key);
            if (error == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(error);
            }
        });
    }
}
