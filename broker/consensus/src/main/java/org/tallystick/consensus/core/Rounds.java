package org.tallystick.consensus.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/**
 * The rounds under way, and votes that came before their proposal. Each peer has its own allowance, so none can push out
 * another's (P9). Forgetting either is always safe: catch-up or a view change makes up for it.
 */
public final class Rounds {
    public static final int MAX_ROUNDS_PER_PROPOSER = 4096;
    public static final long MAX_BYTES_TO_PROPOSE = windowBytes(Limits.MAX_UNCERTIFIED_BYTES);
    static final long MAX_BYTES_PER_PROPOSER = 3 * MAX_BYTES_TO_PROPOSE;

    /** Several seconds of a busy group's votes. A replica that is behind needs the oldest next, and would have to fetch its batches again. */
    private static final int MAX_EARLY_VOTES_PER_PEER = 16_384;

    private static final int REMEMBERED_ROUNDS = 1 << 14;
    public static final long LIFETIME_MICROS = 30_000_000;

    private record EarlyVote(Phase phase, SignedVote vote) {}

    private static final class Share {
        final LinkedHashSet<Round> rounds = new LinkedHashSet<>();
        final ArrayDeque<Round> untimed = new ArrayDeque<>();
        final LinkedHashMap<BundleId, List<EarlyVote>> earlyVotes = new LinkedHashMap<>();
        long bytes;
        long checkpointBytes;
        int roundsWithCheckpoints;
        int roundsOfCheckpointsAlone;
        int earlyVoteCount;

        /** Adds a round as it is now to those two counts, or takes it off. */
        void count(Round round, int step) {
            roundsWithCheckpoints += round.openCheckpoints > 0 ? step : 0;
            roundsOfCheckpointsAlone +=
                    round.openCheckpoints > 0 && round.openCheckpoints == round.openSlots ? step : 0;
        }
    }

    private final Map<BundleId, Round> byId = new HashMap<>();
    private final List<Share> shares;

    /** Part of the root of each bundle that was finished lately. The slowest two members' votes always come too late. */
    private final long[] finished = new long[REMEMBERED_ROUNDS];

    Rounds(int members) {
        shares = IntStream.range(0, members).mapToObj(_ -> new Share()).toList();
    }

    @Nullable
    Round get(BundleId id) {
        return byId.get(id);
    }

    void open(Round round) {
        Share share = shares.get(round.proposer);
        byId.put(round.bundle.id(), round);
        share.rounds.add(round);
        share.untimed.add(round);
        for (Slot slot : round.slots) {
            share.bytes += slot == null ? 0 : slot.costBytes;
            if (slot != null && slot.isCheckpoint) {
                share.checkpointBytes += slot.costBytes;
                round.openCheckpoints++;
            }
        }
        share.count(round, 1);
        while (share.bytes > MAX_BYTES_PER_PROPOSER || share.rounds.size() > MAX_ROUNDS_PER_PROPOSER) {
            share.rounds.getFirst().forEachOpenSlot(this::close);
        }
        for (Share voter : shares) {
            List<EarlyVote> early = voter.earlyVotes.remove(round.bundle.id());
            if (early != null) {
                voter.earlyVoteCount -= early.size();
                early.forEach(each -> round.voteCount(each.phase()).count(each.vote()));
            }
        }
    }

    boolean wasFinished(BundleId bundle) {
        return finished[placeOf(bundle)] == bundle.root().a();
    }

    private static int placeOf(BundleId bundle) {
        return (int) bundle.root().b() & (REMEMBERED_ROUNDS - 1);
    }

    /** For a slot that has not got its own certificate. */
    void close(Slot slot) {
        finish(slot);
        if (slot.partition != null) {
            slot.partition.markChanged();
        }
    }

