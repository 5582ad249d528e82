package org.tallystick.node.clients;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.work.Meters;

/**
 * Shares out a node's client connections (P9). A member can invent any number of apps, so those of all the liars together get only
 * half. One credential gets only a quarter of its member's share, so that a stolen one cannot lock its member out.
 * Other members' apps hold standbys here, and leave a quarter to the node's own in any case. Thread-safe.
 */
final class ConnectionQuotas {
    /** For each member's authority, and as many again for its revoked apps. They come on top of the node's limit. */
    private static final int RESERVED_PER_MEMBER = 32;

    private static final int CREDENTIALS_PER_SHARE = 4;
    private static final int MIN_PER_CREDENTIAL = RESERVED_PER_MEMBER / CREDENTIALS_PER_SHARE;

    enum Kind {
        APPS,
        AUTHORITY,
        /** A revoked app may stay for a moment to read the proof, and takes nothing from those that are in good standing. */
        REVOKED;

        static Kind of(AppId app, boolean isRevoked) {
            return isRevoked ? REVOKED : Courier.is(app) ? AUTHORITY : APPS;
        }
    }

    private static final class Share {
        final int limit;
        /** By text, which a hash table bears even if a liar makes it collide. */
        final Map<String, Integer> byCredential = new HashMap<>();

        int open;

        Share(int limit) {
            this.limit = limit;
        }
    }

    private final int self;
    private final int maxClients;
    private final Share[][] shares;
    private int openForApps;

    ConnectionQuotas(Seat seat, int maxClients, MeterRegistry meters) {
        this.self = seat.member();
        this.maxClients = maxClients;
        shares = new Share[Kind.values().length][seat.size()];
        for (int member = 0; member < seat.size(); member++) {
            var apps =
                    new Share(member == seat.member() ? maxClients : Math.max(1, maxClients / (2 * seat.maxFaulty())));
            shares[Kind.APPS.ordinal()][member] = apps;
            shares[Kind.AUTHORITY.ordinal()][member] = new Share(RESERVED_PER_MEMBER);
            shares[Kind.REVOKED.ordinal()][member] = new Share(RESERVED_PER_MEMBER);
            Gauge.builder("shares.connections.used", () -> openIn(apps))
                    .tags(Meters.about(member))
                    .register(meters);
            Gauge.builder("shares.connections.limit", () -> apps.limit)
                    .tags(Meters.about(member))
                    .register(meters);
        }
    }

    /** How many connections a node may hold beyond its limit for apps. */
    static int reserved(int members) {
        return 2 * RESERVED_PER_MEMBER * members;
    }

    private synchronized int openIn(Share share) {
        return share.open;
    }

    /** Why the app may not have one more connection, or null if it may. */
    synchronized @Nullable String objectionTo(AppId app, Kind kind) {
        Share share = shareOf(app, kind);
        int perCredential = Math.max(MIN_PER_CREDENTIAL, share.limit / CREDENTIALS_PER_SHARE);
        if (kind == Kind.APPS && openForApps >= maxClients) {
            return full(maxClients, "");
        }
        int maxGuests = maxClients - maxClients / CREDENTIALS_PER_SHARE;
        if (kind == Kind.APPS && app.member() != self && openForApps - shares[kind.ordinal()][self].open >= maxGuests) {
            return full(maxGuests, " for the apps of all other members");
        }
        if (share.open >= share.limit) {
            return full(
                    share.limit,
                    switch (kind) {
                        case APPS -> " for the apps of this member";
                        case AUTHORITY -> " for the authority of this member";
                        case REVOKED -> " for the revoked apps of this member";
                    });
        }
        return share.byCredential.getOrDefault(keyOf(app), 0) >= perCredential
                ? full(perCredential, kind == Kind.REVOKED ? " for one revoked credential" : " for one credential")
                : null;
    }

    private static String full(int limit, String whose) {
        return "the node already holds its limit of " + limit + " connections" + whose
                + ". There is room again when one of them closes. Use another member's node.";
    }

    /** Counts one more connection, unless there is no room for it. */
    synchronized boolean tryTake(AppId app, Kind kind) {
        boolean hasRoom = objectionTo(app, kind) == null;
        if (hasRoom) {
            add(app, kind, 1);
        }
        return hasRoom;
    }

    synchronized void release(AppId app, Kind kind) {
        add(app, kind, -1);
    }

    private void add(AppId app, Kind kind, int change) {
        Share share = shareOf(app, kind);
        share.open += change;
        share.byCredential.merge(keyOf(app), change, (before, more) -> before + more == 0 ? null : before + more);
        openForApps += kind == Kind.APPS ? change : 0;
    }

    private Share shareOf(AppId app, Kind kind) {
        return shares[kind.ordinal()][app.member()];
    }

    private static String keyOf(AppId app) {
        return app.keys().signing().toString();
    }
}
