package org.tallystick.bench.schedule;

import java.util.SplittableRandom;

/** Derives an independent source of randomness for each choice, so that no choice depends on who makes the others. */
final class Seeds {
    enum Use {
        TOPIC_NAME,
        TOPIC_RANKS,
        PUBLISHER_RANKS,
        PARTITION_RANKS,
        PUBLISHER_HOME,
        SUBSCRIBER_HOME,
        MESSAGES,
        PAYLOAD
    }

    static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private Seeds() {}

    static long derive(long seed, Use use, long index) {
        return mix(mix(mix(seed) + use.ordinal()) + index);
    }

    static SplittableRandom random(long seed, Use use, long index) {
        return new SplittableRandom(derive(seed, use, index));
    }

    /** The finalizer of SplitMix64. */
    static long mix(long value) {
        long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }
}
