package org.tallystick.adversary.machine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Holds a process under SIGSTOP. */
public final class Freeze implements AutoCloseable {
    // A shell sends both signals, the second when its input closes. So if we are killed, the frozen process still
    // wakes, notices that we are gone, and ends.
    private static final String SCRIPT = "trap '' INT TERM HUP; kill -STOP $0; read line; kill -CONT $0";
    private static final long PATIENCE_SECONDS = 30;

    private final Process holder;
    private final ProcessHandle frozen;

    private Freeze(Process holder, ProcessHandle frozen) {
        this.holder = holder;
        this.frozen = frozen;
    }

    /** Returns once the kernel shows the process as stopped, or it has ended. */
    public static Freeze of(ProcessHandle process) throws IOException {
        var freeze = new Freeze(
                new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(process.pid()))
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start(),
                process);
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
        while (!freeze.holds() && process.isAlive() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(200_000);
        }
        return freeze;
    }

    /** Whether the kernel shows the process as stopped. */
    public boolean holds() throws IOException {
        String pid = Long.toString(frozen.pid());
        if (!Files.isDirectory(Path.of("/proc/self"))) {
            Process ps = new ProcessBuilder("ps", "-o", "state=", "-p", pid).start();
            return new String(ps.getInputStream().readAllBytes(), StandardCharsets.UTF_8).startsWith("T");
        }
        try {
            String stat = Files.readString(Path.of("/proc", pid, "stat"));
            return stat.charAt(stat.lastIndexOf(')') + 2) == 'T';
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    /** Lets the process continue. */
    @Override
    public void close() throws IOException {
        holder.getOutputStream().close();
        holder.onExit().join();
    }
}
