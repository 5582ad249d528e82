package org.tallystick.faults.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.OptionalLong;

/**
 * Stops, continues and meters another process through the C library. Java's own means are too coarse for slices of
 * milliseconds: a signal would take a new process, and CPU time comes in hundredths of a second.
 */
final class LinuxProcess {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final MethodHandle KILL = function("kill", JAVA_INT, JAVA_INT);
    private static final MethodHandle CPU_CLOCK = function("clock_getcpuclockid", JAVA_INT, ADDRESS);
    private static final MethodHandle READ_CLOCK = function("clock_gettime", JAVA_INT, ADDRESS);

    private LinuxProcess() {}

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }

    static void setStopped(long pid, boolean isStopped) {
        call(KILL, (int) pid, isStopped ? SIGSTOP : SIGCONT);
    }

    /** The CPU time of all its threads so far. Empty if it is gone. */
    static OptionalLong cpuNanos(long pid) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment clock = arena.allocate(JAVA_INT);
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            if (call(CPU_CLOCK, (int) pid, clock) != 0 || call(READ_CLOCK, clock.get(JAVA_INT, 0), time) != 0) {
                return OptionalLong.empty();
            }
            return OptionalLong.of(time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1));
        }
    }

    private static int call(MethodHandle function, int first, Object second) {
        try {
            return (int) function.invoke(first, second);
        } catch (Throwable e) {
            throw new IllegalStateException("A call of the C library failed.", e);
        }
    }
}
