package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.faults.machine.MemberProcess;
import org.tallystick.node.local.ChildProcess;

/** One member's broker, through all its restarts. Thread-safe. */
final class KafkaBrokerProcess implements MemberProcess.Controls {
    final MemberProcess faults = new MemberProcess(this);
    final Path log;
    private final List<String> command;
    private final Path countersFile;
    private volatile @Nullable ChildProcess running;
    private volatile @Nullable Integer unexpectedStatus;

    KafkaBrokerProcess(List<String> command, Path log, Path countersFile) {
        this.command = command;
        this.log = log;
        this.countersFile = countersFile;
    }

    boolean isRunning() {
        return BrokerCounters.read(countersFile).isServing();
    }

    BenchNodes.Counters counters() {
        BrokerCounters counters = BrokerCounters.read(countersFile);
        return new BenchNodes.Counters(counters.bytesSent(), counters.leadershipsGained(), 0, 0, 0);
    }

    /** The exit status, if it has ever ended without being killed here. */
    synchronized Optional<Integer> unexpectedExit() {
        ChildProcess last = running;
        if (last != null && !last.process().isAlive()) {
            unexpectedStatus = last.process().exitValue();
        }
        return Optional.ofNullable(unexpectedStatus);
    }

    @Override
    public void start() {
        try {
            running = ChildProcess.start(command, log);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start a Kafka broker", e);
        }
    }

    @Override
    public void kill() {
        release().ifPresent(ChildProcess::kill);
    }

    private synchronized Optional<ChildProcess> release() {
        unexpectedExit();
        Optional<ChildProcess> released = Optional.ofNullable(running);
        running = null;
        return released;
    }

    @Override
    public void pause() {
        Optional.ofNullable(running).ifPresent(ChildProcess::pause);
    }

    @Override
    public void resume() {
        Optional.ofNullable(running).ifPresent(ChildProcess::resume);
    }

    @Override
    public Optional<Process> process() {
        return Optional.ofNullable(running).map(ChildProcess::process).filter(Process::isAlive);
    }
}
