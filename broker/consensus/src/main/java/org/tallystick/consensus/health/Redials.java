package org.tallystick.consensus.health;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Has all lanes to a peer dialled anew once that peer is silent, or says that this node is. A firewall that has forgotten its connections
 * drops their packets without a word, and each lane would take ten seconds to find that out, from its own first use.
 */
final class Redials {
    /** After this node's own pause, what its peers have sent meanwhile is read within this time. */
    private static final long DOUBT_MICROS = Timings.HEARTBEAT_MICROS;

    private static final class Link {
        long silentSince = Long.MAX_VALUE;
        long dialledAt = Clock.NEVER;
        final Relapses relapses = new Relapses();
    }

    private final Environment env;
    private final Peers peers;
    private final Link[] links;

    Redials(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
        links = new Link[env.seat().size()];
        Arrays.setAll(links, _ -> new Link());
    }

    /** A line that is merely narrow loses what is on its way each time, so the next time comes ever later (P8). */
    void update() {
        for (Peer peer : peers.others()) {
            Link link = links[peer.member];
            boolean isSilent = peer.heardAt != Clock.NEVER && (!peers.isAlive(peer.member) || peer.missesThisNode);
            link.silentSince = isSilent ? Math.min(link.silentSince, env.now()) : Long.MAX_VALUE;
            if (link.silentSince <= env.now() - DOUBT_MICROS
                    && env.since(link.dialledAt) >= link.relapses.stretch(2 * Timings.SILENCE_MICROS)) {
                link.relapses.onTrouble(env.since(link.dialledAt));
                link.dialledAt = env.now();
                env.effects().redial(peer.member);
            }
        }
    }
}
