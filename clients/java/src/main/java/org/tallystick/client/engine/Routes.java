package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The client's routes. Each group has a main one, and a further one for each subscriber after the first. */
final class Routes {
    private final ClientContext clientContext;
    private final Map<Integer, Route> mainByGroup = new TreeMap<>();
    private final List<Route> all = new ArrayList<>(1);
    private final List<Route> takenByReaders = new ArrayList<>();

    Routes(ClientContext clientContext) {
        this.clientContext = clientContext;
    }

    Route main(int group) {
        return mainByGroup.computeIfAbsent(group, ignored -> open(group, new MemberRanking(clientContext)));
    }

    /** Subscriptions and credit belong to a connection, so two subscribers cannot share one. */
    Route takeForReading(int group) {
        Route main = main(group);
        Route route = takenByReaders.contains(main) ? open(group, main.memberRanking) : main;
        takenByReaders.add(route);
        return route;
    }

    /** Disconnects, so that nothing of this reader's subscriptions or credit reaches the next. */
    void giveBack(Route route) {
        takenByReaders.remove(route);
        route.disconnect();
        if (route.equals(main(route.group))) {
            route.wake();
        } else {
            all.remove(route);
        }
    }

    private Route open(int group, MemberRanking memberRanking) {
        var route = new Route(clientContext, group, memberRanking);
        all.add(route);
        return route;
    }

    void disconnect() {
        clientContext.isOffline = true;
        all.forEach(Route::disconnect);
    }

    void reconnect() {
        clientContext.isOffline = false;
        all.forEach(Route::wake);
    }
}
