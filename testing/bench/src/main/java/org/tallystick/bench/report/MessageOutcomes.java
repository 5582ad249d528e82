package org.tallystick.bench.report;

import org.tallystick.bench.folder.Latencies;

/** What became of some messages. */
final class MessageOutcomes {
    final Latencies ack = new Latencies();
    /** Only subscribers that always read have a latency. */
    final Latencies delivery = new Latencies();

    private long delivered;

    void offered(int liveCopies) {
        ack.expect(1);
        delivery.expect(liveCopies);
    }

    void acknowledged(long latencyMicros) {
        ack.record(latencyMicros);
    }

    void delivered(boolean live, long latencyMicros) {
        delivered++;
        if (live) {
            delivery.record(latencyMicros);
        }
    }

    long deliveredCount() {
        return delivered;
    }

    RunReport.Period period(int second) {
        return new RunReport.Period(
                second,
                ack.count(),
                ack.finiteCount(),
                ack.infiniteCount(),
                delivered,
                RunReport.Distribution.of(ack),
                RunReport.Distribution.of(delivery));
    }
}
