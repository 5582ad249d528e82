package org.tallystick.transport;

/** Decides who may connect to a {@link Listener}, and handles those who do. Called on any of the network threads. */
public interface Acceptor {
    /** Throws to refuse a genuine node or app that does not belong here. The reason is sent to it. */
    void check(RemoteIdentity peer, int lane) throws TransportException;

    /** How much the unfinished large frames of one member's node and apps may hold together. */
    default long frameBudgetBytes() {
        return Runtime.getRuntime().maxMemory() / 16;
    }

    /**
     * How much may wait behind the full sockets of one member's node and apps together. Of a connection's frames, it counts only
     * those that keep it writable: whoever sends more must bound that.
     */
    default long backlogBudgetBytes(int member) {
        return Long.MAX_VALUE;
    }

    /** The loop that a connection should live on, which may be another transport's. */
    default Loop loopFor(RemoteIdentity peer, int lane, Loop present) {
        return present;
    }

    /** Called on the connection's loop, just before {@link ConnectionHandler#onOpen}. */
    ConnectionHandler accept(Connection connection);

    /** A connection ended before it opened. */
    void onRefused(String remoteAddress, TransportException cause);
}
