package org.tallystick.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.LoadStatus;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.StreamPlan;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.SubscriberGroup;

/** Connects its share of the clients, waits for the start, runs them to the end, and writes its results. */
public final class LoadProcess {
    public static final int PUBLISHER_BUFFER_BYTES = 32 << 20;

    private static final int CONNECTING_AT_ONCE = 64;
    private static final Duration CONNECT_PATIENCE = Duration.ofMinutes(2);
    private static final int RECEIPTS_PER_RUN = 20_000;
    private static final int MAX_DRIVERS = 32;
    private static final long STATUS_MICROS = 250_000;

    private final RunFolder folder;
    private final BenchTarget target;
    private final int process;
    private final Plan plan;
    private final RunLayout layout;
    private final LoadShare share;
    private final Semaphore connecting = new Semaphore(CONNECTING_AT_ONCE);
    private final AtomicInteger connected = new AtomicInteger();
    private final List<PublisherDriver> drivers = new ArrayList<>();

    public LoadProcess(RunFolder folder, BenchTarget target, int process) throws IOException {
        this.folder = folder;
        this.target = target;
        this.process = process;
        plan = folder.plan();
        if (process < 0 || process >= plan.loadProcesses()) {
            throw new IllegalArgumentException(
                    "This run's load processes are numbered from 0 to %d.".formatted(plan.loadProcesses() - 1));
        }
        layout = new RunLayout(plan.workload());
        share = LoadShare.of(layout, plan.cohorts(), process);
    }

    /** @param threads how many the clients share for their network work */
    public void run(int threads) throws IOException, InterruptedException {
        var options = new BenchClients.Options(
                layout.topics(), plan.encrypted(), plan.shareVerification(), threads, PUBLISHER_BUFFER_BYTES);
        LoadResult result;
        // The record closes first: what the libraries say while they shut down is not part of the run.
        try (BenchClients clients = target.openClients(folder.exchange(), options);
                var seen = new Observations(folder, process, layout.partitionCount())) {
            var started = new CompletableFuture<RunClock>();
            Set<SubscriberPlan> busy = share.tooBusyToShare(layout, threads);
            List<BenchSubscriber> subscribers = connectAll(
                    share.subscribers(),
                    each -> {
                        var load = new SubscriberLoad(layout, each, seen, started);
                        return busy.contains(each)
                                ? clients.subscriberApart(each.identity(), each.from(), each.to(), load)
                                : clients.subscriber(each.identity(), each.from(), each.to(), load);
                    },
                    seen);
            List<BenchPublisher> publishers = connectAll(
                    share.publishers(),
                    each -> clients.publisher(
                            each.identity(), each.topic(), layout.busiestPartitionBytesPerSecond(each)),
                    seen);
            // Connecting leaves much garbage, and much that will live long. Better to sort that out before the start.
            System.gc();
            writeStatus(share.size(), seen);
            System.err.printf("ready: %,d clients are connected%n", share.size());

            RunClock clock = RunClock.await(folder, layout.workload());
            started.complete(clock);
            assignDrivers(clock, seen, publishers, subscribers);
            result = drive(clock, seen, clients);
        }
        Json.write(folder.loadResultFile(process), result);
    }

