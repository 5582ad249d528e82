package org.tallystick.client;

import org.tallystick.client.engine.Identity;
import org.tallystick.client.model.ClientOptions;

/** The threads that any number of clients share. Each client stays on one of them. */
public final class ClientRuntime implements AutoCloseable {
    public ClientRuntime(int threads) {}

    /** Returns at once. Connections are made when there is work. */
    public TallyClient connect(Identity identity, ClientOptions options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
