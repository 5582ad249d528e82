package org.tallystick.bench.schedule;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.Workload;

/**
 * One publisher's messages, in the order of their intended times, made up as they are asked for.
 *
 * <p>Dealing a Poisson process out at random leaves each publisher an independent Poisson process at its share of the
 * rate. So each publisher draws its own arrivals, and its schedule does not depend on which process or thread runs it.
 * A publisher that is held up needs no queue either: it only stops asking.
 */
public final class Schedule {
    private final PublisherPlan publisher;
    private final StreamSpec spec;
    private final Weights partitions;
    private final SplittableRandom random;
    private final long timeoutMicros;

    /** The integral of the whole stream's rate, up to the current arrival. */
    private double streamMessages;

    private long arrivalMicros;
    private int leftInBurst;
    private int number;

    Schedule(Workload workload, PublisherPlan publisher, Weights partitions) {
        this.publisher = publisher;
        this.partitions = partitions;
        spec = publisher.stream().spec();
        random = Seeds.random(workload.seed(), Seeds.Use.MESSAGES, publisher.index());
        timeoutMicros = Workload.micros(workload.timeout());
    }

    /** The next message, or null after the last. */
    public @Nullable PlannedMessage next() {
        if (leftInBurst == 0) {
            streamMessages -= StrictMath.log(1 - random.nextDouble()) * spec.burst() / publisher.share();
            double seconds = publisher.stream().rate.secondsUntil(streamMessages);
            if (Double.isInfinite(seconds)) {
                return null;
            }
            arrivalMicros = Math.max(arrivalMicros, (long) (seconds * 1e6));
            leftInBurst = spec.burst();
        }
        leftInBurst--;
        int partition = publisher.topic().firstPartition() + partitions.draw(random);
        StreamSpec.SizeRow row = spec.size().get(publisher.stream().sizeRows.draw(random));
        int size = random.nextInt(row.minBytes(), row.maxBytes() + 1);
        long resendAfter = random.nextDouble() < spec.resend() ? random.nextLong(timeoutMicros + 1) : -1;
        return new PlannedMessage(publisher.index(), number++, arrivalMicros, partition, size, resendAfter);
    }
}
