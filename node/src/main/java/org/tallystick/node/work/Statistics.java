package org.tallystick.node.work;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** What a node counts, by name. The status query returns all of it. Thread-safe. */
public final class Statistics {
    private final Map<String, LongSupplier> readings = new ConcurrentHashMap<>();

    public LongAdder counter(String name) {
        var counter = new LongAdder();
        gauge(name, counter::sum);
        return counter;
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
