package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.StoredCounters;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** Gathers one group commit: what must reach the disk, and what may be said once it has. */
public final class GroupCommit {

    private final long boot;
    private final int keyNumber;
    private final List<Round> voting = new ArrayList<>();
    private final List<Statement> statements = new ArrayList<>();
    private final StoredCounters witnessed = new StoredCounters();
    private List<JournalRecord> records = new ArrayList<>();

    /** It follows the last of the records. */
    private @Nullable LeafRun run;

    private long counter;
    private JournalRecord.Starts starts;
    private long flushesDone;
    // The last flush with an envelope that was started, and the last that is done.
    private long signingFlush;
    private long signedFlush;
    private boolean owesCounter;

    private long waitingBytes;
    private long flushingBytes;
    private boolean isFlushing;

    GroupCommit(long boot, long counter, JournalRecord.Starts starts, int keyNumber) {
        this.boot = boot;
        this.counter = counter;
        this.starts = starts;
        this.keyNumber = keyNumber;
    }

    void recordHeld(Slot slot) {
        waitingBytes += slot.batch.sizeBytes();
        runFor(slot, Phase.PREPARE).addHeld(slot);
    }

    void recordPrepared(Slot slot) {
        runFor(slot, Phase.PREPARE).addVoted(slot);
    }

    void recordCommitted(Slot slot) {
        runFor(slot, Phase.ATTEST).addVoted(slot);
    }

    private LeafRun runFor(Slot slot, Phase phase) {
        if (run == null || !run.mayTake(slot, phase)) {
            endRun();
            run = new LeafRun(slot.round, phase);
        }
        return run;
    }

    private void endRun() {
        if (run != null) {
            run.addRecordsTo(records);
            run = null;
        }
    }

    void record(JournalRecord record) {
        endRun();
        records.add(record);
        if (record instanceof JournalRecord.Held(Batch batch)) {
            waitingBytes += batch.sizeBytes();
        } else if (record instanceof JournalRecord.Adopted(QuorumProof proof)) {
            waitingBytes += proof.sizeBytes();
        } else if (record instanceof JournalRecord.Proven proven) {
            waitingBytes += proven.quorum().roughSizeBytes();
        }
    }

    void witness(Signed<Statement.Progress> progress) {
        witnessed.putChecked(progress);
    }

    void witnessUnchecked(Signed<Statement.Progress> progress) {
        witnessed.putUnchecked(progress);
    }

    /** Says this once everything recorded so far is on the disk (P1). */
    void say(Statement statement) {
        statements.add(statement);
    }

    /** Like {@link #say}, but all of a flush's votes of one phase on one bundle become one statement. */
    void vote(Phase phase, Slot slot) {
        if (slot.round.addOwnVote(phase, slot.index)) {
            voting.add(slot.round);
        }
    }

    void raiseCounter(long value) {
        counter = Math.max(counter, value);
        record(new JournalRecord.Counter(counter));
    }

    /** Only for a replica that has found amnesia in this start, since its rejoining covers whatever was signed before. */
    void settleStartsUpTo(long number) {
        starts = JournalRecord.Starts.settledUpTo(Math.max(starts.last(), number));
        record(starts);
    }

    long lastStart() {
        return starts.last();
    }

    /** An envelope names a start that is on the disk, with a number in the range of its key and of the recovery that it knows. */
    private void numberThisStart(int recovery) {
        starts = starts.atLeast(Statement.Progress.startsAbove(counter, recovery));
        if (starts.boots().isEmpty() || starts.boots().getLast() != boot) {
            starts = starts.followedBy(boot);
            record(starts);
        }
    }

    public long unsyncedBytes() {
        return waitingBytes + flushingBytes;
    }

    public boolean isFlushing() {
        return isFlushing;
    }

    public boolean hasStatements() {
        return !statements.isEmpty() || !voting.isEmpty();
    }

    /** One bit for each member on whose bundles the next flush has a vote of this phase. */
    public long proposersVotedFor(Phase phase) {
        long proposers = 0;
        for (Round round : voting) {
            proposers |= round.hasOwnVote(phase) ? 1L << round.proposer : 0;
        }
        return proposers;
    }

    /** True if the next flush will send an envelope. */
    public boolean hasNews() {
        return hasStatements() || owesCounter;
    }

    public boolean isEmpty() {
        return !hasNews() && records.isEmpty() && run == null && witnessed.isEmpty();
    }

    /** True once that flush or a later one has sent an envelope. Otherwise it sees to one, if need be with the counter alone. */
    boolean ensureSignedSince(long flush) {
        owesCounter |= signingFlush < flush;
        return signedFlush >= flush;
    }

    long flushesDone() {
        return flushesDone;
    }

    /** What {@link #flushesDone} will be once all that has been recorded so far is on the disk. */
    long flushOfLatestRecord() {
        return flushesDone + (isFlushing ? 2 : 1);
    }

    void onFlushed() {
        flushesDone++;
        signedFlush = signingFlush;
        isFlushing = false;
        flushingBytes = 0;
    }

    /** What the next flush will begin with. */
    public List<JournalRecord> recordsSoFar() {
        endRun();
        return List.copyOf(records);
    }

    Flush take(long wallMillis, int recovery) {
        endRun();
        if (hasNews()) {
            signingFlush = flushesDone + 1;
            // Following the clock puts a wiped node's counter above its old one, even if no peer shows the old one
            // (P7).
            raiseCounter(Math.max(counter + 1, Statement.Progress.counterAt(keyNumber, wallMillis)));
            numberThisStart(recovery);
        }
        witnessed.moveTo(records);
        var flush = new Flush(records, takeStatements());
        records = new ArrayList<>();
        flushingBytes = waitingBytes;
        waitingBytes = 0;
        isFlushing = true;
        return flush;
    }

    private List<Statement> takeStatements() {
        // Attestations go last, where paths are shortest, because theirs are sent to every client.
        for (Phase phase : Phase.values()) {
            voting.forEach(round -> round.takeOwnVote(phase).ifPresent(statements::add));
        }
        voting.clear();
        var taken = new ArrayList<Statement>(statements.size() + 1);
        for (Statement statement : statements) {
            if (taken.size() % Envelope.MAX_STATEMENTS == 0) {
                taken.add(new Statement.Progress(counter, boot, starts.last()));
            }
            taken.add(statement);
        }
        if (owesCounter && taken.isEmpty()) {
            taken.add(new Statement.Progress(counter, boot, starts.last()));
        }
        owesCounter = false;
        statements.clear();
        return taken;
    }
}
