package org.tallystick.node.assembly;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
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
    private final List<Line> lines = new ArrayList<>();

    PeerReadPool(int members, HistoryServer server, Platform platform) {
        this.server = server;
        this.platform = platform;
        worker = platform.worker(Platform.Job.PEER_READS);
        for (int member = 0; member < members; member++) {
            lines.add(new Line(member, new Line(member, null)));
        }
    }

    /** Drops the query if the peer has too many waiting. */
    void answer(int member, HistoryQuery query) {
        lines.get(member).add(query);
    }

    /** One peer's queries. The first stays until it has been answered and the rest is over. */
    private final class Line {
        private final int member;

        /** It takes over those that need cold history, so that a store which hangs holds up no read of the disk. Null for that line itself. */
        private final @Nullable Line cold;

        private final Queue<HistoryQuery> waiting = new ArrayDeque<>();

        Line(int member, @Nullable Line cold) {
            this.member = member;
            this.cold = cold;
        }

        synchronized void add(HistoryQuery query) {
            if (waiting.size() < MAX_QUERIES_PER_PEER && waiting.add(query) && waiting.size() == 1) {
                begin(query);
            }
        }

        private void begin(HistoryQuery query) {
            if (cold == null) {
                Objects.requireNonNull(platform.cold()).reads().execute(() -> read(query));
            } else {
                worker.execute(() -> ColdHistory.withoutWaiting(() -> read(query)));
            }
        }

        private void read(HistoryQuery query) {
            long startMicros = platform.nowMicros();
            try {
                platform.peers().send(member, server.answer(query));
            } catch (ColdReadException notOnThisThread) {
                Objects.requireNonNull(cold).add(query);
            } finally {
                worker.after(platform.nowMicros() - startMicros, this::endRest);
            }
        }

        private synchronized void endRest() {
            waiting.remove();
            HistoryQuery next = waiting.peek();
            if (next != null) {
                begin(next);
            }
        }
    }
}
