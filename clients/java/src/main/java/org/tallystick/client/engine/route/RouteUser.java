package org.tallystick.client.engine.route;

import org.tallystick.client.model.ClientException;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;

/** Something that talks to a group through a {@link Route}. */
public interface RouteUser {
    /** True while it expects something from the member. A route that nobody waits on has no timers. */
    boolean isWaiting();

    /** The route's member, or that member's standing, has changed. */
    void onRouteChanged();

    /** A message that answers no question, from any of the route's links. */
    void onMessage(Link link, ToClient message) throws InvalidProofException;

    /** The only member that the client may use has lied. */
    default void onBadData(ClientException error) {}

    /** True if it reads partitions, and so may rightly hear nothing for hours. */
    default boolean isSubscriber() {
        return false;
    }
}
