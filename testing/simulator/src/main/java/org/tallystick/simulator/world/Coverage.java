package org.tallystick.simulator.world;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** How often each fault, lie and milestone took place. It shows that a run did not pass by doing nothing. */
public final class Coverage {
    private final Map<Enum<?>, Long> counts = new HashMap<>();

    public void count(Enum<?> what) {
        counts.merge(what, 1L, Long::sum);
    }

    public long of(Enum<?> what) {
        return counts.getOrDefault(what, 0L);
    }

    public void add(Coverage other) {
        other.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
    }

    /** Those of the kind that took place at least once. */
    public <E extends Enum<E>> List<E> seen(Class<E> kind) {
        return Stream.of(kind.getEnumConstants()).filter(counts::containsKey).toList();
    }

    public static String nameOf(Enum<?> what) {
        return what.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
