package org.tallystick.node.peers;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Lane;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.ReplicaThread;
import org.tallystick.transport.Connection;
import org.tallystick.transport.Loop;

/**
 * One lane from one peer: its connection, and its own inbox. It stops reading while the replica is behind with that
 * inbox. That outlasts the connection, so connecting again gains nothing (P9).
 */
final class InboundLink {
    private static final long MAX_WAITING_BYTES = 4L * Limits.MIB;

    /** Each message is charged this on top of its bytes, because a small one takes more memory than that. */
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    final Loop loop;
    final ReplicaInbox inbox;
    private @Nullable Connection connection;
    private long waitingBytes;
    private int asideTasks;

    InboundLink(int member, Lane lane, Loop loop, ReplicaThread replica) {
        this.loop = loop;
        inbox = replica.newInbox(member, lane, this::onInboxEmpty);
    }

    /** A peer has one connection for each lane. The newer wins, because the older may be dead without our knowing. */
    synchronized void attach(Connection newer) {
        if (connection != null) {
            connection.close();
        }
        connection = newer;
        regulate();
    }

    /** On the loop, this is about the connection whose frame is being handled. */
    synchronized boolean isKeyCurrent() {
        return connection == null || connection.isPeerCurrent();
    }

    /**
     * Returns what goes on later, on the loop, with the frame that is being handled. It does nothing if that frame's key has been retired
     * by then: the link may have the next key's connection, and COMMITs count on the link's word (P2).
     */
    synchronized Runnable putOff(Runnable task) {
        Connection source = connection;
        return () -> loop.execute(() -> {
            if (source == null || source.isPeerCurrent()) {
                task.run();
            }
        });
    }

    /** Counts a frame that has been delivered, or dropped. */
    synchronized void charge(int frameBytes) {
        waitingBytes += frameBytes + MESSAGE_OVERHEAD_BYTES;
        if (waitingBytes > MAX_WAITING_BYTES) {
            regulate();
            // The inbox may be empty already. This makes sure that it is emptied once more.
            inbox.add(_ -> {});
        }
    }

    /** Stops reading until the task has run on another thread. So it holds up this lane of this peer, and nothing else. */
    void doAside(Executor threads, Runnable task) {
        addAsideTasks(1);
        threads.execute(() -> {
            try {
                task.run();
            } finally {
                addAsideTasks(-1);
            }
        });
    }

    private synchronized void addAsideTasks(int change) {
        asideTasks += change;
        regulate();
    }

    private synchronized void onInboxEmpty() {
        waitingBytes = 0;
        regulate();
    }

    private void regulate() {
        if (connection != null) {
            connection.setReading(asideTasks == 0 && waitingBytes <= MAX_WAITING_BYTES);
        }
    }
}
