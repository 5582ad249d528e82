package org.tallystick.node.upkeep;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.ledger.log.Limits;

/**
 * Has Linux back the whole heap with memory once the node is busy. Otherwise the collector touches fresh pages while all else
 * stands still, which in a virtual machine is half of each pause. The JVM can do this only at the start, which would slow a
 * restart and put an idle node above 1 GiB.
 */
public final class HeapWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(HeapWarmer.class);
    private static final Duration GAP = Duration.ofMillis(500);

    /** The heap's use must grow by this much between two looks, so many times in a row. A start alone does not. */
    private static final long BUSY_BYTES = 8L * Limits.MIB;

    private static final int BUSY_LOOKS = 4;

    /** One huge page, so that other threads' changes to the memory map do not wait long. */
    private static final long STEP_BYTES = 2L * Limits.MIB;

    /** It changes no contents. A kernel before 5.14 refuses it. */
    private static final int MADV_POPULATE_WRITE = 23;

    private long usedBytes;
    private int busyLooks;
    private long warmBytes;

    record Mapping(long from, long to) {
        long bytes() {
            return to - from;
        }
    }

    HeapWarmer() {}

    /** For a process that is a node and nothing else. */
    public static void start() {
        if ("Linux".equals(System.getProperty("os.name"))) {
            Thread.ofPlatform().name("heap").daemon().start(new HeapWarmer()::run);
        }
    }

    private void run() {
        Runtime runtime = Runtime.getRuntime();
        try {
            while (true) {
                Thread.sleep(GAP);
                long heapBytes = runtime.totalMemory();
                if (isDue(heapBytes, heapBytes - runtime.freeMemory())) {
                    var maps = Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
                    findHeap(maps, heapBytes).ifPresent(HeapWarmer::populate);
                }
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("The heap is left to be touched as it is used.", e);
        }
    }

    /** True once the node has become busy, and again if the heap grows while it is. */
    boolean isDue(long heapBytes, long nowUsedBytes) {
        busyLooks = nowUsedBytes - usedBytes >= BUSY_BYTES ? busyLooks + 1 : nowUsedBytes < usedBytes ? busyLooks : 0;
        usedBytes = nowUsedBytes;
        boolean isDue = busyLooks >= BUSY_LOOKS && heapBytes > warmBytes;
        warmBytes = isDue ? heapBytes : warmBytes;
        return isDue;
    }

    /** The largest private, writable and nameless mapping, if it is about the heap's size. */
    static Optional<Mapping> findHeap(List<String> maps, long heapBytes) {
        return maps.stream()
                .map(line -> line.trim().split("[- ]+", -1))
                .filter(fields -> fields.length == 7 && fields[2].equals("rw") && fields[3].equals("p"))
                .map(fields ->
                        new Mapping(Long.parseUnsignedLong(fields[0], 16), Long.parseUnsignedLong(fields[1], 16)))
                .max(Comparator.comparingLong(Mapping::bytes))
                .filter(largest -> Math.abs(largest.bytes() - heapBytes) <= heapBytes / 8);
    }

    @SuppressWarnings("restricted")
    private static void populate(Mapping heap) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            for (long at = heap.from; at < heap.to; at += STEP_BYTES) {
                if ((int) madvise.invokeExact(at, Math.min(STEP_BYTES, heap.to - at), MADV_POPULATE_WRITE) != 0) {
                    return;
                }
            }
        } catch (Throwable e) {
            throw new IllegalStateException("A call to the C library failed", e);
        }
    }
}
