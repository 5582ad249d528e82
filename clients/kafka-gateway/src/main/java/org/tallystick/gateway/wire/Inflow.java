package org.tallystick.gateway.wire;

import java.util.concurrent.CompletableFuture;

/** Decides when a connection's further requests are taken. */
public interface Inflow {
    /** None is taken, and the socket is not read, until this completes. Only the connection's thread may call it. */
    void pauseUntil(CompletableFuture<?> resumed);

    /** None is ever taken. Those that have been are answered, and then the connection ends. Any thread may call it. */
    void hangUp();
}
