package org.tallystick.node.clients;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.node.work.ReaderPool;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.node.work.Statistics;
import org.tallystick.serving.DiskTask;
import org.tallystick.serving.ServingHost;

/** What serving asks of the node: a bounded way to the replica's thread, and threads that may wait for the disk. */
public final class NodeServingHost implements ServingHost {
    private static final long MAX_WAITING_BYTES = 32L * Limits.MIB;
    private static final long COURIER_RESERVE_BYTES = 8L * Limits.MIB;

    private final ReplicaInbox slices;
    private final ReplicaInbox queries;
    private final ReaderPool readerPool;
    private final DoubleSupplier storePressure;
    private final Statistics statistics;
    private final IntFunction<WaitReport> announcer;
    private final AtomicLong waitingBytes = new AtomicLong();

    public NodeServingHost(
            ReplicaThread replica,
            ReaderPool readerPool,
            DoubleSupplier storePressure,
            Statistics statistics,
            IntFunction<WaitReport> announcer) {
        this.storePressure = storePressure;
        this.announcer = announcer;
        slices = replica.newInbox();
        queries = replica.newInbox();
        this.readerPool = readerPool;
        this.statistics = statistics;
    }

    @Override
    public boolean submit(AuthenticSlice slice) {
        boolean isReserved = Courier.carriesGovernance(slice.submission().header());
        if (waitingBytes.get() > MAX_WAITING_BYTES + (isReserved ? COURIER_RESERVE_BYTES : 0)) {
            return false;
        }
        int bytes = slice.submission().sizeBytes();
        waitingBytes.addAndGet(bytes);
        slices.add(replica -> {
            waitingBytes.addAndGet(-bytes);
            replica.onSubmission(slice);
        });
        return true;
    }

    @Override
    public double storePressure() {
        return storePressure.getAsDouble();
    }

    @Override
    public WaitReport announceWait(int waitMillis) {
        return announcer.apply(waitMillis);
    }

    @Override
    public void read(Runnable task) {
        readerPool.readForClient(task);
    }

    @Override
    public void readBacklog(DiskTask task) {
        readerPool.readBacklog(task);
    }

    @Override
    public void onLiveTraffic(int slices, long bytes) {
        readerPool.onLiveTraffic(slices, bytes);
    }

    @Override
    public void withReplica(Consumer<Replica> task) {
        queries.add(task);
    }

    @Override
    public Map<String, Long> counters() {
        return statistics.snapshot();
    }

    @Override
    public void onDamage(int partition, DamagedHistoryException damage) {
        readerPool.onDamage(damage);
    }
}