    private <P, C> List<C> connectAll(List<P> plans, Function<P, CompletableFuture<C>> connect, Observations seen)
            throws IOException, InterruptedException {
        var clients = new ArrayList<CompletableFuture<C>>();
        try {
            for (P each : plans) {
                if (!connecting.tryAcquire(CONNECT_PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
                    throw new TimeoutException("no answer");
                }
                clients.add(connect.apply(each).whenComplete((_, _) -> {
                    connected.incrementAndGet();
                    connecting.release();
                }));
                if (clients.size() % 200 == 0) {
                    writeStatus(Math.min(connected.get(), share.size() - 1), seen);
                }
            }
            var ready = new ArrayList<C>();
            for (CompletableFuture<C> client : clients) {
                ready.add(client.get(CONNECT_PATIENCE.toSeconds(), TimeUnit.SECONDS));
            }
            return ready;
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(
                    "Not all %,d clients could connect (%s). Check that the nodes run and the topics exist."
                            .formatted(share.size(), e),
                    e);
        }
    }

    private void assignDrivers(
            RunClock clock, Observations seen, List<BenchPublisher> publishers, List<BenchSubscriber> subscribers) {
        double rate =
                share.publishers().stream().mapToDouble(PublisherPlan::peakRate).sum();
        int count = Math.clamp((long) Math.ceil(rate / target.offersPerThreadSecond()), 1, MAX_DRIVERS);
        double messages = layout.streams().stream()
                .mapToDouble(StreamPlan::expectedMessages)
                .sum();
        int receiptInterval = (int) (messages / RECEIPTS_PER_RUN) + 1;
        long memory = Runtime.getRuntime().maxMemory() / 4 / count;
        for (int i = 0; i < count; i++) {
            drivers.add(
                    new PublisherDriver(layout.workload(), clock, seen, receiptInterval, target.canResend(), memory));
        }
        for (int i = 0; i < publishers.size(); i++) {
            PublisherPlan each = share.publishers().get(i);
            new PublisherLoad(drivers.get(i % count), each, layout.scheduleOf(each), publishers.get(i)).start();
        }
        // A thread of their own, so that a thousand subscribers returning at once do not make publishers late.
        var attendant = new PublisherDriver(layout.workload(), clock, seen, receiptInterval, false, 0);
        if (!share.subscribers().stream().allMatch(SubscriberPlan::isLive)) {
            drivers.add(attendant);
        }
        for (int i = 0; i < subscribers.size(); i++) {
            SubscriberGroup group = share.subscribers().get(i).group();
            if (!group.isLive()) {
                attendant.schedule(new Absences(group, subscribers.get(i)), 0);
            }
        }
    }

    private LoadResult drive(RunClock clock, Observations seen, BenchClients clients)
            throws IOException, InterruptedException {
        var running = new ArrayList<CompletableFuture<Void>>();
        var threads = new ArrayList<Thread>();
        for (PublisherDriver driver : drivers) {
            running.add(CompletableFuture.runAsync(
                    driver,
                    task -> threads.add(
                            Thread.ofPlatform().name("driver").daemon().start(task))));
        }
        var usage = new OwnUsage(threads, seen.recordingNanos);
        var seconds = new ArrayList<LoadResult.Second>();
        clock.sleepUntil(0);
        usage.sample();
        int warmup = (int) layout.workload().warmup();
        Map<String, ThreadUse> atWarmup = usage.threadTotals();
        Map<String, ThreadUse> threadUse = Map.of();
        for (long due = STATUS_MICROS; !clock.isOver(); due += STATUS_MICROS) {
            clock.sleepUntil(Math.min(due, clock.endMicros()));
            if (due % 1_000_000 == 0 || clock.isOver()) {
                seconds.add(usage.sample());
                if (seconds.size() <= warmup) {
                    atWarmup = usage.threadTotals();
                } else if (seconds.size() <= layout.workload().seconds()) {
                    threadUse = usage.threadsSince(atWarmup, seconds.size() - warmup);
                }
            }
            exchangeFiles(clock, seen);
            // Throws what made a driver fail.
            running.forEach(driver -> driver.getNow(null));
        }
        running.forEach(CompletableFuture::join);
        // Closed first, so that the result is no older than the history.
        seen.close();
        seen.drain.await(clock, layout.workload());
        return seen.result(clock, lateness(), seconds, threadUse, clients.memberUses());
    }

    /** The clients may have taken every file for a moment. That belongs in the report, and must not end the run. */
    private void exchangeFiles(RunClock clock, Observations seen) {
        try {
            clock.readSignals();
            writeStatus(share.size(), seen);
        } catch (IOException e) {
            seen.error(
                    "load process " + process + " (if it is out of files, raise their limit or --load-processes)", e);
        }
    }

    private List<String> lateness() {
        return IntStream.range(0, drivers.getFirst().lateness().size())
                .mapToObj(second -> {
                    var merged = new Latencies();
                    drivers.forEach(driver -> merged.add(driver.lateness().get(second)));
                    return merged.encodeFinite();
                })
                .toList();
    }

    private void writeStatus(int connectedClients, Observations seen) throws IOException {
        // Read before the counts, so that they are final if this is true.
        boolean published = !drivers.isEmpty() && drivers.stream().allMatch(PublisherDriver::isFinished);
        Json.write(
                folder.loadStatusFile(process),
                new LoadStatus(
                        connectedClients,
                        share.size(),
                        seen.acknowledged.sum(),
                        seen.dropped.sum(),
                        seen.owed.sum(),
                        seen.received.sum(),
                        published));
    }
}
