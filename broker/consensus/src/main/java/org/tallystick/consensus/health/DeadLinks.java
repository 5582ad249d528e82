package org.tallystick.consensus.health;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Which members of a group do not reach each other, for operators. Either end's word is enough, so a liar can only rule itself out. */
public final class DeadLinks {
    /** By member, a bit for each that it does not reach. */
    private final long[] unreached;

    /** @param unheardBy gives a bit for each member that this one says it does not hear */
    public DeadLinks(int members, IntToLongFunction unheardBy) {
        unreached = new long[members];
        for (int one = 0; one < members; one++) {
            long unheard = unheardBy.applyAsLong(one);
            for (int other = 0; other < members; other++) {
                if (other != one && (unheard >> other & 1) != 0) {
                    unreached[one] |= 1L << other;
                    unreached[other] |= 1L << one;
                }
            }
        }
    }

    /** A bit for each member that this node does not hear. */
    static int unheardAmong(Peers peers) {
        int unheard = 0;
        for (Peer peer : peers.others()) {
            unheard |= peers.isAlive(peer.member) ? 0 : 1 << peer.member;
        }
        return unheard;
    }

    /** True if that member does not reach all of these voters. */
    public boolean touch(int member, long voters) {
        return (unreached[member] & voters) != 0;
    }

    /** True if a quorum of these voters all reach each other, whichever one member stops. */
    public boolean leaveOneToSpare(long voters, int quorum) {
        return IntStream.range(0, unreached.length)
                .allMatch(stopped -> leaveAQuorum(voters & ~(1L << stopped), quorum));
    }

    /** The most of these voters that all reach each other, or {@code least} - 1 if that is fewer than {@code least}. */
    public int mostLinked(long voters, int least) {
        int most = least - 1;
        while (leaveAQuorum(voters, most + 1)) {
            most++;
        }
        return most;
    }

    /** One end of each dead link must be left out, so this tries at most two to the power of f sets. */
    private boolean leaveAQuorum(long voters, int quorum) {
        if (Long.bitCount(voters) < quorum) {
            return false;
        }
        for (int member = 0; member < unreached.length; member++) {
            if ((voters >> member & 1) != 0 && touch(member, voters)) {
                return leaveAQuorum(voters & ~(1L << member), quorum)
                        || leaveAQuorum(voters & ~unreached[member], quorum);
            }
        }
        return true;
    }
}
