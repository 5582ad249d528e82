package org.tallystick.simulator.world;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.tallystick.config.KeyMemory;
import org.tallystick.ledger.crypto.Digest;

/** One app's folder of keys, which outlasts its processes. */
final class SimulatedKeyMemory implements KeyMemory {
    private final Map<Digest, byte[]> values = new HashMap<>();

    @Override
    public Optional<byte[]> load(Digest name) {
        return Optional.ofNullable(values.get(name));
    }

    @Override
    public void store(Digest name, byte[] value) {
        values.put(name, value);
    }
}
