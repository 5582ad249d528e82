package org.tallystick.storage;

import com.sun.management.ThreadMXBean;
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
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.consensus.durable.EncodedRange;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.device.Disk;

/**
 * Not a test; {@code tools/store-bench} runs it. {@code write FOLDER MESSAGES_PER_MS SECONDS [RETENTION_SECONDS]} appends
 * messages of 1 KiB from 15,200 apps over 6,000 partitions, skewed as in peak.yaml, in waves of four frames each, and dies without closing. {@code read FOLDER
 * THREADS SECONDS} times the restart, and then reads whole partitions.
 */
public final class StoreBenchmark {
    private static final int TOPICS = Integer.getInteger("topics", 400);
    private static final int PARTITIONS_PER_TOPIC = 15;
    private static final int PARTITIONS = TOPICS * PARTITIONS_PER_TOPIC;
    private static final int PACE_MILLIS = 3;
    private static final int PAYLOAD_BYTES = Integer.getInteger("payload", 1024);

    private static final AtomicLong WRITTEN_BYTES = new AtomicLong();

    private StoreBenchmark() {}

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[1]);
        Seat seat = SampleRecords.SEAT;
        long start = System.nanoTime();
        Store store = DataFolder.open(
                folder,
                seat,
                StoreOptions.DEFAULT.with(
                        KeepPolicy.onDisk(Integer.getInteger("disk", KeepPolicy.DEFAULT_DISK_MIB_PER_SECOND))),
                StoreBenchmark::metered,
                System.out::println);
        double seconds = (System.nanoTime() - start) / 1e9;
        store.recovered();
        System.gc();
        System.out.printf(
                "opened in %.2f s with %d MiB to replay; heap %d MiB%n",
                seconds,
                store.unsavedBytes() >> 20,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        if (args[0].equals("write")) {
            Retention retention = args.length > 4
                    ? new Retention(1000 * Long.parseLong(args[4]), Retention.UNLIMITED)
                    : Retention.FOREVER;
            write(
                    store,
                    folder,
                    Integer.parseInt(args[2]) * PACE_MILLIS,
                    Integer.parseInt(args[3]) * 1000 / PACE_MILLIS,
                    retention);
        } else {
            read(store, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        }
        Runtime.getRuntime().halt(0);
    }

    private static Disk metered(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().startsWith("write")) {
                        WRITTEN_BYTES.addAndGet(((ByteBuffer) arguments[2]).remaining());
                    }
                    return method.invoke(disk, arguments);
                });
    }

    private static void write(Store store, Path folder, int batchesPerAppend, int appends, Retention retention)
            throws Exception {
        store.appendAndSync(new BatchSource(_ -> retention).createTopics(TOPICS, PARTITIONS_PER_TOPIC));
        var waves = new WaveSource(TOPICS, PARTITIONS_PER_TOPIC, PAYLOAD_BYTES, retention);
        BlockingQueue<List<JournalRecord>> frames = waves.start(batchesPerAppend, PACE_MILLIS);
        long[] nanos = new long[appends];
        long start = System.nanoTime();
        Usage warm = Usage.now();
        int warmUp = appends / 2;
        for (int i = 0; i < appends; i++) {
            List<JournalRecord> records = frames.take();
            LockSupport.parkNanos(start + 1_000_000L * PACE_MILLIS * i - System.nanoTime());
            warm = i == warmUp ? Usage.now() : warm;
            long before = System.nanoTime();
            store.awaitRoom();
            store.appendAndSync(records);
            nanos[i] = System.nanoTime() - before;
            if (i % (1000 / PACE_MILLIS) == 0) {
                var _ = store.diskSpace(1000);
            }
            if (retention.millis() * 4 < (long) appends * PACE_MILLIS
                    && (i + 1) % (retention.millis() / PACE_MILLIS) == 0) {
                reportSpace(store, folder);
            }
        }
        Usage end = Usage.now();
        int measured = appends - warmUp;
        double batches = (double) measured * batchesPerAppend;
        Arrays.sort(nanos, warmUp, appends);
        System.out.printf(
                "second half: %.0f messages/s; append p50 %.2f, p99 %.2f, max %.1f ms; for each message %.2f us appending, %.2f us in the background, %.0f bytes of garbage; wrote %.2f x the payload%n",
                batches * 1e9 / (double) (end.nanos - warm.nanos),
                nanos[warmUp + measured / 2] / 1e6,
                nanos[warmUp + measured * 99 / 100] / 1e6,
                nanos[appends - 1] / 1e6,
                (end.appending - warm.appending) / 1e3 / batches,
                (end.background - warm.background) / 1e3 / batches,
                (double) (end.garbage - warm.garbage) / batches,
                (double) (end.written - warm.written) / batches / PAYLOAD_BYTES);
    }

    /** What the calling thread and the store's own threads have used so far. */
    private record Usage(long nanos, long appending, long background, long garbage, long written) {
        static Usage now() {
            var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            long background = 0;
            long garbage = threads.getCurrentThreadAllocatedBytes();
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().startsWith("store-")) {
                    background += threads.getThreadCpuTime(thread.threadId());
                    garbage += threads.getThreadAllocatedBytes(thread.threadId());
                }
            }
            return new Usage(
                    System.nanoTime(), threads.getCurrentThreadCpuTime(), background, garbage, WRITTEN_BYTES.get());
        }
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
                    height = range.last().height();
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
