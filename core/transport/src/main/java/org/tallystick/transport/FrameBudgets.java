package org.tallystick.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.ledger.roster.Group;

/** Room for unfinished large frames. Each member has its own, because it can invent any number of apps to fill it. */
final class FrameBudgets {
    private final long bytesEach;
    private final Map<Integer, AtomicLong> byMember = new ConcurrentHashMap<>();

    FrameBudgets(long bytesEach) {
        this.bytesEach = bytesEach;
    }

    AtomicLong of(RemoteIdentity peer) {
        return byMember.computeIfAbsent(memberOf(peer), ignored -> new AtomicLong(bytesEach));
    }

    static int memberOf(RemoteIdentity peer) {
        return peer instanceof RemoteIdentity.App app
                ? app.credential().app().member()
                : peer instanceof RemoteIdentity.Node node ? node.member() : Group.MAX_SIZE;
    }
}
