package org.tallystick.node;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.node.assembly.Platform;
import org.tallystick.node.monitor.NodePorts;
import org.tallystick.node.peers.PeerLoops;
import org.tallystick.node.work.TaskScheduler;
import org.tallystick.node.work.Urgency;
import org.tallystick.node.work.Worker;
import org.tallystick.transport.FileLimit;
import org.tallystick.transport.Transport;

/**
 * What the groups of one process use together: its network threads, the threads that read, its HTTP ports, its heap and its files.
 * Each group takes shares, which it can close without disturbing the others. Thread-safe.
 */
final class SharedParts implements AutoCloseable {
    private static final int REMEMBERED_SIGNATURES = 1 << 18;
    private static final int PEER_READ_THREADS = 2;

    /** They mostly wait for the object store. */
    private static final int COLD_READ_THREADS = 32;

    /** The most groups that the process hosts at once. Every budget is divided by this, so none grows while a neighbour is away. */
    final int groups;

    final NodePorts httpPorts;
    final SignatureCache signatures = new SignatureCache(REMEMBERED_SIGNATURES);
    final Transport clientLoops;
    final Transport handshakes;
    final Worker newApps;
    final Worker coldReads;

    private final OpenParts parts = new OpenParts();
    private final PeerLoops peerLoops;
    private final Map<Platform.Job, Worker> workers = new EnumMap<>(Platform.Job.class);
    private final BitSet placesTaken = new BitSet();

    /** @param first the group whose settings say how many threads there are */
    SharedParts(NodeConfig first, int groups, NodePorts httpPorts, Thread.UncaughtExceptionHandler onFailure) {
        this.groups = groups;
        this.httpPorts = httpPorts;
        NodeConfig.Threads threads = first.threads();
        // A group that is busy all the time needs one thread of each such kind, and the cores allow only so many busy
        // groups.
        int lanes = Math.min(groups, Math.max(2, threads.peers()));
        peerLoops = parts.add(new PeerLoops(first.seat().member(), threads.peers(), lanes), PeerLoops::close);
        clientLoops = parts.add(Urgency.CLIENTS.giveTo(new Transport("clients", threads.clients())), Transport::close);
        handshakes = parts.add(Transport.prompt("handshakes", threads.clients()), Transport::close);
        newApps = own(new TaskScheduler("new-apps", 1, onFailure));
        coldReads = own(TaskScheduler.forReads("cold-reads", COLD_READ_THREADS, "old history"));
        workers.put(
                Platform.Job.CLIENT_READS, own(TaskScheduler.forReads("client-reads", threads.readers(), "a client")));
        // Nothing else paces subscribers that are far behind: they get one thread for each that serves clients.
        workers.put(
                Platform.Job.BACKLOG_READS,
                own(TaskScheduler.forPatientReads("backlog-reads", threads.clients(), "a client")));
        workers.put(
                Platform.Job.PEER_READS,
                own(TaskScheduler.forReads("peer-reads", lanes * PEER_READ_THREADS, "a peer")));
        workers.put(Platform.Job.KEYS, own(new TaskScheduler("keys", 1, onFailure)));
        workers.put(Platform.Job.SCRUBBING, own(new TaskScheduler("scrub", 1, onFailure)));
    }

    private Worker own(TaskScheduler threads) {
        return parts.add(threads, TaskScheduler::close);
    }

    /** Null for a job that each group has a thread of its own for. */
    @Nullable
    Worker workerFor(Platform.Job job) {
        return workers.get(job);
    }

    /** A group's share of the threads that face peers, on those that its neighbours use least. It goes to {@code ofGroup}. */
    synchronized PeerLoops sharePeerLoops(int member, OpenParts ofGroup) {
        int place = placesTaken.nextClearBit(0);
        placesTaken.set(place);
        ofGroup.add(place, this::vacate);
        return ofGroup.add(peerLoops.share(member, place), PeerLoops::close);
    }

    private synchronized void vacate(int place) {
        placesTaken.clear(place);
    }

    long heapBytesOfAGroup() {
        return Runtime.getRuntime().maxMemory() / groups;
    }

    long filesOfAGroup() {
        return FileLimit.ofThisProcess() / groups;
    }

    @Override
    public void close() {
        parts.close();
    }
}
