package org.tallystick.consensus.health;

import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.wire.Standing;

/** Judges which members should lead, by what they say of themselves and of each other, and by what this node has seen of them. */
public final class LeaderFitness {
    private final Environment env;
    private final Peers peers;
    private final LeaderTimeout timeout;
    private final Lateness lateness;

    private boolean isQuorumVoting;

    /** Bit m is set if more than f members accuse member m. */
    private long widelyAccused;

    /** Bit m is set if member m was unfit or unheard at the last update, and this node was in a position to tell. */
    private long unfit;

    private long absent;
    private long reportedAbsent;

    /** The member whose seat is so new that it had signed nothing before this start, or -1. */
    private int newcomer = -1;

    LeaderFitness(Environment env, Peers peers, LeaderTimeout timeout, Lateness lateness) {
        this.env = env;
        this.peers = peers;
        this.timeout = timeout;
        this.lateness = lateness;
    }

    void update() {
        countAccusers();
        isQuorumVoting = env.seat()
                        .seats()
                        .filter(member ->
                                peers.isVoting(member) && !isQuiet(member) && !peers.get(member).withholdsVotes)
                        .count()
                >= env.seat().quorum();
        absent = 0;
        unfit = 0;
        for (int place = 0; place < env.seat().memberCount() && peers.isCaughtUp(); place++) {
            int member = env.seat().generation().seatAt(place);
            unfit |= isFit(member) && !isLostOnlyHere(member) ? 0 : 1L << member;
            // One that only this node misses may still hear it, and need its votes.
            absent |= !peers.isAlive(member) && isShunned(member) ? 1L << member : 0;
        }
    }

    void reportAbsent() {
        if (absent != reportedAbsent) {
            reportedAbsent = absent;
            env.effects().absent(absent);
        }
    }

    /** While it is not, every slice is late whoever leads, and the member that the others wait for has no time to spare. */
    public boolean isQuorumVoting() {
        return isQuorumVoting;
    }

    /** Whether the member should lead, as far as this replica can tell. */
    public boolean isFit(int member) {
        return !isShunned(member) && (member == env.self() ? peers.claimsToBeFit() : seemsFit(peers.get(member)));
    }

    private boolean seemsFit(Peer peer) {
        boolean isExcused = mayBeAMomentBehind(peer.member) && peer.heardAt < timeout.caughtUpSince();
        return (!isMissedByAQuorum(peer) || isExcused) && mayBeVoting(peer.member);
    }

    private boolean isMissedByAQuorum(Peer peer) {
        return (peers.beats.missedByAQuorum() >> peer.member & 1) != 0;
    }

    boolean mayBeVoting(int member) {
        return peers.isVoting(member) || (member != env.self() && mayBeAMomentBehind(member));
    }

    /** A new seat restarts all the others, and its own node takes longer. Its partitions must not wait for that. */
    public void noteNewcomer(RecoveredState recovered) {
        int last = env.seat().size() - 1;
        boolean isNew = env.seat().generation().number() > 0
                && recovered.witnessed().stream().noneMatch(signed -> signed.signer() == last);
        newcomer = isNew ? last : -1;
    }

    /** When this node has just caught up, the others get the benefit of the doubt. */
    private boolean mayBeAMomentBehind(int member) {
        return member != newcomer && env.since(timeout.caughtUpSince()) <= timeout.silenceMicros();
    }

    /** True if more than f members accuse it, so an honest one does. If more than f are accused, that says nothing. */
    boolean isShunned(int member) {
        return (widelyAccused >> member & 1) != 0
                && Long.bitCount(widelyAccused) <= env.seat().maxFaulty();
    }

    /** True if it is shunned, and this node has reason of its own to think that it would misuse a slice. */
    public boolean isDistrusted(int member) {
        return isShunned(member) && lateness.isSentenced(member);
    }

    public MemberConduct conduct(int member) {
        return new MemberConduct(isShunned(member), lateness.equivocations(member));
    }

    public boolean isQuiet(int member) {
        return member != env.self() && lateness.isQuiet(peers.get(member));
    }

    /** True if the fault seems to be in the link from here, since the others have had time to miss it and do not. */
    public boolean isLostOnlyHere(int member) {
        boolean isLost = !peers.isAlive(member) || (isQuiet(member) && peers.beats.isMissedByFew(member));
        return isLost && (widelyAccused >> member & 1) == 0;
    }

    /** One bit for each member that this node thinks should lead nothing. */
    long accused() {
        long accused = 0;
        for (Peer peer : peers.others()) {
            if (peers.standing() == Standing.CURRENT
                    && ((!peers.isAlive(peer.member) && !mayBeAMomentBehind(peer.member))
                            || lateness.accuses(peer.member))) {
                accused |= 1L << peer.member;
            }
        }
        return accused;
    }

    public long unfit() {
        return unfit;
    }

    private void countAccusers() {
        long own = accused() | (peers.isLeaving ? 1L << env.self() : 0);
        widelyAccused = 0;
        for (int member = 0; member < env.seat().size(); member++) {
            Peer suspect = peers.get(member);
            long accusers = own >> suspect.member & 1;
            for (Peer peer : peers.others()) {
                accusers += peers.isAlive(peer.member) && peer.objectsTo(suspect.member) ? 1 : 0;
            }
            if (accusers > env.seat().maxFaulty()) {
                widelyAccused |= 1L << suspect.member;
                suspect.wellSince = env.now();
                lateness.onShunned(suspect);
            }
        }
    }
}
