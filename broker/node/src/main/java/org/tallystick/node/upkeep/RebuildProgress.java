package org.tallystick.node.upkeep;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;

/** Tells the operator how far a node has come in catching up, and in regaining its votes. */
public final class RebuildProgress {
    private static final Logger LOG = LoggerFactory.getLogger(RebuildProgress.class);
    private static final int LOOKS_PER_LINE = 5;

    private final ReplicaInbox inbox;
    private volatile long batchesBehind;
    private volatile long bytesFetched;
    private int looksWhileBehind;
    private long certifiedAtLastLine;
    private long nanosAtLastLine;

    public RebuildProgress(ReplicaInbox inbox, MeterRegistry meters) {
        this.inbox = inbox;
        Gauge.builder("rebuild.batches-behind", () -> batchesBehind).register(meters);
        FunctionCounter.builder("rebuild.bytes-fetched", this, progress -> progress.bytesFetched)
                .register(meters);
    }

    /** @param status one that is at hand, because making one takes the replica's thread through every partition */
    public void start(Worker timer, Supplier<ReplicaStatus> status) {
        inbox.poll(timer, Duration.ofSeconds(1), replica -> {
            batchesBehind = replica.gauges().batchesBehind();
            bytesFetched = replica.gauges().bytesFetched();
            look(status.get());
        });
    }

    private void look(ReplicaStatus status) {
        boolean isRebuilding = status.standing() == Standing.CATCHING_UP
                || (status.standing() == Standing.CURRENT && status.abstaining() > 0);
        if (!isRebuilding) {
            if (looksWhileBehind > LOOKS_PER_LINE && status.standing() == Standing.CURRENT) {
                LOG.info("Rebuilding is over: this node votes in all its {} partitions.", status.partitions());
            }
            looksWhileBehind = 0;
        } else if (looksWhileBehind++ % LOOKS_PER_LINE == 0) {
            long now = System.nanoTime();
            if (looksWhileBehind > 1) {
                LOG.info(
                        "Rebuilding: {} MiB fetched, {} batches behind, taking {} a second. It does not yet vote in {} of {} partitions.",
                        bytesFetched / Limits.MIB,
                        batchesBehind,
                        Math.round((status.certifiedBatches() - certifiedAtLastLine) * 1e9 / (now - nanosAtLastLine)),
                        status.abstaining(),
                        status.partitions());
            }
            certifiedAtLastLine = status.certifiedBatches();
            nanosAtLastLine = now;
        }
    }
}
