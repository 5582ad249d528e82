package org.tallystick.adversary.machine;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One member's process, through pauses and crashes that may overlap. It runs while no outage is open, and is frozen
 * while any pause is. Thread-safe.
 */
public final class MemberProcess implements AutoCloseable {
    public interface Starter {
        Process start() throws IOException;
    }

    private final Starter starter;
    private volatile @Nullable Process process;
    private @Nullable Freeze freeze;
    private int pauses;
    private int outages;
    private boolean isClosed;
    private volatile @Nullable Integer unexpectedStatus;

    public MemberProcess(Starter starter) throws IOException {
        this.starter = starter;
        this.process = starter.start();
    }

    public OptionalLong pid() {
        Process running = process;
        return running != null && running.isAlive() ? OptionalLong.of(running.pid()) : OptionalLong.empty();
    }

    /** The exit status, if a process of this member has ever ended without being killed here. */
    public synchronized Optional<Integer> unexpectedExit() {
        if (process != null && !process.isAlive()) {
            unexpectedStatus = process.exitValue();
        }
        return Optional.ofNullable(unexpectedStatus);
    }

    public synchronized boolean isFrozen() throws IOException {
        return freeze != null && freeze.holds();
    }

    public synchronized void beginPause() throws IOException {
        pauses++;
        applyPauses();
    }

    public synchronized void endPause() throws IOException {
        pauses--;
        applyPauses();
    }

    /** Sends SIGKILL and waits for the death. Returns false if the member was down already. */
    public synchronized boolean beginOutage() throws IOException {
        outages++;
        return kill();
    }

    /** Starts the member again, unless another outage is still open. */
    public synchronized void endOutage() throws IOException {
        if (--outages == 0 && !isClosed) {
            process = starter.start();
            applyPauses();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        kill();
    }

    private boolean kill() throws IOException {
        unexpectedExit();
        Process victim = process;
        process = null;
        boolean wasAlive = victim != null && victim.isAlive();
        if (victim != null) {
            victim.destroyForcibly().onExit().join();
        }
        applyPauses();
        return wasAlive;
    }

    private void applyPauses() throws IOException {
        if (pauses > 0 && process != null) {
            if (freeze == null) {
                freeze = Freeze.of(process.toHandle());
            }
        } else if (freeze != null) {
            freeze.close();
            freeze = null;
        }
    }
}
