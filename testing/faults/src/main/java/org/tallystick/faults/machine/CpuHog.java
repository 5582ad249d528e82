package org.tallystick.faults.machine;

import java.io.IOException;
import java.util.List;

/**
 * Stands in for a busy host. It runs one endless loop on each core that a member's process may use, for a burst at a time and with a rest
 * as long between them. Unlike {@link CpuThrottle} it leaves the member's threads to wait for a core one by one. Linux only.
 */
public final class CpuHog implements AutoCloseable {
    /** It ends by itself, within a burst, once this process is gone. */
    private static final String SCRIPT = """
            ranges=$(taskset --cpu-list --pid "$1" | sed 's/.*: //; s/,/ /g')
            while kill -0 $PPID; do
                for range in $ranges; do
                    for core in $(seq "${range%-*}" "${range#*-}"); do
                        taskset --cpu-list "$core" timeout "$2" sh -c 'while :; do :; done' &
                    done
                done
                wait
                sleep "$2"
            done
            """;

    private final Process shell;

    public CpuHog(long pid, long burstMillis) throws IOException {
        shell = new ProcessBuilder("sh", "-c", SCRIPT, "hog", Long.toString(pid), Double.toString(burstMillis / 1e3))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    @Override
    public void close() {
        List<ProcessHandle> loops = shell.descendants().toList();
        shell.destroy();
        loops.forEach(ProcessHandle::destroy);
    }
}
