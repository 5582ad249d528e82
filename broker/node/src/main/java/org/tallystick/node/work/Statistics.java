package org.tallystick.node.work;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * What a node counts, by name. The status query and the metrics return all of it, so a name must never hold anything that
 * a client chooses. One that ends in {@code .N} is about member N. Thread-safe.
 */
public final class Statistics {
    private final Map<String, LongSupplier> readings = new ConcurrentHashMap<>();
    private final Set<String> totals = ConcurrentHashMap.newKeySet();

    public LongAdder counter(String name) {
        var counter = new LongAdder();
        total(name, counter::sum);
        return counter;
    }

    /** For a count that is kept elsewhere, and only rises. */
    public void total(String name, LongSupplier reading) {
        totals.add(name);
        gauge(name, reading);
    }

    public boolean isTotal(String name) {
        return totals.contains(name);
    }

    public void gauge(String name, LongSupplier reading) {
        if (readings.putIfAbsent(name, reading) != null) {
            throw new IllegalArgumentException("Two statistics are named " + name);
        }
    }

    public Map<String, Long> snapshot() {
        var values = new TreeMap<String, Long>();
        readings.forEach((name, reading) -> values.put(name, reading.getAsLong()));
        return values;
    }
}
