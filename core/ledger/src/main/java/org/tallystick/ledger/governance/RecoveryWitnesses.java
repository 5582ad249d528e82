package org.tallystick.ledger.governance;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Roster;

/**
 * Decides which recovery of a group a node or a client follows. A quorum of authorities must have signed it. The fewer of their keys
 * are still in use, the more members must show it as their own, because retired keys may all have leaked (P2).
 *
 * <ul>
 *   <li>With a quorum of keys in use, now and among its planners, one member will do. Any two quorums share an honest authority, so the plan has no rival.
 *   <li>With more than f, an honest authority has worked the plan out, but it may have been dropped before liars completed it. It takes
 *       f + 1 members, of which one is honest.
 *   <li>With fewer, the signatures prove nothing by themselves. It takes a quorum of members, as a certificate does.
 * </ul>
 */
public final class RecoveryWitnesses {
    /** @param keyEpoch tells the node key under which the member showed it. Its word goes with that key */
    private record Shown(int member, int keyEpoch, SignedRecovery recovery, int signersInUse) {}

    private final int group;
    private final int membersToAsk;
    private final Map<Integer, Shown> byMember = new TreeMap<>();

    /** @param membersToAsk 1 for a client that is told to take one member's word */
    public RecoveryWitnesses(int group, int membersToAsk) {
        this.group = group;
        this.membersToAsk = membersToAsk;
    }

    /** @param signersInUse what {@link SignedRecovery#signersInUse} has said of it. It only spares checks that would fail */
    public void add(int member, SignedRecovery recovery, int signersInUse, Roster roster) {
        byMember.put(member, new Shown(member, roster.keyEpoch(group, member), recovery, signersInUse));
    }

    /** The latest recovery after that number which is proven by now, or null. */
    public @Nullable SignedRecovery provenAfter(int number, Roster roster) {
        byMember.values()
                .removeIf(shown -> shown.recovery.bases().number() <= number
                        || roster.hasLeft(shown.member)
                        || shown.keyEpoch != roster.keyEpoch(group, shown.member));
        List<Shown> latestFirst = byMember.values().stream()
                .sorted(Comparator.comparingInt(
                                (Shown shown) -> shown.recovery.bases().number())
                        .thenComparingInt(Shown::signersInUse)
                        .reversed())
                .toList();
        for (Shown shown : latestFirst) {
            SignedRecovery recovery = shown.recovery;
            long witnesses = latestFirst.stream()
                    .filter(other -> other.recovery.bases().equals(recovery.bases()))
                    .count();
            if (witnesses < witnessesFor(recovery, shown.signersInUse, roster)) {
                continue;
            }
            // More of its keys may have been retired since it was shown.
            int inUse = recovery.signersInUse(roster, group);
            if (witnesses >= witnessesFor(recovery, inUse, roster) && recovery.wasSignedByAQuorum(roster, group)) {
                byMember.values()
                        .removeIf(other -> other.recovery.bases().number()
                                <= recovery.bases().number());
                return recovery;
            }
            byMember.put(shown.member, new Shown(shown.member, shown.keyEpoch, recovery, inUse));
        }
        return null;
    }

    private int witnessesFor(SignedRecovery recovery, int signersInUse, Roster roster) {
        Group nodes = roster.group(group);
        if (signersInUse >= recovery.quorumWithoutRival(roster, group)) {
            return 1;
        }
        return Math.min(membersToAsk, signersInUse > nodes.maxFaulty() ? nodes.maxFaulty() + 1 : nodes.quorum());
    }
}
