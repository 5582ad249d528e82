package org.tallystick.client.engine.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.KeptHead;

/**
 * What one subscriber knows of a group's last recovery. The authorities' signatures show that there has been one. No proof shows that
 * there has been none since, so that takes a quorum's word: a quorum enacts a recovery, and shares an honest member with any other.
 */
public final class KnownRecovery {
    private final TrustedRoster trusted;
    private final int group;

    /** The latest that was proven when the members last answered. */
    private RecoveryBases bases = RecoveryBases.NONE;

    /** Every delivered batch is judged by it. */
    private final Map<Integer, KeptHead> keptByPartition = new HashMap<>(0);

    private int number;
    private boolean isConfirmed;

    /** The roster's epoch when a certificate last raised the number. */
    private int shownInEpoch;

    public KnownRecovery(TrustedRoster trusted, int group) {
        this.trusted = trusted;
        this.group = group;
    }

    /** 0 if it knows of none. */
    public int number() {
        return number;
    }

    /**
     * True if a quorum knows of no later recovery than is proven, and further answers could not put that off.
     *
     * @param stated the last recovery of each member that has answered one question
     */
    public boolean isSettledBy(List<Integer> stated) {
        int proven = trusted.recoveryOf(group).number();
        long inIt = stated.stream().filter(theirs -> theirs >= proven).count();
        return isLastForAQuorum(number, stated)
                || (isLastForAQuorum(proven, stated) && inIt > trusted.members.maxFaulty());
    }

    private boolean isLastForAQuorum(int recovery, List<Integer> stated) {
        return stated.stream().filter(theirs -> theirs <= recovery).count() >= trusted.members.quorum();
    }

    /**
     * Takes all the answers to one question. Liars can complete a plan that the others have given up, so even a signed recovery
     * is put off while a quorum says that it has not enacted that (P6).
     */
    public void conclude(List<Integer> stated) {
        forgetWhatRetiredKeysShowed();
        RecoveryBases proven = trusted.recoveryOf(group);
        if (proven.number() <= number || !isLastForAQuorum(number, stated)) {
            bases = proven;
            number = Math.max(number, proven.number());
            keptByPartition.clear();
        }
        isConfirmed = isSettledBy(stated);
    }

    /** A verified certificate of a recovery's views proves that recovery, though not what it kept. */
    void onProven(long recovery) {
        forgetWhatRetiredKeysShowed();
        if (recovery > number) {
            number = Math.toIntExact(recovery);
            shownInEpoch = trusted.roster().epoch();
        }
    }

    /** To a client that had missed a change of keys, thieves can have shown any recovery. If it was a true one, a quorum will name it. */
    private void forgetWhatRetiredKeysShowed() {
        if (number > bases.number() && shownInEpoch < trusted.roster().epoch()) {
            number = bases.number();
            isConfirmed = false;
        }
    }

    /** False if a batch may be a lost one, for all that it knows. */
    public boolean isSure() {
        return isConfirmed && bases.number() == number;
    }

    boolean isLast(long recovery) {
        return isConfirmed && number == recovery;
    }

    /** Null if it does not know what any recovery kept. */
    public @Nullable KeptHead keptOf(int partition) {
        return bases.number() == 0 ? null : keptByPartition.computeIfAbsent(partition, bases::keptOf);
    }
}
