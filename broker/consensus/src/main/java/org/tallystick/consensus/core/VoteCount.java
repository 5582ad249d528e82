package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.SignedVote;

/** The votes of one phase on one bundle. Nearly every vote is for all its leaves, and is then counted once for all. */
final class VoteCount {
    private final int leaves;
    private final int quorum;

    /** A smaller number of votes that also lets a leaf move. */
    private final int enough;

    private final List<SignedVote> votes = new ArrayList<>(8);

    /** One bit for each member that supports every leaf. */
    private int forAll;

    /** By leaf, one bit for each member that supports it in a vote for only some. Null if there is no such vote. */
    private int @Nullable [] forSome;

    VoteCount(int leaves, int quorum, int enough) {
        this.leaves = leaves;
        this.quorum = quorum;
        this.enough = enough;
    }

    /** True if no further vote can matter. */
    boolean isFull() {
        return Integer.bitCount(forAll) >= quorum;
    }

    /** Counts a member once for each leaf that it supports. Returns the leaves that have just got the votes to move, or null for none. */
    @Nullable
    LeafSet count(SignedVote vote) {
        int member = 1 << vote.signer();
        if ((forAll & member) != 0) {
            return null;
        }
        if (forSome == null && vote.leaves().isAll()) {
            forAll |= member;
            votes.add(vote);
            return isThreshold(Integer.bitCount(forAll)) ? LeafSet.ALL : null;
        }
        int[] byLeaf = forSome != null ? forSome : new int[leaves];
        forSome = byLeaf;
        boolean isNews = false;
        var moving = new BitSet();
        for (int i = 0; i < leaves; i++) {
            if ((byLeaf[i] & member) == 0 && vote.leaves().contains(i)) {
                byLeaf[i] |= member;
                isNews = true;
                moving.set(i, isThreshold(votesFor(i)));
            }
        }
        if (isNews) {
            votes.add(vote);
        }
        forAll |= vote.leaves().isAll() ? member : 0;
        return moving.isEmpty() ? null : LeafSet.of(moving, leaves);
    }

    void forget(int signer) {
        votes.removeIf(vote -> vote.signer() == signer);
        forAll &= ~(1 << signer);
        for (int i = 0; forSome != null && i < leaves; i++) {
            forSome[i] &= ~(1 << signer);
        }
    }

    private boolean isThreshold(int count) {
        return count == quorum || count == enough;
    }

    /** False if no leaf has so many votes. */
    boolean mayHave(int votes) {
        return forSome != null || Integer.bitCount(forAll) >= votes;
    }

    int votesFor(int leaf) {
        return Integer.bitCount(forSome == null ? forAll : forAll | forSome[leaf]);
    }

    List<SignedVote> votes() {
        return List.copyOf(votes);
    }
}
