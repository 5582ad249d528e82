package org.tallystick.bench.thin;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.tallystick.ledger.wire.Refusal;

/** What the clients of one thread have seen. Delays are in microseconds, from when a message was due. Any thread may read. */
final class ThinCounts {
    final SingleWriterRecorder acknowledgements = new SingleWriterRecorder(2);
    final SingleWriterRecorder deliveries = new SingleWriterRecorder(2);
    final LongAdder refused = new LongAdder();
    final LongAdder closed = new LongAdder();
    final Set<Refusal> reasons = ConcurrentHashMap.newKeySet();

    /** Adds the delays since the last call to these. */
    void drainInto(Histogram allAcknowledgements, Histogram allDeliveries) {
        allAcknowledgements.add(acknowledgements.getIntervalHistogram());
        allDeliveries.add(deliveries.getIntervalHistogram());
    }
}
