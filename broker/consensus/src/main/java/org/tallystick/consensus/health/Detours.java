package org.tallystick.consensus.health;

import java.util.Arrays;
import java.util.List;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;

/** Finds a third member to pass slices on to a leader whose link with this node seems dead, in either direction. */
public final class Detours {
    private final Environment env;
    private final Peers peers;

    // By member: who passes its slices on, or the member itself, and since when one does.
    private final int[] via;
    private final long[] since;

    Detours(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
        via = new int[env.seat().size()];
        Arrays.setAll(via, member -> member);
        since = new long[env.seat().size()];
        Arrays.fill(since, Clock.NEVER);
    }

    /** The member itself, if it needs no detour or has none. */
    public int to(int member) {
        return via[member];
    }

    /** True if a detour to the member has just begun, after this time. What was sent just before it is probably lost. */
    public boolean isNewSince(int member, long sentAt) {
        return via[member] != member
                && sentAt < since[member]
                && env.since(since[member]) < env.tuning().minPatienceMicros();
    }

    void update() {
        for (Peer target : peers.others()) {
            int third = find(target);
            since[target.member] = third == via[target.member] ? since[target.member] : env.now();
            via[target.member] = third;
        }
    }

    private int find(Peer target) {
        List<Peer> others = peers.others();
        if (peers.fitness.isLostOnlyHere(target.member) || (peers.isAlive(target.member) && isDeaf(target))) {
            for (int step = 0; step < others.size(); step++) {
                Peer third = others.get((target.member + step) % others.size());
                if (third.member != target.member && links(third, target)) {
                    return third.member;
                }
            }
        }
        return target.member;
    }

    private boolean links(Peer third, Peer target) {
        return peers.fitness.isFit(third.member)
                && !peers.fitness.isQuiet(third.member)
                && !isDeaf(third)
                && isContentWith(third, target)
                && isContentWith(target, third);
    }

    /** True if it has said that it does not hear this node. */
    private boolean isDeaf(Peer peer) {
        return peer.missesThisNode || (peer.missed >> env.self() & 1) != 0;
    }

    private static boolean isContentWith(Peer peer, Peer other) {
        return !peer.objectsTo(other.member) && (peer.missed >> other.member & 1) == 0;
    }
}
