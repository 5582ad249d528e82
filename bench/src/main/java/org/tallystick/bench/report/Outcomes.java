package org.tallystick.bench.report;

import org.tallystick.bench.folder.Latencies;

/** What became of some messages. */
final class Outcomes {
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

    Report.Period period(int second) {
        return new Report.Period(
                second,
                ack.count(),
                ack.finiteCount(),
                ack.infiniteCount(),
                delivered,
                Report.Distribution.of(ack),
                Report.Distribution.of(delivery));
    }
}
