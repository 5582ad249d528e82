package org.tallystick.faults.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One member's process, through pauses and crashes that may overlap. It runs while no outage is open, and is frozen
 * while any pause is. Thread-safe.
 */
public final class MemberProcess {
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

    /** The process itself. All but {@link #start} do nothing while there is none. */
    public interface Controls {
        void start();

        /** SIGKILL. Returns once it is gone. */
        void kill();

        void pause();

        void resume();

        Optional<Process> process();
    }

    private final Controls controls;
    private int pauses;
    private int outages;
    private boolean isThrottled;
    private boolean isClosed;

    public MemberProcess(Controls controls) {
        this.controls = controls;
    }

    /** Returns true once the kernel shows the process as stopped, and false if there is no process to stop. */
    public synchronized boolean beginPause() {
        pauses++;
        controls.pause();
        Instant deadline = Instant.now().plus(STOP_PATIENCE);
        while (controls.process().isPresent() && Instant.now().isBefore(deadline)) {
            if (controls.process().filter(process -> isStopped(process.pid())).isPresent()) {
                return true;
            }
            LockSupport.parkNanos(200_000);
        }
        return false;
    }

    public synchronized void endPause() {
        if (--pauses == 0) {
            isThrottled = false;
            controls.resume();
        }
    }

    /** Stops or continues it for a {@link CpuThrottle}, unless a pause holds it. Returns true if that changed anything. */
    synchronized boolean setThrottled(boolean throttled) {
        OptionalLong pid = pid();
        if (pauses > 0 || pid.isEmpty() || throttled == isThrottled) {
            return false;
        }
        isThrottled = throttled;
        LinuxProcess.setStopped(pid.getAsLong(), throttled);
        return true;
    }

    OptionalLong pid() {
        return controls.process().stream().mapToLong(Process::pid).findAny();
    }

    /** Kills the process. Returns false if the member was down already. */
    public boolean beginOutage() {
        return beginOutage(controls::kill);
    }

    /** Ends the process in another way. The caller sees to it that it is gone before the outage ends. */
    public synchronized boolean beginOutage(Runnable end) {
        outages++;
        boolean wasRunning = controls.process().isPresent();
        end.run();
        return wasRunning;
    }

    /** Starts the member again, unless another outage is still open. */
    public synchronized void endOutage() {
        if (--outages == 0 && !isClosed) {
            isThrottled = false;
            controls.start();
            if (pauses > 0) {
                controls.pause();
            }
        }
    }

    /** Kills the process for good. */
    public synchronized void close() {
        isClosed = true;
        controls.kill();
    }

    /** Whether the kernel shows the process as stopped by a signal. */
    public static boolean isStopped(long pid) {
        try {
            if (Files.isDirectory(Path.of("/proc/self"))) {
                String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
                return stat.charAt(stat.lastIndexOf(')') + 2) == 'T';
            }
            Process ps = new ProcessBuilder("ps", "-o", "state=", "-p", Long.toString(pid)).start();
            return ps.getInputStream().read() == 'T';
        } catch (IOException gone) {
            return false;
        }
    }
}
