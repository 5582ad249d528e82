package org.tallystick.node.assembly;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;

/**
 * Spares the signature checks of the slowest members' envelopes, whose votes come when a quorum is complete. It also tells which
 * envelope completes one, so that the replica need not be woken for each. Thread-safe.
 *
 * <p>It only delays or drops envelopes, as the network may, so no vote counts unchecked, and whoever counts a vote still stores its
 * counter first (P7). Each peer's latest envelope is checked in the end all the same, so that every node can show that peer an old disk.
 *
 * <p>Its own count of the votes is only a hint, since a liar's may be stuck in its inbox. So an envelope is set aside, and dropped only
 * once the replica says that it has no use for it (P8).
 */
final class SurplusVotes {
    /** The replica has nearly always seen a quorum this soon after it was complete. */
    static final long MAX_WAIT_MICROS = Timings.TICK_MICROS / 2;

    /** After a wrong hint nothing is set aside for this long, so liars can delay only a few waves. */
    static final long DISTRUST_MICROS = Timings.SILENCE_MICROS / 2;

    /** A peer that is always among the slowest has its counter checked this often. */
    static final long WITNESS_MICROS = Timings.TICK_MICROS;

    // These bound what is kept for each peer (P9).
    private static final int MAX_ENVELOPES = 8;
    private static final int MAX_STATEMENTS = 128;

    private static final int PLACES = 1 << 11;

    private record SetAside(Envelope envelope, long sinceMicros, long checksBefore, Runnable check) {}

    private static final class Voter {
        final ArrayDeque<SetAside> undecided = new ArrayDeque<>();

        /** Of no use but for its counter. Null if a later one has been checked. */
        @Nullable
        SetAside latest;

        long checks;
        long checkedAtMicros = Clock.NEVER;
    }

    private final int quorum;
    private final List<Voter> voters;

    /**
     * What each voter has lately voted for, by {@link #placeOf}. A newer vote takes the place of an older one of the same voter. All the
     * votes on one bundle lie together, since this table is never in the processor's cache.
     */
    private final long[] votedFor;

    private long distrustedUntilMicros = Clock.NEVER;

    SurplusVotes(int members, int quorum) {
        this.quorum = quorum;
        voters = Stream.generate(Voter::new).limit(members).toList();
        votedFor = new long[PLACES * members];
    }

    /**
     * Returns false if the envelope is to be checked now.
     *
     * @param check has it checked and delivered after all, on another thread than the caller's
     */
    synchronized boolean setAside(int sender, Envelope envelope, long nowMicros, Runnable check) {
        Voter voter = voters.get(sender);
        boolean isSurplus = nowMicros >= distrustedUntilMicros
                && voter.undecided.size() < MAX_ENVELOPES
                && envelope.statements().size() <= MAX_STATEMENTS
                && hasOnly(this::seemsSettled, envelope);
        if (isSurplus) {
            voter.undecided.add(new SetAside(envelope, nowMicros, voter.checks, check));
        } else {
            voter.checks++;
            voter.latest = null;
            voter.checkedAtMicros = nowMicros;
        }
        return isSurplus;
    }

    /**
     * For an envelope that is on its way to the replica, this node's own included. Returns false if the replica can do nothing with it
     * until more have come.
     */
    synchronized boolean count(Envelope envelope) {
        if (envelope.statements().size() > MAX_STATEMENTS) {
            return true;
        }
        for (Statement statement : envelope.statements()) {
            if (statement instanceof Statement.Vote vote) {
                votedFor[placeOf(vote) + envelope.signer()] = fingerprintOf(vote);
            }
        }
        return !hasOnly(vote -> !seemsSettled(vote), envelope);
    }

    /** Call it after each turn of the replica. */
    synchronized void review(Predicate<Statement.Vote> isSettled, long nowMicros) {
        for (Voter voter : voters) {
            for (SetAside oldest; (oldest = voter.undecided.peek()) != null; voter.undecided.remove()) {
                if (hasOnly(isSettled, oldest.envelope)) {
                    voter.latest = oldest.checksBefore == voter.checks ? oldest : null;
                } else if (nowMicros - oldest.sinceMicros >= MAX_WAIT_MICROS || nowMicros < distrustedUntilMicros) {
                    distrustedUntilMicros = nowMicros + DISTRUST_MICROS;
                    oldest.check.run();
                } else {
                    break;
                }
            }
            if (voter.latest != null && nowMicros - voter.checkedAtMicros >= WITNESS_MICROS) {
                voter.latest.check.run();
                voter.latest = null;
                voter.checkedAtMicros = nowMicros;
            }
        }
    }

    /** An envelope with a counter and no vote was sent for the counter's sake. */
    private static boolean hasOnly(Predicate<Statement.Vote> votes, Envelope envelope) {
        boolean hasVote = false;
        for (Statement statement : envelope.statements()) {
            if (statement instanceof Statement.Vote vote && votes.test(vote)) {
                hasVote = true;
            } else if (!(statement instanceof Statement.Progress)) {
                return false;
            }
        }
        return hasVote;
    }

    private boolean seemsSettled(Statement.Vote vote) {
        int place = placeOf(vote);
        long fingerprint = fingerprintOf(vote);
        int votes = 0;
        for (int member = 0; member < voters.size(); member++) {
            votes += votedFor[place + member] == fingerprint ? 1 : 0;
        }
        return votes >= quorum;
    }

    private static long fingerprintOf(Statement.Vote vote) {
        return vote.bundle().root().b() + vote.bundle().leafCount();
    }

    private int placeOf(Statement.Vote vote) {
        return (((int) vote.bundle().root().a() + vote.phase().ordinal()) & (PLACES - 1)) * voters.size();
    }
}
