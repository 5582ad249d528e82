package org.tallystick.serving;

import org.tallystick.ledger.log.FormatLevel;

/** One client's connection, as its {@link Session} sees it. Called only on the shard's thread. */
public interface ClientLink {
    /** Queues one frame. It never blocks or drops: the session watches {@link #isWritable} and bounds what waits. */
    void send(Reply reply);

    /** The highest format level that both ends know. */
    default int level() {
        return FormatLevel.LATEST;
    }

    /** Starts writing what was queued. */
    void flush();

    /** False while much is queued. Call {@link Session#onWritable} when it turns true again. */
    boolean isWritable();

    /** While it is paused, requests should stay in the socket, which holds the client back. It never calls back. */
    void setPaused(boolean pauses);

    /** The app's credential has been revoked since the session began. It never calls back. */
    default void onRevoked() {}

    void close(String reason);
}
