package org.tallystick.node.clients;

import java.util.function.Consumer;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The part of a node's interceptors that stands between it and its clients. The same rules hold for it. */
public interface ClientInterceptors {
    /** Called for each client connection. Returns what the node answers through. */
    default Consumer<ToClient> toClient(AppId app, Consumer<ToClient> network) {
        return network;
    }

    /**
     * Called for each client connection. Returns what is given each decoded request.
     *
     * @param network sends straight to that client, past {@link #toClient}
     */
    default Consumer<ToNode> fromClient(AppId app, Consumer<ToNode> node, Consumer<ToClient> network) {
        return node;
    }
}
