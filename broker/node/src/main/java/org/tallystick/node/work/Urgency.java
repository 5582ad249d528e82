package org.tallystick.node.work;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import org.tallystick.transport.Transport;

/**
 * Which of a node's threads goes first when all cores are taken. A wave wakes many at once, so that happens long before the machine is full.
 *
 * <p>From Linux 6.12 on, a thread that asks for shorter turns on a core may take it from one with longer turns as it wakes. Its share of
 * the core stays the same, so nothing starves, and no privilege is needed. Older kernels heed only the niceness, and other systems nothing.
 * See journal/who-goes-first.md.
 */
public enum Urgency {
    /** A round of votes passes through these one after another, and each has little to do for it. */
    VOTES(200, 0),

    /** It takes a wave's proposals apart. */
    PROPOSALS(600, 0),

    /** It has the most to do, and would otherwise keep a core from those above for 3 ms at a time. */
    CLIENTS(1_000, 0),

    /** No message waits for it. A length of 0 asks for the kernel's usual turns, which are the longest here. */
    BULK(0, 0),

    /** Beside a busy thread of any other kind, it gets a tenth of a core. */
    SPARE(0, 10);

    // The kernel's struct sched_attr, in its first form.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICENESS_AT = 16;
    private static final int TURN_NANOS_AT = 24;

    private final long turnMicros;
    private final int leastNiceness;

    Urgency(long turnMicros, int leastNiceness) {
        this.turnMicros = turnMicros;
        this.leastNiceness = leastNiceness;
    }

    /** Returns the same transport. */
    public Transport giveTo(Transport transport) {
        transport.loops().forEach(loop -> loop.execute(this::takeOnThisThread));
        return transport;
    }

    /** Any thread that this one starts inherits it. The policy and the niceness that an operator has given the process stay. */
    public void takeOnThisThread() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        // The C library has had functions for these two calls only since 2025.
        long set = switch (System.getProperty("os.arch")) {
            case "amd64" -> 314;
            case "aarch64" -> 274;
            default -> 0;
        };
        if (set == 0) {
            return;
        }
        long get = set + 1;
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle syscall = syscall();
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) syscall.invokeExact(get, 0L, attributes, (long) ATTRIBUTES_BYTES, 0L) == 0) {
                if (leastNiceness > 0) {
                    attributes.set(
                            JAVA_INT, NICENESS_AT, Math.max(leastNiceness, attributes.get(JAVA_INT, NICENESS_AT)));
                }
                attributes.set(JAVA_LONG, TURN_NANOS_AT, TimeUnit.MICROSECONDS.toNanos(turnMicros));
                var _ = (long) syscall.invokeExact(set, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable unlinked) {
            // As when descriptors have run out. The thread's work is still done.
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle syscall() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }
}
