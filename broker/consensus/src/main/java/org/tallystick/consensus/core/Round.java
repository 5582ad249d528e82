package org.tallystick.consensus.core;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.Seat;

/** One bundle on its way to a certificate: its open slots, and who has voted for each. */
final class Round {
    static final int PHASES = Phase.values().length;

    final int proposer;
    final Bundle bundle;
    final long arrivedAt;
    final long arrivedAtWallMillis;
    /** Null where closed. */
    final @Nullable Slot[] slots;

    int openSlots;
    int openCheckpoints;
    boolean wasShownAsLate;

    /** True once it has taken so long that its partitions' timers run for it. */
    boolean isTimed;

    /** By phase, for how many of its leaves this replica has voted. */
    private final int[] ownVotes = new int[PHASES];

    private final VoteCount[] voteCounts;
    private final BitSet[] unsaid = new BitSet[PHASES];
    private boolean hasUnsaid;
    final int quorum;

    Round(Seat seat, Clock clock, int proposer, Proposal proposal, BitSet admitted, Partitions partitions) {
        this.proposer = proposer;
        bundle = proposal.bundle();
        arrivedAt = clock.now();
        arrivedAtWallMillis = clock.wallMillis();
        openSlots = bundle.size();
        quorum = seat.quorum();
        voteCounts = new VoteCount[] {
            new VoteCount(openSlots, quorum, quorum),
            new VoteCount(openSlots, quorum, quorum),
            new VoteCount(openSlots, quorum, seat.maxFaulty() + 1)
        };
        for (int phase = 0; phase < PHASES; phase++) {
            unsaid[phase] = new BitSet(openSlots);
        }
        slots = new Slot[openSlots];
        for (int i = 0; i < slots.length; i++) {
            Partition partition = partitions.get(bundle.partitionAt(i));
            slots[i] = new Slot(
                    this,
                    i,
                    proposal.entries().get(i),
                    admitted.get(i),
                    partition == null || partition.checksSignatures);
        }
    }

    /** A member that is catching up votes for a few leaves at a time, and each such vote must not cost a look at all the others. */
    @Nullable
    Slot[] slotsOf(LeafSet leaves) {
        return leaves.isAll()
                ? slots
                : IntStream.range(0, slots.length)
                        .filter(leaves::contains)
                        .mapToObj(i -> slots[i])
                        .toArray(Slot[]::new);
    }

    VoteCount voteCount(Phase phase) {
        return voteCounts[phase.ordinal()];
    }

    Quorum quorum(Phase phase) {
        return new Quorum(phase, bundle, voteCount(phase).votes(), quorum);
    }

    /** Returns true if it is the first since the last flush. */
    boolean addOwnVote(Phase phase, int index) {
        boolean isFirst = !hasUnsaid;
        hasUnsaid = true;
        ownVotes[phase.ordinal()]++;
        unsaid[phase.ordinal()].set(index);
        return isFirst;
    }

    boolean hasOwnVote(Phase phase) {
        return !unsaid[phase.ordinal()].isEmpty();
    }

    /** False once this replica has cast that vote for every leaf. */
    boolean lacksOwnVote(Phase phase) {
        return ownVotes[phase.ordinal()] < slots.length;
    }

    /** Call it for each phase. */
    Optional<Statement.Vote> takeOwnVote(Phase phase) {
        hasUnsaid = false;
        BitSet leaves = unsaid[phase.ordinal()];
        if (leaves.isEmpty()) {
            return Optional.empty();
        }
        var vote = new Statement.Vote(phase, bundle.id(), LeafSet.of(leaves, slots.length));
        leaves.clear();
        return Optional.of(vote);
    }

    void forEachPlacedSlot(BiConsumer<Partition, Slot> action) {
        forEachOpenSlot(slot -> Optional.ofNullable(slot.partition).ifPresent(in -> action.accept(in, slot)));
    }

    void forEachOpenSlot(Consumer<Slot> action) {
        for (Slot slot : slots) {
            if (slot != null) {
                action.accept(slot);
            }
        }
    }
}
