package org.tallystick.client.engine.route;

import org.tallystick.ledger.wire.ToClient;

/** Stands in for a publisher that has yet to send. It waits for the route's first member, and for nothing after that. */
final class Readiness implements RouteUser {
    private final Route route;
    private boolean hasHadAMember;

    Readiness(Route route) {
        this.route = route;
    }

    @Override
    public boolean isWaiting() {
        hasHadAMember |= route.current() != null;
        return !hasHadAMember;
    }

    @Override
    public void onRouteChanged() {
        hasHadAMember |= route.current() != null;
    }

    @Override
    public void onMessage(Link link, ToClient message) {}

    @Override
    public boolean isReader() {
        return false;
    }
}
