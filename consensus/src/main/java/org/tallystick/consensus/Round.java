package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/** One bundle on its way to a certificate: its open slots, and who has voted for each. */
final class Round {
    private static final int PHASES = Phase.values().length;

    final int proposer;
    final Bundle bundle;
    final long arrivedAt;
    final long arrivedAtWallMillis;
    /** Null where closed. */
    final @Nullable Slot[] slots;

    int openSlots;
    boolean hasAskedForViews;

    /** By phase and leaf, one bit per member. */
    private final int[][] voters;

    private final List<List<SignedVote>> votes = new ArrayList<>(PHASES);
    private final BitSet[] unsaid = new BitSet[PHASES];

    Round(int proposer, Proposal proposal, BitSet admitted, long now, long wallMillis) {
        this.proposer = proposer;
        bundle = proposal.bundle();
        arrivedAt = now;
        arrivedAtWallMillis = wallMillis;
        openSlots = bundle.leaves().size();
        slots = new Slot[openSlots];
        voters = new int[PHASES][openSlots];
        for (int phase = 0; phase < PHASES; phase++) {
            votes.add(new ArrayList<>());
            unsaid[phase] = new BitSet();
        }
        for (int i = 0; i < slots.length; i++) {
            slots[i] = new Slot(this, i, proposal.entries().get(i).batch(), admitted.get(i));
        }
    }

    /** Counts a member once for each leaf that it supports. Returns false if the vote adds nothing. */
    boolean count(Phase phase, SignedVote vote) {
        int[] byLeaf = voters[phase.ordinal()];
        int member = 1 << vote.signer();
        boolean isNews = false;
        for (int i = 0; i < byLeaf.length; i++) {
            if ((byLeaf[i] & member) == 0 && vote.leaves().contains(i)) {
                byLeaf[i] |= member;
                isNews = true;
            }
        }
        if (isNews) {
            votes.get(phase.ordinal()).add(vote);
        }
        return isNews;
    }

    int countVotes(Phase phase, int index) {
        return Integer.bitCount(voters[phase.ordinal()][index]);
    }

    Quorum quorum(Phase phase, int size) {
        return new Quorum(phase, bundle, List.copyOf(votes.get(phase.ordinal())), size);
    }

    /** Returns true if it is the first since the last flush. */
    boolean addOwnVote(Phase phase, int index) {
        boolean isFirst = true;
        for (BitSet leaves : unsaid) {
            isFirst &= leaves.isEmpty();
        }
        unsaid[phase.ordinal()].set(index);
        return isFirst;
    }

    Optional<Statement.Vote> takeOwnVote(Phase phase) {
        BitSet leaves = unsaid[phase.ordinal()];
        if (leaves.isEmpty()) {
            return Optional.empty();
        }
        var vote = new Statement.Vote(phase, bundle.id(), LeafSet.of(leaves, slots.length));
        leaves.clear();
        return Optional.of(vote);
    }

    void forEachOpenSlot(Consumer<Slot> action) {
        for (Slot slot : slots) {
            if (slot != null) {
                action.accept(slot);
            }
        }
    }
}
