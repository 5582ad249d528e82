package org.tallystick.simulator;

import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;

/** The options of one seed's run. */
record Mix(int groups, Set<Variant> variants) {
    /** Adds each variant to one seed in four, and further groups to one in five. */
    Mix withMoreDrawnBy(long seed) {
        // Negated, so that the draws do not follow the run's own.
        var random = new SplittableRandom(~seed);
        int drawnGroups = random.nextInt(5) == 0 ? random.nextInt(2, 4) : 1;
        Set<Variant> drawn = EnumSet.noneOf(Variant.class);
        for (Variant variant : Variant.values()) {
            if (random.nextInt(4) == 0 || variants.contains(variant)) {
                drawn.add(variant);
            }
        }
        return new Mix(Math.max(groups, drawnGroups), drawn);
    }
}
