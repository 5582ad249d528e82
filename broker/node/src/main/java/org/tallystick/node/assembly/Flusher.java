package org.tallystick.node.assembly;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.node.work.ReplicaQueue;

/** Syncs and signs each flush on the disk's thread, and sends its envelopes from there, without waiting for the replica's. */
public final class Flusher {
    private static final long SLOW_MICROS = 100_000;
    private static final long IDLE = -1;

    private final EnvelopeSigner signer;
    private final Platform platform;
    private final PeerSender peers;
    private final ReplicaQueue results;
    private final SurplusVotes surplusVotes;
    private final StageTimes stageTimes;
    private final Counter slowSyncs;
    private final Counter signed;
    private volatile long askedAtMicros = IDLE;

    Flusher(
            EnvelopeSigner signer,
            Platform platform,
            PeerSender peers,
            SurplusVotes surplusVotes,
            StageTimes stageTimes,
            MeterRegistry meters) {
        this.stageTimes = stageTimes;
        this.signer = signer;
        this.surplusVotes = surplusVotes;
        this.platform = platform;
        this.peers = peers;
        results = platform.newInbox();
        signed = meters.counter("signatures.made");
        Timer syncs = meters.timer("disk.sync");
        FunctionCounter.builder("disk.flushes", syncs, Timer::count).register(meters);
        FunctionCounter.builder("disk.flush", syncs, timer -> timer.totalTime(TimeUnit.SECONDS))
                .baseUnit("seconds")
                .register(meters);
        slowSyncs = meters.counter("disk.slow-flushes");
    }

    /** The replica has one under way at most, which bounds the queue. It never hears of one that fails, so it asks for no other. */
    void flush(Flush flush) {
        askedAtMicros = platform.nowMicros();
        platform.worker(Platform.Job.FLUSHES).execute(() -> {
            // P1: no vote leaves before its sync, as only this call makes an envelope.
            List<Envelope> envelopes = signer.syncAndSign(flush);
            platform.afterAppend(() -> send(envelopes));
        });
    }

    /** The replica asks for this only in the few milliseconds before a flush, which bounds the queue. */
    void writeAhead(List<JournalRecord> records) {
        platform.worker(Platform.Job.FLUSHES).execute(() -> platform.store().writeAhead(records));
    }

    /** How long the flush under way has taken so far, or 0. */
    public long waitingMicros() {
        long asked = askedAtMicros;
        return asked == IDLE ? 0 : platform.nowMicros() - asked;
    }

    private void send(List<Envelope> envelopes) {
        long tookMicros = waitingMicros();
        askedAtMicros = IDLE;
        stageTimes.record(Stage.SYNC, tookMicros);
        slowSyncs.increment(tookMicros > SLOW_MICROS ? 1 : 0);
        signed.increment(envelopes.size());
        envelopes.forEach(surplusVotes::count);
        envelopes.forEach(peers::broadcast);
        results.add(replica -> replica.onFlushed(envelopes));
    }
}
