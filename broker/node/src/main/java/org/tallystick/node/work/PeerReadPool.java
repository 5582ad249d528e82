package org.tallystick.node.work;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.node.peers.PeerSender;

/**
 * Answers peers that are catching up, behind live work. Each peer has one answer in the making at most, and after it
 * waits as long again. So a peer gets half a thread at most however much it asks, while one that lacks only a batch or
 * two hardly waits. A slow disk makes the rests longer too.
 */
public final class PeerReadPool implements AutoCloseable {
    private static final int THREADS = 2;

    /** An honest peer has one open for catching up and one for repairs, and may have given up on as many. */
    private static final int MAX_QUERIES_PER_PEER = 4;

    private final ScheduledExecutorService threads = Threads.timer("peer-reads", THREADS);
    private final ThrottledWarning failures = new ThrottledWarning();
    private final HistoryServer server;
    private final PeerSender peers;

    /** The first of each stays there until it has been answered and the rest is over. */
    private final List<Queue<HistoryQuery>> queriesByPeer = new ArrayList<>();

    public PeerReadPool(int members, HistoryServer server, PeerSender peers) {
        this.server = server;
        this.peers = peers;
        for (int member = 0; member < members; member++) {
            queriesByPeer.add(new ArrayDeque<>());
        }
    }

    /** Drops the query if the peer has too many waiting. */
    public synchronized void answer(int member, HistoryQuery query) {
        Queue<HistoryQuery> waiting = queriesByPeer.get(member);
        if (waiting.size() < MAX_QUERIES_PER_PEER && waiting.add(query) && waiting.size() == 1) {
            threads.execute(() -> read(member, query));
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private void read(int member, HistoryQuery query) {
        long start = System.nanoTime();
        try {
            peers.send(member, server.answer(query));
        } catch (RuntimeException e) {
            failures.warn("A read of the log for a peer failed.", e);
        }
        threads.schedule(() -> endRest(member), System.nanoTime() - start, TimeUnit.NANOSECONDS);
    }

    private synchronized void endRest(int member) {
        Queue<HistoryQuery> waiting = queriesByPeer.get(member);
        waiting.remove();
        HistoryQuery next = waiting.peek();
        if (next != null) {
            threads.execute(() -> read(member, next));
        }
    }
}
