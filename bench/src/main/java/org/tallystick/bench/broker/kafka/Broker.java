package org.tallystick.bench.broker.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.adversary.machine.MemberProcess;
import org.tallystick.bench.broker.Nodes;
import org.tallystick.node.local.TiedProcess;

/** One member's broker, through all its restarts. Thread-safe. */
final class Broker implements MemberProcess.Controls {
    final MemberProcess faults = new MemberProcess(this);
    final Path log;
    private final List<String> command;
    private final Path countersFile;
    private volatile @Nullable TiedProcess running;
    private volatile @Nullable Integer unexpectedStatus;

    Broker(List<String> command, Path log, Path countersFile) {
        this.command = command;
        this.log = log;
        this.countersFile = countersFile;
    }

    boolean isRunning() {
        return BrokerCounters.read(countersFile).isServing();
    }

    Nodes.Counters counters() {
        BrokerCounters counters = BrokerCounters.read(countersFile);
        return new Nodes.Counters(counters.bytesSent(), counters.leadershipsGained(), 0, 0);
    }

    /** The exit status, if it has ever ended without being killed here. */
    synchronized Optional<Integer> unexpectedExit() {
        TiedProcess last = running;
        if (last != null && !last.process().isAlive()) {
            unexpectedStatus = last.process().exitValue();
        }
        return Optional.ofNullable(unexpectedStatus);
    }

    @Override
    public void start() {
        try {
            running = TiedProcess.start(command, log);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot start a Kafka broker", e);
        }
    }

    @Override
    public void kill() {
        release().ifPresent(TiedProcess::kill);
    }

    private synchronized Optional<TiedProcess> release() {
        unexpectedExit();
        Optional<TiedProcess> released = Optional.ofNullable(running);
        running = null;
        return released;
    }

    @Override
    public void pause() {
        Optional.ofNullable(running).ifPresent(TiedProcess::pause);
    }

    @Override
    public void resume() {
        Optional.ofNullable(running).ifPresent(TiedProcess::resume);
    }

    @Override
    public Optional<Process> process() {
        return Optional.ofNullable(running).map(TiedProcess::process).filter(Process::isAlive);
    }
}
