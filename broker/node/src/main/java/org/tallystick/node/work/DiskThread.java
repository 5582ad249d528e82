package org.tallystick.node.work;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.node.peers.PeerSender;

/** Seals each flush, and sends its envelopes straight from here, without waiting for the replica's thread. */
public final class DiskThread implements AutoCloseable {
    private static final long SLOW_MICROS = 100_000;

    private final EnvelopeSigner envelopeSigner;
    private final PeerSender peers;
    private final ReplicaInbox results;
    private final ExecutorService thread;
    private final LongAdder syncs;
    private final LongAdder syncMicros;
    private final LongAdder slowSyncs;
    private final LongAdder signed;
    private volatile long askedAtNanos;
    private volatile boolean isFlushing;

    /** A failure ends the thread. The replica never hears of that flush, so it asks for no other. */
    public DiskThread(
            EnvelopeSigner envelopeSigner,
            PeerSender peers,
            ReplicaInbox results,
            Statistics statistics,
            Thread.UncaughtExceptionHandler onFailure) {
        this.envelopeSigner = envelopeSigner;
        this.peers = peers;
        this.results = results;
        thread = Threads.pool("disk", 1, onFailure);
        signed = statistics.counter("signatures.made");
        syncs = statistics.counter("disk.flushes");
        syncMicros = statistics.counter("disk.flush-micros");
        slowSyncs = statistics.counter("disk.slow-flushes");
    }

    /** The replica has one under way at most, which bounds the queue. */
    public void flush(Flush flush) {
        askedAtNanos = System.nanoTime();
        isFlushing = true;
        thread.execute(() -> flushAndSend(flush));
    }

    /** How long the flush under way has taken so far, or 0. */
    public long waitingMicros() {
        return isFlushing ? (System.nanoTime() - askedAtNanos) / 1000 : 0;
    }

    /** Waits for the flush under way. */
    @Override
    public void close() {
        thread.close();
    }

    private void flushAndSend(Flush flush) {
        long start = System.nanoTime();
        List<Envelope> envelopes = envelopeSigner.syncAndSign(flush);
        isFlushing = false;
        long tookMicros = (System.nanoTime() - start) / 1000;
        syncMicros.add(tookMicros);
        slowSyncs.add(tookMicros > SLOW_MICROS ? 1 : 0);
        syncs.increment();
        signed.add(envelopes.size());
        envelopes.forEach(peers::broadcast);
        results.add(replica -> replica.onFlushed(envelopes));
        envelopeSigner.afterSend();
    }
}
