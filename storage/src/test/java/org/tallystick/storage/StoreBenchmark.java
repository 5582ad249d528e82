package org.tallystick.storage;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.device.Disk;

/**
 * Not a test; {@code tools/store-bench} runs it. {@code write FOLDER BATCHES_PER_MS SECONDS [RETENTION_SECONDS]} appends
 * one-message batches of 1 KiB over 6,000 partitions once a millisecond, and dies without closing. {@code read FOLDER
 * THREADS SECONDS} times the restart, and then reads whole partitions.
 */
public final class StoreBenchmark {
    private static final int TOPICS = 400;
    private static final int PARTITIONS_PER_TOPIC = 15;
    private static final int PARTITIONS = TOPICS * PARTITIONS_PER_TOPIC;
    private static final int PUBLISHERS_PER_TOPIC = 38;
    private static final int LEADERS = 6;
    private static final int PAYLOAD_BYTES = 1024;
    private static final AtomicLong JOURNAL_SYNC_NANOS = new AtomicLong();
    private static final AtomicLong WRITTEN_BYTES = new AtomicLong();

    private StoreBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]);
        long start = System.nanoTime();
        Store store = DataFolder.open(
                folder, Samples.SEAT, StoreOptions.DEFAULT, StoreBenchmark::metered, System.out::println);
        double seconds = (System.nanoTime() - start) / 1e9;
        store.recovered();
        System.gc();
        System.out.printf(
                "opened in %.2f s; heap %d MiB%n",
                seconds,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        if (args[0].equals("write")) {
            Retention retention = args.length > 4
                    ? new Retention(1000 * Long.parseLong(args[4]), Retention.UNLIMITED)
                    : Retention.FOREVER;
            write(store, folder, Integer.parseInt(args[2]), Integer.parseInt(args[3]) * 1000, retention);
        } else {
            read(store, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        }
        Runtime.getRuntime().halt(0);
    }

    private static Disk metered(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("write")) {
                        WRITTEN_BYTES.addAndGet(((ByteBuffer) arguments[2]).remaining());
                    }
                    if (!method.getName().equals("sync")
                            || !arguments[0].toString().startsWith("journal")) {
                        return method.invoke(disk, arguments);
                    }
                    long start = System.nanoTime();
                    disk.sync((String) arguments[0]);
                    JOURNAL_SYNC_NANOS.addAndGet(System.nanoTime() - start);
                    return null;
                });
    }

    private static void write(Store store, Path folder, int batchesPerAppend, int appends, Retention retention)
            throws Exception {
        store.appendAndSync(new Traffic(_ -> retention).createTopics(TOPICS, PARTITIONS_PER_TOPIC));
        List<BlockingQueue<List<JournalRecord>>> leaders = IntStream.range(0, LEADERS)
                .mapToObj(leader -> startLeader(leader, batchesPerAppend, retention))
                .toList();
        long[] nanos = new long[appends];
        long start = System.nanoTime();
        for (int i = 0; i < appends; i++) {
            var records = new ArrayList<JournalRecord>();
            for (var leader : leaders) {
                records.addAll(leader.take());
            }
            LockSupport.parkNanos(start + i * 1_000_000L - System.nanoTime());
            long before = System.nanoTime();
            store.appendAndSync(records);
            nanos[i] = System.nanoTime() - before;
            if (retention.millis() < appends && (i + 1) % retention.millis() == 0) {
                reportSpace(store, folder);
            }
        }
        double batches = (double) appends * batchesPerAppend;
        double seconds = (System.nanoTime() - start) / 1e9;
        long backgroundNanos = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches("(store|index)-.*"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
        Arrays.sort(nanos);
        System.out.printf(
                "%.0f batches/s; append p50 %.2f, p99 %.2f, max %.1f ms; mean sync %.2f ms; background %.1f us a batch; wrote %.2f x the payload%n",
                batches / seconds,
                nanos[appends / 2] / 1e6,
                nanos[appends * 99 / 100] / 1e6,
                nanos[appends - 1] / 1e6,
                JOURNAL_SYNC_NANOS.doubleValue() / 1e6 / appends,
                backgroundNanos / 1e3 / batches,
                WRITTEN_BYTES.doubleValue() / batches / PAYLOAD_BYTES);
    }

    /** Makes one leader's bundles, a little ahead, with a clock that goes by the number of appends. */
    private static BlockingQueue<List<JournalRecord>> startLeader(
            int leader, int batchesPerAppend, Retention retention) {
        var bundles = new ArrayBlockingQueue<List<JournalRecord>>(64);
        var traffic = new Traffic(_ -> retention);
        var random = new Random(leader);
        byte[] payload = Samples.bytes(PAYLOAD_BYTES, random);
        Thread.ofVirtual().start(() -> {
            for (int turn = 0; ; turn++) {
                traffic.clockMillis = turn;
                var bundle = new ArrayList<Batch>();
                for (int i = 0; i < 2 && !retention.equals(Retention.FOREVER); i++) {
                    traffic.checkpointIfDue(1 + (2 * turn + i) * LEADERS % PARTITIONS + leader)
                            .ifPresent(bundle::add);
                }
                for (int i = (leader + turn) % LEADERS; i < batchesPerAppend; i += LEADERS) {
                    int index = random.nextInt(PARTITIONS / LEADERS) * LEADERS + leader;
                    bundle.add(traffic.batch(
                            1 + index,
                            index / PARTITIONS_PER_TOPIC * PUBLISHERS_PER_TOPIC + random.nextInt(PUBLISHERS_PER_TOPIC),
                            payload));
                }
                try {
                    bundles.put(traffic.certified(bundle));
                } catch (InterruptedException e) {
                    return;
                }
            }
        });
        return bundles;
    }

    private static void reportSpace(Store store, Path folder) throws IOException {
        var mib = new TreeMap<String, Double>();
        try (Stream<Path> files = Files.walk(folder)) {
            files.forEach(file -> mib.merge(
                    folder.relativize(file).toString().split("[-/]")[0],
                    file.toFile().length() / (double) Limits.MIB,
                    Double::sum));
        }
        mib.values().removeIf(size -> size < 0.5);
        mib.replaceAll((_, size) -> Math.rint(size));
        // A sample of the partitions, so that counting does not disturb the run.
        long messages = 0;
        for (int partition = 1; partition <= PARTITIONS; partition += 20) {
            messages += store.read(partition, store.height(partition) - 1, 1)
                            .orElseThrow()
                            .last()
                            .header()
                            .nextOffset()
                    - store.read(partition, store.startHeight(partition), 1)
                            .orElseThrow()
                            .first()
                            .header()
                            .firstOffset();
        }
        System.out.printf("readable payload %d MiB; on disk %s%n", 20 * messages * PAYLOAD_BYTES / Limits.MIB, mib);
    }

    private static void read(Store store, int threads, int seconds) throws InterruptedException {
        // Not in the order in which they lie, or the kernel's read-ahead would serve each from its neighbour's read.
        var order = new ArrayList<>(IntStream.rangeClosed(1, PARTITIONS).boxed().toList());
        Collections.shuffle(order, new Random(1));
        var next = new AtomicInteger();
        var bytes = new AtomicLong();
        long start = System.nanoTime();
        Runnable reader = () -> {
            for (int i = next.getAndIncrement();
                    i < PARTITIONS && System.nanoTime() - start < seconds * 1e9;
                    i = next.getAndIncrement()) {
                int partition = order.get(i);
                for (long height = store.startHeight(partition); height < store.height(partition); ) {
                    EncodedRange range = store.readEncoded(partition, height, Long.MAX_VALUE, Limits.MIB)
                            .orElseThrow();
                    bytes.addAndGet(range.sizeBytes());
                    height = range.lastHeight();
                }
            }
        };
        for (Thread thread : IntStream.range(0, threads)
                .mapToObj(_ -> Thread.ofPlatform().start(reader))
                .toList()) {
            thread.join();
        }
        System.out.printf(
                "%d threads read %d MB at %.0f MB/s%n",
                threads, bytes.get() / 1_000_000, bytes.doubleValue() * 1e3 / (double) (System.nanoTime() - start));
    }
}
