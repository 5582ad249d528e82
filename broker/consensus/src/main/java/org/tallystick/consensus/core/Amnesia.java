package org.tallystick.consensus.core;

import java.util.Collections;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.roster.Seat;

/**
 * Finds out whether this node's disk has forgotten votes, and if so keeps it silent in each partition until nothing that
 * it forgot can matter there (P7). docs/reference/protocol.md has the argument.
 */
public final class Amnesia {
    private final Seat seat;
    private final long boot;
    private final long counterAtStart;
    private final long excusedStart;
    private final JournalRecord.Starts earlierStarts;
    private final Partitions partitions;
    private final Epochs epochs;
    private final PeerCounters counters;
    private final Eligibility eligibility;
    private final GroupCommit groupCommit;
    private final Effects effects;
    private final ByKey<Boolean> hasAnswered;

    /** The number of this node's start that each peer says it has on its disk. */
    private final ByKey<Long> storedStarts;

    private boolean isPresent;
    private boolean wasFound;
    private long endedByFlush;
    private long settledStart;

    Amnesia(
            long boot,
            RecoveredState recovered,
            Partitions partitions,
            Epochs epochs,
            PeerCounters counters,
            Partition.Shared shared,
            Effects effects) {
        this.seat = shared.seat();
        this.boot = boot;
        this.counterAtStart = recovered.counter();
        // What was signed before a recovery that this disk has enacted is in views to which it will never go back.
        int recovery = recovered.recovery().enacted().number();
        long lastBefore = Statement.Progress.startsAbove(counterAtStart, recovery);
        this.earlierStarts = recovered.starts().atLeast(lastBefore);
        // A report's counter follows the clock, so it may be below one that the recovery excuses (P8).
        this.excusedStart = recovery > 0 && recovered.recovery().reportedFor() == recovery ? lastBefore : -1;
        this.partitions = partitions;
        this.epochs = epochs;
        this.counters = counters;
        this.eligibility = shared.eligibility();
        this.groupCommit = shared.groupCommit();
        this.effects = effects;
        hasAnswered = epochs.byKey(_ -> false);
        storedStarts = epochs.byKey(_ -> 0L);
    }

    public boolean isPresent() {
        return isPresent;
    }

    public boolean remembersItsVotes() {
        return eligibility.isDiskVouchedFor() && !isPresent;
    }

    /** True until the end of the amnesia is on the disk. A restart before then forgets every partition again. */
    public boolean isRejoining() {
        return isPresent || groupCommit.flushesDone() < endedByFlush;
    }

    /** The answer to a peer that has started with this nonce. */
    public Heartbeat.Survey surveyFor(int member, long itsBoot) {
        return new Heartbeat.Survey(
                itsBoot,
                counters.latestBefore(member, itsBoot),
                eligibility.recovery().enacted(),
                eligibility.recovery().approved());
    }

    /** The number of the member's latest start, or 0 until that is on this disk. */
    public long storedStartOf(int member) {
        return counters.storedStartOf(member);
    }

    void onStoredStart(int member, long start) {
        storedStarts.set(member, start);
    }

    /**
     * An old disk looks healthy from inside. Only a peer can show, by this node's own signature, that there was more. A counter
     * that is not higher does not clear the disk: its own may be ahead, by its clock or by envelopes that never arrived.
     */
    void onSurvey(int member, Heartbeat.Survey survey) {
        Statement.Progress seen =
                survey.lastSeen() == null ? null : survey.lastSeen().statement();
        if (seen != null && seen.boot() != boot && (seen.counter() > counterAtStart || earlierStarts.lacks(seen))) {
            if (!wasFound && seen.start() > excusedStart) {
                effects.note("This node's disk is empty or older than its last vote, as "
                        + epochs.roster().memberName(member)
                        + " has shown. It will catch up, then rejoin each partition before it votes there.");
                begin();
            }
            groupCommit.raiseCounter(seen.counter());
            if (isPresent && seen.start() > settledStart) {
                settleStartsUpTo(seen.start());
            }
        }
        hasAnswered.set(member, true);
        if (!eligibility.isDiskVouchedFor() && Collections.frequency(hasAnswered, true) + 1 >= seat.quorum()) {
            eligibility.onDiskVouchedFor();
            partitions.all().forEach(Partition::markChanged);
        }
    }

    void begin() {
        wasFound = true;
        isPresent = true;
        groupCommit.record(new JournalRecord.Amnesia(true));
        settleStartsUpTo(groupCommit.lastStart());
        eligibility.setMayLackGovernance(!seat.ordersGovernance());
        partitions.all().forEach(Partition::forget);
    }

    /** One rejoining covers them all. A liar could otherwise silence the node at each restart, with an envelope of its lost disk. */
    private void settleStartsUpTo(long number) {
        groupCommit.settleStartsUpTo(number);
        settledStart = groupCommit.lastStart();
    }

    /**
     * The echoes show that this view is above any that the node took part in. A batch that was committed with its
     * forgotten help is locked by one of the members that echo, so the node must have certified as much as each has locked.
     * A lock of its own would not do: it must also know again what that batch decided, such as a placement or a change of keys.
     * Heights say nothing in the views of a recovery that it does not know, where its log may be a lost branch.
     * An earlier view's echoes still count, or a lying leader could lock one member further ahead in each new view (P8).
     */
    void rejoinIfSafe(Partition partition) {
        if (!partition.hasForgotten() || eligibility.recovery().enacted().endsBefore(partition.view())) {
            return;
        }
        var nonce = new Statement.Echo(seat.member(), boot);
        ViewVotes votes = partition.viewVotes();
        votes.viewChangesFor(partition.view()).stream()
                .filter(signed -> signed.signer() != seat.member())
                .map(Signed::statement)
                .filter(viewChange -> viewChange.echoes().contains(nonce))
                .mapToLong(viewChange -> viewChange.lock().height())
                .sorted()
                .skip(seat.quorum() - 1)
                .findFirst()
                .ifPresent(height -> votes.heightToRejoin = Math.min(votes.heightToRejoin, height));
        if (votes.heightToRejoin <= partition.certifiedHeight()) {
            partition.rejoin();
        }
    }

    /**
     * This disk cannot tell a settled start from its own, so no other disk may take one of those numbers later (P7). Another disk
     * numbers on from what q - 1 peers show it, and those share an honest member with the q that have stored a later start.
     */
    void endIfRejoined() {
        if (!isPresent
                || eligibility.mayLackGovernance()
                || partitions.all().stream().anyMatch(Partition::hasForgotten)) {
            return;
        }
        if (storedStarts.stream().filter(start -> start > settledStart).count() < seat.quorum()) {
            groupCommit.ensureSignedSince(groupCommit.flushOfLatestRecord());
            return;
        }
        isPresent = false;
        groupCommit.record(new JournalRecord.Amnesia(false));
        endedByFlush = groupCommit.flushOfLatestRecord();
        effects.note("This node has rejoined every partition and votes again.");
    }
}
