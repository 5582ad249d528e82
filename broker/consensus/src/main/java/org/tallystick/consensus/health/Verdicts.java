package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.wire.Standing;

/** Says which members are to lose their partitions, and which may be handed some. */
final class Verdicts {
    private final Environment env;
    private final Peers peers;
    private long givenUp;

    Verdicts(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
    }

    void update() {
        givenUp = 0;
        for (Peer peer : peers.others()) {
            boolean isPlain = peers.fitness.isShunned(peer.member) || (peers.isAlive(peer.member) && !peer.saysFit);
            givenUp |= isPlain ? 1L << peer.member : 0;
        }
        givenUp = (givenUp | peers.beats.missedByAQuorum()) & peers.fitness.unfit();
    }

    /** One bit for each unfit member that the other honest ones find unfit too, so that asking to leave it is not in vain. */
    long givenUp() {
        return givenUp;
    }

    /** True if it says that it takes no records, and the others could do without it. */
    boolean isAloneInRefusingRecords(int member) {
        return member != env.self()
                && !peers.get(member).hasRoom
                && peers.others().stream().filter(peer -> !peer.hasRoom).count()
                        <= env.seat().maxFaulty();
    }

    boolean hasServedProbation(int member) {
        Peer peer = peers.get(member);
        return peers.standing() == Standing.CURRENT
                && peer.saysFit
                && !peer.isLeaving()
                && !isAloneInRefusingRecords(member)
                && peers.fitness.isFit(member)
                && env.since(peer.wellSince) >= env.tuning().probationMicros();
    }
}
