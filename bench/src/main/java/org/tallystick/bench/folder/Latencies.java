package org.tallystick.bench.folder;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A mergeable histogram of latencies, precise to 1%, in which a sample may be infinite. Not thread-safe. */
public final class Latencies {
    private final Histogram finite;
    private long infinite;

    public Latencies() {
        this(new Histogram(2));
    }

    private Latencies(Histogram finite) {
        this.finite = finite;
    }

    public void record(long micros) {
        finite.recordValue(micros);
    }

    /** Counts as infinite as many samples as are missing from the number expected. */
    public void expect(long samples) {
        infinite = Math.max(0, samples - finite.getTotalCount());
    }

    public Latencies add(Latencies other) {
        finite.add(other.finite);
        infinite += other.infinite;
        return this;
    }

    public long finiteCount() {
        return finite.getTotalCount();
    }

    public long infiniteCount() {
        return infinite;
    }

    public long count() {
        return finiteCount() + infinite;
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
