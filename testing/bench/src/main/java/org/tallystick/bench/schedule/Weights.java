package org.tallystick.bench.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.random.RandomGenerator;

/** A choice among numbered things, each with its own probability. */
public final class Weights {
    private final double[] cumulative;

    public Weights(double[] weights) {
        cumulative = weights.clone();
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    /** Rank k has weight k^-exponent, and the ranks are dealt at random. */
    static Weights shuffledZipf(int count, double exponent, RandomGenerator random) {
        var weights = new ArrayList<Double>(count);
        for (int rank = 1; rank <= count; rank++) {
            weights.add(StrictMath.pow(rank, -exponent));
        }
        Collections.shuffle(weights, random);
        return new Weights(weights.stream().mapToDouble(Double::doubleValue).toArray());
    }

    double probability(int index) {
        return (cumulative[index] - (index == 0 ? 0 : cumulative[index - 1])) / total();
    }

    public int draw(RandomGenerator random) {
        double point = random.nextDouble() * total();
        int low = 0;
        int high = cumulative.length - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cumulative[middle] > point) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private double total() {
        return cumulative[cumulative.length - 1];
    }
}
