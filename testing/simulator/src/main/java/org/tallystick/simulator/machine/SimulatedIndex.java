package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.tallystick.faults.lies.Dice;
import org.tallystick.storage.device.KeyValueStore;

/** A sorted map in memory that keeps, across a crash, no more than {@link KeyValueStore} promises. */
public final class SimulatedIndex implements KeyValueStore {
    private final PowerSupply power;
    private final TreeMap<byte[], byte[]> current = new TreeMap<>(Arrays::compareUnsigned);
    private final TreeMap<byte[], byte[]> flushed = new TreeMap<>(Arrays::compareUnsigned);
    private final List<List<Entry>> unflushed = new ArrayList<>();

    public SimulatedIndex() {
        this(new PowerSupply());
    }

    SimulatedIndex(PowerSupply power) {
        this.power = power;
    }

    @Override
    public void scan(byte[] from, BiPredicate<byte[], byte[]> visitor) {
        for (Map.Entry<byte[], byte[]> entry : current.tailMap(from).entrySet()) {
            if (!visitor.test(entry.getKey().clone(), entry.getValue().clone())) {
                return;
            }
        }
    }

    @Override
    public void write(List<Entry> entries) {
        power.draw();
        entries.forEach(entry -> current.compute(entry.key(), (_, _) -> entry.value()));
        unflushed.add(List.copyOf(entries));
    }

    @Override
    public void flush() {
        power.draw();
        keepFirst(unflushed.size());
    }

    private void keepFirst(int writes) {
        unflushed
                .subList(0, writes)
                .forEach(write -> write.forEach(entry -> flushed.compute(entry.key(), (_, _) -> entry.value())));
        unflushed.clear();
    }

    @Override
    public void clear() {
        power.draw();
        current.clear();
        flushed.clear();
        unflushed.clear();
    }

    @Override
    public void close() {}

    long sizeBytes() {
        return current.entrySet().stream()
                .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
                .sum();
    }

    public void crash(Dice dice) {
        keepFirst(dice.nextInt(unflushed.size() + 1));
        if (dice.chance(0.05)) {
            flushed.clear();
        }
        current.clear();
        current.putAll(flushed);
    }

    /** Flips one bit in some value. */
    boolean rot(Dice dice) {
        List<byte[]> keys = current.keySet().stream()
                .filter(key -> current.getOrDefault(key, new byte[0]).length > 0)
                .toList();
        if (keys.isEmpty()) {
            return false;
        }
        byte[] key = dice.oneOf(keys);
        byte[] value = Objects.requireNonNull(current.get(key)).clone();
        value[dice.nextInt(value.length)] ^= (byte) (1 << dice.nextInt(8));
        current.put(key, value);
        flushed.replace(key, value);
        return true;
    }

    SimulatedIndex copy() {
        return copyOn(power);
    }

    /** For another machine. */
    SimulatedIndex copyOn(PowerSupply itsPower) {
        var copy = new SimulatedIndex(itsPower);
        copy.current.putAll(current);
        copy.flushed.putAll(current);
        return copy;
    }
}
