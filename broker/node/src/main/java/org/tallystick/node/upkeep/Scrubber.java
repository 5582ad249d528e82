package org.tallystick.node.upkeep;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.peers.PeerSender;
import org.tallystick.node.work.Statistics;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.storage.Store;
import org.tallystick.storage.history.ScrubProgress;

/** Reads the whole log again and again, slowly, and has what is damaged replaced from peers. It has one thread. */
public final class Scrubber implements RepairFetcher.Damaged {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final int STEP_BYTES = Limits.MIB;
    private static final Duration ASKING_GAP = Duration.ofMillis(500);

    /** A step also ends after some number of partitions, however little they hold. */
    private static final long LEAST_STEP_BYTES = 64L * Limits.KIB;

    /** @param rest from the start, and from the end of each round, to the next round */
    public record Rate(int mibPerSecond, Duration rest) {
        public static final Rate DEFAULT = new Rate(16, Duration.ofMinutes(30));
    }

    private final Store store;
    private final Rate rate;
    private final TaskScheduler scheduler;
    private final RepairFetcher repairFetcher;
    private final LongAdder repaired;
    private volatile ScrubProgress progress = new ScrubProgress(0, 0, 0, 0);
    private volatile int damageWaiting;
    private long roundsBefore = -1;
    private boolean hasRepairedSinceReport;

    public Scrubber(
            Seat seat, Store store, PeerSender peers, Rate rate, TaskScheduler scheduler, Statistics statistics) {
        this.store = store;
        this.rate = rate;
        this.scheduler = scheduler;
        repairFetcher = new RepairFetcher(seat, this, peers);
        repaired = statistics.counter("scrub.repaired");
        statistics.gauge("scrub.rounds", () -> progress.rounds());
        statistics.gauge("scrub.partitions-done", () -> progress.partitionsDone());
        statistics.gauge("scrub.partitions", () -> progress.partitions());
        statistics.gauge("scrub.bytes-checked", () -> progress.bytesChecked());
        statistics.gauge("scrub.damage-waiting", () -> damageWaiting);
    }

    public void start() {
        scheduler.after(rate.rest, this::scrub);
        scheduler.every(ASKING_GAP, this::askForRepairs);
    }

    /** Takes an inspected reply to a query for repairs. Any thread may call this. */
    public void onReply(int sender, HistoryReply reply) {
        if (repairFetcher.takesReply(sender)) {
            scheduler.after(Duration.ZERO, () -> {
                int helped = repairFetcher.apply(reply);
                if (helped > 0) {
                    repaired.add(helped);
                    hasRepairedSinceReport = true;
                    askForRepairs();
                }
            });
        }
    }

    @Override
    public List<Height> places() {
        return store.damage();
    }

    @Override
    public boolean repair(CertifiedRange range, @Nullable LogStart start) {
        return store.repair(range, start);
    }

    private void scrub() {
        long start = System.nanoTime();
        ScrubProgress before = progress;
        progress = store.scrub(STEP_BYTES);
        boolean isFirstStep = roundsBefore < 0;
        if (!isFirstStep && progress.rounds() > roundsBefore) {
            LOG.info(
                    "The scrub has read the whole log. Damaged places that wait for repair: {}.",
                    store.damage().size());
            scheduler.after(rate.rest, this::scrub);
        } else {
            long bytes = Math.clamp(
                    progress.bytesChecked() - before.bytesChecked(), LEAST_STEP_BYTES, Limits.MAX_RANGE_BYTES);
            long pacedNanos = bytes * TimeUnit.SECONDS.toNanos(1) / Limits.MIB / rate.mibPerSecond;
            // A disk that is slow is busy with live work, so the scrub then leaves it three quarters of the time.
            scheduler.after(Duration.ofNanos(Math.max(pacedNanos, 3 * (System.nanoTime() - start))), this::scrub);
        }
        roundsBefore = progress.rounds();
    }

    private void askForRepairs() {
        int waiting = store.damage().size();
        if (waiting > 0 && damageWaiting == 0) {
            LOG.warn(
                    "Part of this node's log is damaged. Readers are sent to other members, and it is fetching a good copy. Check the disk.");
        } else if (waiting == 0 && hasRepairedSinceReport) {
            LOG.info("All known damage has been repaired with certified copies from other members.");
            hasRepairedSinceReport = false;
        }
        damageWaiting = waiting;
        repairFetcher.step(System.nanoTime());
    }
}
