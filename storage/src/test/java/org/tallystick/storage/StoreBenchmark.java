package org.tallystick.storage;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;

/**
 * Not a test. {@code write FOLDER BATCHES_PER_MS SECONDS} appends peak-shaped traffic and then dies without closing;
 * {@code open FOLDER} times the restart and some reads.
 */
public final class StoreBenchmark {
    private static final int PARTITIONS = 6000;
    private static final int PARTITIONS_PER_TOPIC = 15;
    private static final int PUBLISHERS_PER_TOPIC = 38;
    private static final int LEADERS = 7;

    private static final Map<String, Long> DISK_NANOS = new ConcurrentSkipListMap<>();

    private StoreBenchmark() {}

    public static void main(String[] args) {
        long start = System.nanoTime();
        Store store = DataFolder.open(
                Path.of(args[1]), Samples.SEAT, StoreOptions.DEFAULT, StoreBenchmark::timed, System.out::println);
        System.out.printf("opened in %.2f s%n", (System.nanoTime() - start) / 1e9);
        if (args[0].equals("write")) {
            write(store, Integer.parseInt(args[2]), Integer.parseInt(args[3]) * 1000);
        } else {
            read(store);
        }
        Runtime.getRuntime().halt(0);
    }

    private static Disk timed(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    long start = System.nanoTime();
                    Object result = method.invoke(disk, arguments);
                    DISK_NANOS.merge(method.getName(), System.nanoTime() - start, Long::sum);
                    return result;
                });
    }

    private static void write(Store store, int batchesPerAppend, int appends) {
        List<List<JournalRecord>> script = script(batchesPerAppend, appends);
        System.gc();
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long[] nanos = new long[appends];
        long cpu = system.getProcessCpuTime();
        long start = System.nanoTime();
        for (int i = 0; i < appends; i++) {
            LockSupport.parkNanos(start + i * 1_000_000L - System.nanoTime());
            long before = System.nanoTime();
            store.appendAndSync(script.get(i));
            nanos[i] = System.nanoTime() - before;
        }
        double seconds = (System.nanoTime() - start) / 1e9;
        System.out.printf(
                "mean append %.2f ms, of which write %.2f and sync %.2f%n",
                Arrays.stream(nanos).sum() / 1e6 / appends,
                DISK_NANOS.getOrDefault("write", 0L) / 1e6 / appends,
                DISK_NANOS.getOrDefault("sync", 0L) / 1e6 / appends);
        var threads = ManagementFactory.getThreadMXBean();
        long indexNanos = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("index"))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
                .sum();
        System.out.printf("index threads: %.2f us a batch%n", indexNanos / 1e3 / appends / batchesPerAppend);
        Arrays.sort(nanos);
        System.out.printf(
                "%.0f batches/s, %.2f cores; append p50 %.2f, p99 %.2f, max %.2f ms%n",
                (double) appends * batchesPerAppend / seconds,
                (system.getProcessCpuTime() - cpu) / 1e9 / seconds,
                nanos[appends / 2] / 1e6,
                nanos[appends * 99 / 100] / 1e6,
                nanos[appends - 1] / 1e6);
    }

    private static List<List<JournalRecord>> script(int batchesPerAppend, int appends) {
        var traffic = new Traffic();
        var random = new Random(1);
        var script = new ArrayList<List<JournalRecord>>();
        for (int append = 0; append < appends; append++) {
            var records = new ArrayList<JournalRecord>();
            for (int leader = 0; leader < LEADERS; leader++) {
                var bundle = new ArrayList<Batch>();
                for (int i = leader; i < batchesPerAppend; i += LEADERS) {
                    int partition = random.nextInt(PARTITIONS);
                    int publisher = partition / PARTITIONS_PER_TOPIC * PUBLISHERS_PER_TOPIC
                            + random.nextInt(PUBLISHERS_PER_TOPIC);
                    bundle.add(traffic.batch(partition + 1, publisher, Samples.bytes(1024, random)));
                }
                if (!bundle.isEmpty()) {
                    records.addAll(traffic.certified(bundle));
                }
            }
            script.add(records);
        }
        return script;
    }

    private static void read(Store store) {
        long start = System.nanoTime();
        long batches = 0;
        for (int partition = 1; partition <= PARTITIONS; partition++) {
            batches += store.read(partition, 0, Limits.MIB)
                    .map(range -> range.batches().size())
                    .orElse(0);
        }
        System.out.printf("read %d batches at %.0f a second%n", batches, batches * 1e9 / (System.nanoTime() - start));
    }
}
