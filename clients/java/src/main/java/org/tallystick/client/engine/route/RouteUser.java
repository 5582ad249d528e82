package org.tallystick.client.engine.route;

import org.jspecify.annotations.Nullable;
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

    /** This standby misses the member in use, which answers pings all the same. It may be cut off from its peers, and not say so. */
    default void onMemberMissed(Link standby) {}

    /** The only member that the client may use has lied. */
    default void onBadData(ClientException error) {}

    /** A change of the roster has voided the client's credential. It hears that again whenever a connection fails. */
    default void onVoided(ClientException error) {}

    /** Whether a member that is cut off is of any use to it (P5). */
    default boolean isReader() {
        return true;
    }

    /** What a member must have to be level with this user now, or null if it has verified nothing. */
    default @Nullable HomeAudition audition() {
        return null;
    }

    /** What it has sent, and awaits the acknowledgement of. */
    default int bytesInFlight() {
        return 0;
    }
}