    void finish(Slot slot) {
        Round round = slot.round;
        Share share = shares.get(round.proposer);
        slot.isClosed = true;
        round.slots[slot.index] = null;
        share.bytes -= slot.costBytes;
        share.count(round, -1);
        if (slot.isCheckpoint) {
            share.checkpointBytes -= slot.costBytes;
            round.openCheckpoints--;
        }
        round.openSlots--;
        share.count(round, 1);
        if (round.openSlots == 0) {
            BundleId id = round.bundle.id();
            byId.remove(id);
            finished[placeOf(id)] = id.root().a();
            share.rounds.remove(round);
            share.untimed.remove(round);
        }
        if (slot.partition != null) {
            slot.partition.onSlotClosed(slot);
        }
    }

    /** Votes for rounds that never open here are pushed out in time. */
    void keepEarly(BundleId bundle, Phase phase, SignedVote vote) {
        Share share = shares.get(vote.signer());
        share.earlyVotes
                .computeIfAbsent(bundle, _ -> new ArrayList<>(Round.PHASES))
                .add(new EarlyVote(phase, vote));
        share.earlyVoteCount++;
        while (share.earlyVoteCount > MAX_EARLY_VOTES_PER_PEER) {
            share.earlyVoteCount -= share.earlyVotes.pollFirstEntry().getValue().size();
        }
    }

    void forgetVotesOf(int member) {
        forEach(round -> Arrays.stream(Phase.values())
                .forEach(phase -> round.voteCount(phase).forget(member)));
        shares.get(member).earlyVotes.clear();
        shares.get(member).earlyVoteCount = 0;
    }

    /**
     * A leader stops at a quarter of what a follower holds on its word, so that one that is a little behind has room for it all.
     * Followers that each had room for a different part would give no batch a quorum.
     */
    public static long windowBytes(long allowanceBytes) {
        return allowanceBytes / 4;
    }

    /** Checkpoints do not count. Honest voters may refuse them for their date, and that must hold up no other partition's records. */
    boolean hasRoomToPropose(int member, long windowBytes) {
        Share share = shares.get(member);
        return share.bytes - share.checkpointBytes <= windowBytes
                && share.rounds.size() - share.roundsOfCheckpointsAlone < MAX_ROUNDS_PER_PROPOSER / 2;
    }

    /** They have a smaller window of their own, so that the two together stay well within what a follower holds. Those that somebody waits for have half as much again. */
    boolean hasRoomForCheckpoints(int member, long windowBytes, boolean isAwaited) {
        int quarters = isAwaited ? 3 : 2;
        Share share = shares.get(member);
        return share.checkpointBytes <= windowBytes / 4 * quarters
                && share.roundsWithCheckpoints < MAX_ROUNDS_PER_PROPOSER / 8 * quarters;
    }

    void expire(long now) {
        for (Share share : shares) {
            while (!share.rounds.isEmpty() && now - share.rounds.getFirst().arrivedAt > LIFETIME_MICROS) {
                share.rounds.getFirst().forEachOpenSlot(this::close);
            }
        }
    }

    /** From now on each step of the rounds that arrived by this time has its partitions looked at, which starts their timers. */
    void timeThoseFrom(long arrivedBy) {
        for (Share share : shares) {
            while (!share.untimed.isEmpty() && share.untimed.getFirst().arrivedAt <= arrivedBy) {
                Round round = share.untimed.removeFirst();
                round.isTimed = true;
                round.forEachPlacedSlot((partition, _) -> partition.markChanged());
            }
        }
    }

    boolean hasUntimed() {
        for (Share share : shares) {
            if (!share.untimed.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** The action must not open or close anything. */
    void forEach(Consumer<Round> action) {
        shares.forEach(share -> share.rounds.forEach(action));
    }

    void forEachLateSlot(long arrivedBy, int self, BiConsumer<Partition, Slot> action) {
        forEach(round -> {
            if (!round.wasShownAsLate && round.proposer != self && round.arrivedAt <= arrivedBy) {
                round.wasShownAsLate = true;
                round.forEachPlacedSlot(action);
            }
        });
    }
}
