package org.tallystick.serving;

/** One client's connection, as its {@link Session} sees it. Called only on the shard's thread. */
public interface ClientLink {
    /** Queues one frame. It never blocks or drops: the session watches {@link #isWritable} and bounds what waits. */
    void send(Reply reply);

    /** Starts writing what was queued. */
    void flush();

    /** False while much is queued. Call {@link Session#onWritable} when it turns true again. */
    boolean isWritable();

    void close(String reason);
}
