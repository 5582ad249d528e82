package org.tallystick.node.assembly;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.tallystick.cold.ColdHistory;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.node.work.Worker;

/**
 * Answers peers that are catching up, behind live work. Each peer has one answer in the making at most, and after it
 * waits as long again. So a peer gets half a thread at most however much it asks (P9), while one that lacks only a batch or
 * two hardly waits. A slow disk makes the rests longer too.
 */
final class PeerReadPool {
    /** An honest peer has one open for catching up and one for repairs, and may have given up on as many. It may also read three stripes ahead. */
    private static final int MAX_QUERIES_PER_PEER = 7;

    private final HistoryServer server;
    private final Platform platform;
    private final Worker worker;

    /** The first of each stays there until it has been answered and the rest is over. */
    private final List<Queue<HistoryQuery>> queriesByPeer = new ArrayList<>();

    PeerReadPool(int members, HistoryServer server, Platform platform) {
        this.server = server;
        this.platform = platform;
        worker = platform.worker(Platform.Job.PEER_READS);
        for (int member = 0; member < members; member++) {
            queriesByPeer.add(new ArrayDeque<>());
        }
    }

    /** Drops the query if the peer has too many waiting. */
    synchronized void answer(int member, HistoryQuery query) {
        Queue<HistoryQuery> waiting = queriesByPeer.get(member);
        if (waiting.size() < MAX_QUERIES_PER_PEER && waiting.add(query) && waiting.size() == 1) {
            begin(member, query);
        }
    }

    private void begin(int member, HistoryQuery query) {
        worker.execute(() -> ColdHistory.withoutWaiting(() -> read(member, query)));
    }

    /** One that needs cold history begins again on other threads, so that an object store which hangs holds up no other peer. */
    private void read(int member, HistoryQuery query) {
        long startMicros = platform.nowMicros();
        boolean isOver = true;
        try {
            platform.peers().send(member, server.answer(query));
        } catch (ColdReadException notOnThisThread) {
            isOver = false;
            Objects.requireNonNull(platform.cold()).reads().execute(() -> read(member, query));
        } finally {
            if (isOver) {
                worker.after(platform.nowMicros() - startMicros, () -> endRest(member));
            }
        }
    }

    private synchronized void endRest(int member) {
        Queue<HistoryQuery> waiting = queriesByPeer.get(member);
        waiting.remove();
        HistoryQuery next = waiting.peek();
        if (next != null) {
            begin(member, next);
        }
    }
}
