package org.tallystick.node.work;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Lets every other thread go first. On Linux, Java's own priorities do nothing. Elsewhere this does nothing. */
final class LowPriority {
    private static final int PRIO_PROCESS = 0;
    /** Beside a busy thread of the usual priority, it still gets a tenth of a core. */
    private static final int NICENESS = 10;

    private LowPriority() {}

    /** It cannot be undone, and any thread that this one starts inherits it. */
    @SuppressWarnings("restricted")
    static void forThisThread() {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
                    .invokeExact(PRIO_PROCESS, 0, NICENESS);
        } catch (Throwable unlinked) {
            // As when descriptors have run out. The thread's work is still done.
        }
    }
}
