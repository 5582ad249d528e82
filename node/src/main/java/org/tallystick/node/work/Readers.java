package org.tallystick.node.work;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.tallystick.consensus.HistoryServer;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.node.peers.PeerSender;

/** The threads that read old batches. Live clients, returning ones and peers each have their own, so none holds up another. */
public final class Readers implements AutoCloseable {
    private static final int PEER_THREADS = 2;
    private static final int MAX_QUERIES_PER_PEER = 8;

    private final ExecutorService forClients;
    private final ExecutorService forBacklogs;
    private final ExecutorService forPeers;
    private final HistoryServer server;
    private final PeerSender peers;
    private final List<AtomicInteger> queriesByPeer;
    private final Warnings damageWarnings = new Warnings();
    private final LongAdder damagedReads;

    public Readers(int members, int clientThreads, History history, PeerSender peers, Statistics statistics) {
        this.peers = peers;
        // A read changes nothing, so one that fails is no reason to stop the node.
        var failures = new Warnings();
        Thread.UncaughtExceptionHandler onFailure = (_, e) -> failures.warn("A read of the log failed.", e);
        forClients = Threads.pool("client-reads", clientThreads, onFailure);
        forBacklogs = Threads.pool("backlog-reads", clientThreads, onFailure);
        forPeers = Threads.pool("peer-reads", PEER_THREADS, onFailure);
        server = new HistoryServer(history, this::onDamage);
        queriesByPeer = Stream.generate(AtomicInteger::new).limit(members).toList();
        damagedReads = statistics.counter("disk.damaged-reads");
    }

    /** Serving bounds how many it asks for. */
    public void readForClient(Runnable read) {
        forClients.execute(read);
    }

    /** For subscribers that are far behind. However many they are, they get these threads and no more. */
    public void readBacklog(Runnable read) {
        forBacklogs.execute(read);
    }

    /** Drops the query if the peer has too many waiting. */
    public void answer(int member, HistoryQuery query) {
        AtomicInteger waiting = queriesByPeer.get(member);
        if (waiting.get() < MAX_QUERIES_PER_PEER) {
            waiting.incrementAndGet();
            forPeers.execute(() -> {
                try {
                    peers.send(member, server.answer(query));
                } finally {
                    waiting.decrementAndGet();
                }
            });
        }
    }

    public void onDamage(DamagedHistoryException damage) {
        damagedReads.increment();
        damageWarnings.warn(String.valueOf(damage.getMessage()));
    }

    @Override
    public void close() {
        forClients.close();
        forBacklogs.close();
        forPeers.close();
    }
}
