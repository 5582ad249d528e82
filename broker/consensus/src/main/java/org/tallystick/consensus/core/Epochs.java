package org.tallystick.consensus.core;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Effects;
import org.tallystick.ledger.governance.Enactment;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.trust.EpochProof;

/** The latest roster that the replica has proof of, which may be ahead of its governance log, and what that means for its group. */
public final class Epochs {
    private final Seat seat;
    private final Effects effects;
    private final int[] keyEpochs;
    private Roster roster;

    /** The last epoch that brought a new key into this group, and the governance height at which it began. */
    private int lastRekeying;

    private long rekeyHeight;

    /** The last epoch that gave one of this group's seats another key. A leaver's is left out, as it can name no view of this generation. */
    private int lastRetirement;

    Epochs(Seat seat, Effects effects) {
        this.seat = seat;
        this.effects = effects;
        keyEpochs = new int[seat.size()];
        roster = seat.roster();
        findKeys();
    }

    public Roster roster() {
        return roster;
    }

    public int at(long governanceHeight) {
        return roster.seatHistory().epochAt(governanceHeight);
    }

    /** @param blank makes the entry of a member whose present key has said nothing yet */
    public <T> ByKey<T> byKey(IntFunction<T> blank) {
        return new ByKey<>(this, seat.size(), blank);
    }

    int lastRekeying() {
        return lastRekeying;
    }

    int lastRetirement() {
        return lastRetirement;
    }

    /** A partition's rekey checkpoint is its first of the epoch that began at this height. Nothing of an earlier epoch can follow. */
    long rekeyHeight() {
        return rekeyHeight;
    }

    /** True if the member's node has had another key since that epoch. */
    boolean isRekeyedAfter(int epoch, int member) {
        return keyEpochs[member] > epoch;
    }

    boolean isOwnKeyRetired() {
        return isRekeyedAfter(seat.roster().epoch(), seat.member());
    }

    /**
     * Whether to believe a lock or a view's start, none of whose keys was retired by the epoch {@code through}. Retired keys
     * are needed to finish what was under way, and for nothing once the partition has its rekey checkpoint. A replica that may be behind
     * cannot tell whether it has.
     */
    boolean honours(int through, Partition partition, BooleanSupplier isUpToDate) {
        // The least epoch that a batch after its certified head can be of.
        int leastEpoch = Math.max(at(partition.createdAt), partition.chain.certifiedEpoch());
        return through >= lastRekeying || (through >= leastEpoch && isUpToDate.getAsBoolean());
    }

    /**
     * The gate. Only the quorums of neighbouring generations are sure to share an honest member. So a replica speaks only where the
     * last generation has certified something, which extends all that earlier ones have committed, or where those had no say (P1, P2).
     */
    boolean isGateOpen(Partition partition, RecoveryBases recovery) {
        Generation ofHead = roster.seatHistory().generationIn(partition.chain.certifiedEpoch());
        return Math.max(ofHead.number(), firstGenerationOf(partition, recovery)) + 1
                >= seat.generation().number();
    }

    /** No earlier generation has voted in the partition since that recovery. A topic may be placed a generation after its creation. */
    int firstGenerationOf(Partition partition, RecoveryBases recovery) {
        return Math.max(
                roster.seatHistory().generationIn(at(partition.placedAt)).number(),
                roster.generationOfKeys(seat.groupId(), recovery.keyEpoch()).number());
    }

    /** @throws ResizedException if that roster is of a later generation */
    void learn(Roster other) {
        if (seat.isOutgrownBy(other)) {
            throw new ResizedException();
        } else if (other.epoch() > roster.epoch()) {
            roster = other;
            findKeys();
        }
    }

    /**
     * Call it before acting on certified batches of the governance log. Only the last can be news: those after an enactment
     * are of its epoch, and so have passed inspection only if that was known.
     */
    void onCertified(Batch last, Supplier<QuorumProof> certificate) {
        if (!Enactment.isBarrier(last) || last.header().epoch() != roster.epoch()) {
            return;
        }
        Roster next;
        try {
            next = new EpochProof(roster.epoch() + 1, last, certificate.get().bare()).extend(roster);
        } catch (InvalidProofException withoutEffect) {
            return;
        }
        effects.rosterChanged(next);
        learn(next);
    }

    private void findKeys() {
        Arrays.setAll(keyEpochs, member -> roster.keyEpoch(seat.groupId(), member));
        lastRekeying = Arrays.stream(keyEpochs).max().orElseThrow();
        rekeyHeight = roster.seatHistory().startOf(lastRekeying);
        lastRetirement = IntStream.range(0, seat.size())
                .mapToObj(member -> roster.keyPeriods(seat.groupId(), member).stream()
                        .skip(roster.hasLeft(member) ? 1 : 0)
                        .toList())
                .filter(keys -> keys.size() > 1)
                .mapToInt(keys -> keys.getFirst().from())
                .max()
                .orElse(0);
    }
}
