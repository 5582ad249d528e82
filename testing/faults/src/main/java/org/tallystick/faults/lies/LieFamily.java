package org.tallystick.faults.lies;

import java.util.LinkedHashMap;
import java.util.Map;

/** One family of lies. Each family sees what the one before it left. */
public abstract class LieFamily implements Behaviour {
    final Liar liar;
    final LiarHost host;
    final Dice dice;
    final Knowledge known;
    final Forger forger;

    LieFamily(Liar liar) {
        this.liar = liar;
        host = liar.host;
        dice = host.dice();
        known = host.knowledge();
        forger = liar.forger;
    }

    /** A chance to lie without waiting for the honest code to say something. */
    void improvise() {}

    /** A map that forgets its oldest entries, since a real liar may go on for hours. */
    static <K, V> Map<K, V> recent(int capacity) {
        return new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > capacity;
            }
        };
    }
}
