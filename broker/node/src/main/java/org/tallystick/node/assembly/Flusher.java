package org.tallystick.node.assembly;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.node.work.Statistics;

/** Syncs and signs each flush on the disk's thread, and sends its envelopes from there, without waiting for the replica's. */
public final class Flusher {
    private static final long SLOW_MICROS = 100_000;
    private static final long IDLE = -1;

    private final EnvelopeSigner signer;
    private final Platform platform;
    private final ReplicaQueue results;
    private final LongAdder syncs;
    private final LongAdder syncMicros;
    private final LongAdder slowSyncs;
    private final LongAdder signed;
    private volatile long askedAtMicros = IDLE;

    Flusher(EnvelopeSigner signer, Platform platform, Statistics statistics) {
        this.signer = signer;
        this.platform = platform;
        results = platform.newInbox();
        signed = statistics.counter("signatures.made");
        syncs = statistics.counter("disk.flushes");
        syncMicros = statistics.counter("disk.flush-micros");
        slowSyncs = statistics.counter("disk.slow-flushes");
    }

    /** The replica has one under way at most, which bounds the queue. It never hears of one that fails, so it asks for no other. */
    void flush(Flush flush) {
        askedAtMicros = platform.nowMicros();
        platform.worker(Platform.Job.FLUSHES).execute(() -> {
            long startMicros = platform.nowMicros();
            // P1: no vote leaves before its sync, as only this call makes an envelope.
            List<Envelope> envelopes = signer.syncAndSign(flush);
            platform.afterAppend(() -> send(envelopes, platform.nowMicros() - startMicros));
        });
    }

    /** How long the flush under way has taken so far, or 0. */
    public long waitingMicros() {
        long asked = askedAtMicros;
        return asked == IDLE ? 0 : platform.nowMicros() - asked;
    }

    private void send(List<Envelope> envelopes, long tookMicros) {
        askedAtMicros = IDLE;
        syncMicros.add(tookMicros);
        slowSyncs.add(tookMicros > SLOW_MICROS ? 1 : 0);
        syncs.increment();
        signed.add(envelopes.size());
        envelopes.forEach(platform.peers()::broadcast);
        results.add(replica -> replica.onFlushed(envelopes));
        signer.afterSend();
    }
}
