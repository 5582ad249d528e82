package org.tallystick.node.work;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.rate.TokenBucket;
import org.tallystick.serving.NodeDurations;

/**
 * The one thread that touches the replica. It takes a fair share from each inbox in turn, and sleeps when all are empty.
 * A simulation never starts it, and calls the steps of its loop by its own clock instead.
 */
public final class ReplicaThread implements AutoCloseable {

    /** So many turns in a row may begin at once, which is about what a lone message takes from publish to delivery. */
    private static final int BURST_TURNS = 24;

    /** Beyond those, a turn begins at most this often, because waking costs more than most inputs do. */
    private static final long LEAST_GAP_MICROS = NodeDurations.TURN_MICROS / 4;

    /** See {@code NodeAssembly.turn}. */
    public interface Turn {
        long take(Consumer<Replica> inputs);
    }

    private final TokenBucket tokenBucket = new TokenBucket(() -> LEAST_GAP_MICROS, BURST_TURNS);
    private final LongSupplier nanos;
    private final ProcessorTime processor;
    private final long startNanos;
    private final List<ReplicaInbox> inboxes = new ArrayList<>();
    private final Thread.UncaughtExceptionHandler onFailure;
    private final Counter turns;
    private final Counter busySeconds;
    private volatile @Nullable Thread thread;
    private volatile boolean isAsleep;
    private volatile boolean isStopping;
    private volatile boolean hasUrgentInput;
    private volatile boolean isBetweenWaves;
    private @Nullable Replica served;
    private boolean isBehind;
    private int voters;
    private int votersWaiting;

    /** For a clock that runs only while the thread does. */
    public ReplicaThread(MeterRegistry meters, Thread.UncaughtExceptionHandler onFailure, LongSupplier nanos) {
        this(meters, onFailure, nanos, nanos);
    }

    /** @param processorNanos how much processor time the calling thread has had */
    public ReplicaThread(
            MeterRegistry meters,
            Thread.UncaughtExceptionHandler onFailure,
            LongSupplier nanos,
            LongSupplier processorNanos) {
        processor = new ProcessorTime(processorNanos);
        this.nanos = nanos;
        startNanos = nanos.getAsLong();
        this.onFailure = onFailure;
        turns = meters.counter("replica.turns");
        busySeconds = Counter.builder("replica.busy").baseUnit("seconds").register(meters);
    }

    /** Only before {@link #start}. Inboxes are served in the order of their making. */
    public ReplicaInbox newInbox() {
        return add(null, () -> {});
    }

    /** @param whenEmpty runs on the replica's thread each time that it has emptied the inbox */
    public ReplicaInbox newInbox(Lane lane, Runnable whenEmpty) {
        voters += lane == Lane.VOTES ? 1 : 0;
        return add(lane, whenEmpty);
    }

    private ReplicaInbox add(@Nullable Lane lane, Runnable whenEmpty) {
        var inbox = new ReplicaInbox(lane, this, whenEmpty, nanos, processor);
        inboxes.add(inbox);
        return inbox;
    }

    public void start(Turn turn) {
        Thread made = Thread.ofPlatform()
                .name("replica")
                .uncaughtExceptionHandler(onFailure)
                .unstarted(() -> run(turn));
        thread = made;
        made.start();
    }

    /** Waits for the present turn to end. */
    @Override
    public void close() {
        isStopping = true;
        Thread running = thread;
        if (running != null) {
            LockSupport.unpark(running);
            try {
                running.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void run(Turn turn) {
        while (!isStopping) {
            long startMicros = nowMicros();
            long dueMicros = turn.take(this::takeShares);
            turns.increment();
            busySeconds.increment((nowMicros() - startMicros) / 1e6);
            if (!isBehind) {
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(restMicros(dueMicros)));
                sleepUntil(dueMicros);
            }
        }
    }

    /**
     * While the votes of more than f peers wait, proposals get a small share, so that it is they that wait instead. Each then finds its
     * certificate complete, and its batches are handled once and not four times. A larger share for votes would be one for liars too.
     */
    public void takeShares(Replica replica) {
        long forProposals = ReplicaInbox.SHARE_NANOS / (votersWaiting > voters / 3 ? 8 : 1);
        served = replica;
        hasUrgentInput = false;
        isBehind = false;
        processor.lapNanos();
        votersWaiting = 0;
        for (ReplicaInbox inbox : inboxes) {
            if (inbox.takeShare(replica, inbox.lane == Lane.PROPOSALS ? forProposals : ReplicaInbox.SHARE_NANOS)) {
                isBehind = true;
                votersWaiting += inbox.lane == Lane.VOTES ? 1 : 0;
            }
        }
    }

    public boolean isBehind() {
        return isBehind;
    }

    /** How long to let input gather after a turn that has left none. */
    public long restMicros(long dueMicros) {
        isBetweenWaves = served != null && served.isBetweenWaves();
        long now = nowMicros();
        long restMicros = Math.min(tokenBucket.nextAt(), dueMicros) - now;
        // A turn that a timer cut short must not run up a debt.
        if (tokenBucket.nextAt() <= now + LEAST_GAP_MICROS) {
            tokenBucket.spend(now);
        }
        return restMicros;
    }

    private void sleepUntil(long dueMicros) {
        // The flag goes up before the inboxes are looked at, so whoever adds to one afterwards will see it.
        isAsleep = true;
        if (!hasInput()) {
            LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(dueMicros - nowMicros()));
        }
        isAsleep = false;
    }

    /** Whether an input waits that is worth a turn. */
    public boolean hasInput() {
        if (isBetweenWaves) {
            return hasUrgentInput;
        }
        for (ReplicaInbox inbox : inboxes) {
            if (!inbox.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    void onInput(boolean isUrgent) {
        if (isUrgent) {
            hasUrgentInput = true;
        }
        if (isAsleep && (isUrgent || !isBetweenWaves)) {
            isAsleep = false;
            LockSupport.unpark(thread);
        }
    }

    /** Since this was made. Any thread may ask. */
    public long nowMicros() {
        return (nanos.getAsLong() - startNanos) / 1000;
    }
}
