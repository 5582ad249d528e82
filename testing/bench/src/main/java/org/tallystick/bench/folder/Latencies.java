package org.tallystick.bench.folder;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A mergeable histogram of latencies, precise to 1%, in which a sample may be infinite. Not thread-safe. */
public final class Latencies {
    private final Histogram finite;
    private long expected;

    public Latencies() {
        this(new Histogram(2));
    }

    private Latencies(Histogram finite) {
        this.finite = finite;
    }

    public void record(long micros) {
        finite.recordValue(micros);
    }

    /** Adds to the number of samples there should be. Those that are never recorded count as infinite. */
    public void expect(long samples) {
        expected += samples;
    }

    public Latencies add(Latencies other) {
        expected = count() + other.count();
        finite.add(other.finite);
        return this;
    }

    public long finiteCount() {
        return finite.getTotalCount();
    }

    public long infiniteCount() {
        return count() - finiteCount();
    }

    public long count() {
        return Math.max(expected, finiteCount());
    }

    /** The smallest latency that this share of the samples does not exceed: NaN if there are none, perhaps infinite. */
    public double percentileMs(double percent) {
        if (count() == 0) {
            return Double.NaN;
        }
        long rank = Math.max(1, (long) Math.ceil(percent * count() / 100 - 1e-9));
        long seen = 0;
        for (var step : finite.recordedValues()) {
            seen += step.getCountAtValueIteratedTo();
            if (seen >= rank) {
                return step.getValueIteratedTo() / 1000.0;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /** The finite samples, in microseconds, in HdrHistogram's compressed form and Base64. */
    public String encodeFinite() {
        ByteBuffer buffer = ByteBuffer.allocate(finite.getNeededByteBufferCapacity());
        int length = finite.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    public static Latencies decode(String encoded) {
        try {
            return new Latencies(Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0));
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("A histogram in the results is damaged.", e);
        }
    }
}
