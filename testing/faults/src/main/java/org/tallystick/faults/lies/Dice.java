package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of chance of a simulation, or of a liar. */
public final class Dice implements RandomGenerator {
    private final RandomGenerator random;

    public Dice(long seed) {
        this(new SplittableRandom(seed));
    }

    /** Thread-safe if {@code random} is. */
    public Dice(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean chance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** Exponentially distributed, like the gaps between independent arrivals. */
    public long around(long mean) {
        return 1 + (long) (-mean * StrictMath.log(1 - nextDouble()));
    }

    /** Every order of magnitude between the bounds is equally likely. */
    public long anyScale(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    public <T> List<T> shuffled(Collection<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, this);
        return copy;
    }

    /** Keeps each item with the given probability. */
    public <T> List<T> someOf(Collection<T> items, double probability) {
        return items.stream().filter(_ -> chance(probability)).toList();
    }

    public byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        nextBytes(bytes);
        return bytes;
    }
}
