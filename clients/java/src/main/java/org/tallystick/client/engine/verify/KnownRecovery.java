package org.tallystick.client.engine.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.KeptHead;

/**
 * What one subscriber knows of a group's last recovery. No proof shows that there has been none, so that takes a quorum's word:
 * a quorum enacts a recovery, and shares an honest member with any other.
 */
public final class KnownRecovery {
    private final MemberSet members;
    private final Map<Integer, KeptHead> keptByPartition = new HashMap<>(2);
    private int number;
    private boolean isConfirmed;

    public KnownRecovery(MemberSet members) {
        this.members = members;
    }

    /** 0 if it knows of none. */
    public int number() {
        return number;
    }

    /**
     * True if a quorum knows of no later recovery than f + 1 members have reached, one of which is honest.
     *
     * @param stated the last recovery of each member that has answered one question
     */
    public boolean isSettledBy(List<Integer> stated) {
        int believed = believedFrom(stated);
        return stated.stream().filter(theirs -> theirs <= believed).count() >= members.quorum();
    }

    /** Takes all the answers to one question. */
    public void conclude(List<Integer> stated) {
        number = believedFrom(stated);
        isConfirmed = isSettledBy(stated);
    }

    private int believedFrom(List<Integer> stated) {
        int index = stated.size() - 1 - members.maxFaulty();
        return index < 0
                ? number
                : Math.max(number, stated.stream().sorted().toList().get(index));
    }

    /** A verified certificate of a recovery's views proves that recovery, whatever members say. */
    void onProven(long recovery) {
        number = Math.max(number, Math.toIntExact(recovery));
    }

    /** Takes what f + 1 members have said so far was kept of the partition. */
    public void learnKept(int partition, ProvenHead asked) {
        KeptHead agreed = asked.kept();
        if (agreed != null) {
            keptByPartition.merge(partition, agreed, (one, other) -> other.recovery() > one.recovery() ? other : one);
        }
    }

    /** True if it knows of a recovery, but not what that kept of the partition. */
    public boolean lacksKept(int partition) {
        KeptHead kept = keptOf(partition);
        return number > (kept == null ? 0 : kept.recovery());
    }

    /** False if a batch of the partition may be a lost one, for all that it knows. */
    public boolean isSureOf(int partition) {
        return isConfirmed && !lacksKept(partition);
    }

    boolean isLast(long recovery) {
        return isConfirmed && number == recovery;
    }

    @Nullable
    KeptHead keptOf(int partition) {
        return number == 0 ? null : keptByPartition.get(partition);
    }
}
