package org.tallystick.node.assembly;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.NodeDurations;
import org.tallystick.storage.Store;
import org.tallystick.storage.history.HistoryRepair;
import org.tallystick.storage.history.ScrubProgress;

/** Reads the whole log again and again, slowly, and has what is damaged replaced from peers. It has one thread. */
public final class Scrubber implements RepairFetcher.Damaged {

    /**
     * @param stepBytes how much is read at a time
     * @param rest from the start, and from the end of each round, to the next round
     */
    public record Rate(long bytesPerSecond, int stepBytes, Duration rest) {
        public static final Rate DEFAULT = new Rate(16L * Limits.MIB, Limits.MIB, Duration.ofMinutes(30));
    }

    private static final int LOOK_UPS_PER_STEP = 1 << 17;

    private final Store store;
    private final Platform platform;
    private final Worker worker;
    private final NodeObserver observer;
    private final RepairFetcher repairs;
    private final RepairFetcher trims;
    private final Counter repaired;
    private final Consumer<LogStart> onPeersStart;
    /** Those that come while the disk is being written go there together. */
    private final BlockingQueue<Map.Entry<Integer, HistoryReply>> replies = new LinkedBlockingQueue<>();

    private volatile ScrubProgress progress = new ScrubProgress(0, 0, 0, 0);
    private volatile int damageWaiting;
    private volatile boolean isSurveyed;
    private long roundsBefore = -1;

    Scrubber(
            Seat seat,
            Platform platform,
            NodeObserver observer,
            MeterRegistry meters,
            Consumer<LogStart> onPeersStart,
            Consumer<LogStart> trimTo) {
        this.onPeersStart = onPeersStart;
        this.platform = platform;
        this.observer = observer;
        store = platform.store();
        worker = platform.worker(Platform.Job.SCRUBBING);
        repairs = new RepairFetcher(seat, this, platform.peers());
        trims = new RepairFetcher(seat, new TrimFetcher(store, trimTo), platform.peers());
        repaired = meters.counter("scrub.repaired");
        Gauge.builder("scrub.rounds", () -> progress.rounds()).register(meters);
        Gauge.builder("scrub.partitions-done", () -> progress.partitionsDone()).register(meters);
        Gauge.builder("scrub.partitions", () -> progress.partitions()).register(meters);
        Gauge.builder("scrub.bytes-checked", () -> progress.bytesChecked()).register(meters);
        Gauge.builder("scrub.seeking-holes", () -> isSurveyed ? 0 : 1).register(meters);
        Gauge.builder("scrub.damage-waiting", () -> damageWaiting).register(meters);
    }

    void start() {
        rest();
        worker.every(Duration.of(NodeDurations.UPKEEP_MICROS, ChronoUnit.MICROS), () -> {
            boolean isThrough = store.findHoles(LOOK_UPS_PER_STEP);
            askForRepairs();
            isSurveyed = isThrough;
        });
    }

    /** Takes an inspected reply to a query for repairs. Any thread may call this. */
    void onReply(int sender, HistoryReply reply) {
        if (repairs.takesReply(sender)) {
            replies.add(Map.entry(sender, reply));
            worker.execute(this::applyReplies);
        } else if (trims.takesReply(sender)) {
            worker.execute(() -> {
                if (trims.apply(List.of(Map.entry(sender, reply)))) {
                    askForRepairs();
                }
            });
        }
    }

    private void applyReplies() {
        var waiting = new ArrayList<Map.Entry<Integer, HistoryReply>>();
        replies.drainTo(waiting);
        if (repairs.apply(waiting)) {
            observer.onRepaired();
            noteDamage();
            if (store.hasRoomForRepairs()) {
                repairs.goOn(platform.nowMicros() * 1000);
            }
        }
    }

    @Override
    public List<Height> places() {
        return store.damage();
    }

    @Override
    public boolean repair(List<HistoryRepair.Copy> copies) {
        List<HistoryRepair.Copy> ofTheDisk = copies.stream()
                .filter(copy -> !store.localLog()
                        .belongsInCold(
                                copy.range().partition(), copy.range().first().height()))
                .toList();
        List<HistoryRepair.Copy> stored = store.repair(copies);
        repaired.increment((double) stored.stream().filter(ofTheDisk::contains).count());
        copies.stream()
                .map(HistoryRepair.Copy::peersStart)
                .filter(Objects::nonNull)
                .forEach(onPeersStart);
        return !stored.isEmpty();
    }

    private void rest() {
        worker.after(TimeUnit.MICROSECONDS.convert(platform.scrubRate().rest), this::scrub);
    }

    private void scrub() {
        long startMicros = platform.nowMicros();
        Rate rate = platform.scrubRate();
        ScrubProgress before = progress;
        progress = store.scrub(rate.stepBytes);
        boolean isFirstStep = roundsBefore < 0;
        if (!isFirstStep && progress.rounds() > roundsBefore) {
            observer.onScrubRoundEnded(store.damage().size());
            rest();
        } else {
            // The store's total goes on across restarts, so it does not tell how much the first step read.
            long read = isFirstStep ? rate.stepBytes : progress.bytesChecked() - before.bytesChecked();
            // A step counts for a sixteenth of its size at least, because it also ends after some number of empty
            // partitions.
            long bytes = Math.max(rate.stepBytes / 16, Math.min(read, Limits.MAX_RANGE_BYTES));
            long pacedMicros = bytes * 1_000_000 / rate.bytesPerSecond;
            // The scrub takes a quarter of the time at most, because a disk that is slow is busy with live work.
            worker.after(Math.max(pacedMicros, 3 * (platform.nowMicros() - startMicros)), this::scrub);
        }
        roundsBefore = progress.rounds();
    }

    private void askForRepairs() {
        noteDamage();
        (store.hasRoomForRepairs() ? repairs : trims).step(platform.nowMicros() * 1000);
    }

    private void noteDamage() {
        List<Height> waiting = store.damage();
        if (!waiting.isEmpty() && waiting.stream().allMatch(store::lacksOnlyACertificate)) {
            observer.onCertificatesWaiting(waiting);
        } else if (!waiting.isEmpty() || damageWaiting > 0) {
            observer.onDamageWaiting(waiting);
        }
        damageWaiting = waiting.size();
    }
}
