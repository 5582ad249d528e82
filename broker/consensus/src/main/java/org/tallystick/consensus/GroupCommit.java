package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.rate.TokenBucket;

/** Gathers one group commit: what must reach the disk, and what may be said once it has. */
final class GroupCommit {
    /** Records that no statement waits for ride with the next sync, if it comes this soon. */
    private static final long LINGER_MICROS = 10_000;

    private static final long MAX_UNSYNCED_BYTES = 48L * Limits.MIB;

    /** A lone message takes three flushes in a row. */
    private static final int BURST = 6;

    private final TokenBucket tokenBucket;
    private final long boot;
    private final int keyEpoch;
    private final Effects effects;
    private final List<Round> voting = new ArrayList<>();
    private final List<Statement> statements = new ArrayList<>();
    private final Map<Integer, Signed<Statement.Progress>> witnessed = new TreeMap<>();
    private List<JournalRecord> records = new ArrayList<>();
    private long counter;
    private long flushesDone;
    // The last flush with an envelope that was started, and the last that is done.
    private long signingFlush;
    private long signedFlush;
    private boolean owesCounter;

    private long waitingBytes;
    private long flushingBytes;
    private boolean isFlushing;
    private long flushStartedAt;
    private long lingerUntil = Long.MAX_VALUE;

    GroupCommit(SendInterval sendInterval, long boot, long counter, int keyEpoch, Effects effects) {
        this.keyEpoch = keyEpoch;
        this.tokenBucket = new TokenBucket(sendInterval::micros, BURST);
        this.boot = boot;
        this.counter = counter;
        this.effects = effects;
    }

    void record(JournalRecord record) {
        records.add(record);
        if (record instanceof JournalRecord.Held(Batch batch)) {
            waitingBytes += batch.sizeBytes();
        }
    }

    void witness(Signed<Statement.Progress> progress) {
        witnessed.put(progress.signer(), progress);
    }

    /** Says this once everything recorded so far is on the disk. */
    void say(Statement statement) {
        statements.add(statement);
    }

    /** Like {@link #say}, but all of a flush's votes of one phase on one bundle become one statement. */
    void vote(Phase phase, Slot slot) {
        if (slot.round.addOwnVote(phase, slot.index)) {
            voting.add(slot.round);
        }
    }

    /** What has been recorded does not linger, as something waits for it. */
    void hurry() {
        lingerUntil = Context.NEVER;
    }

    void raiseCounter(long value) {
        counter = Math.max(counter, value);
        record(new JournalRecord.Counter(counter));
    }

    /** A replica whose disk cannot keep up takes on no more batches. It catches up later. */
    boolean isBacklogged() {
        return unsyncedBytes() > MAX_UNSYNCED_BYTES;
    }

    long unsyncedBytes() {
        return waitingBytes + flushingBytes;
    }

    long flushingForMicros(long now) {
        return isFlushing ? now - flushStartedAt : 0;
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

    /** Starts a flush if one is due. Returns when to call again. */
    long flushIfDue(long now, long wallMillis) {
        boolean hasStatements = !statements.isEmpty() || !voting.isEmpty();
        boolean hasNews = hasStatements || owesCounter;
        if (isFlushing || (!hasNews && records.isEmpty() && witnessed.isEmpty())) {
            return Long.MAX_VALUE;
        }
        lingerUntil = Math.min(lingerUntil, now + LINGER_MICROS);
        if (!hasNews && now < lingerUntil && !isBacklogged()) {
            return lingerUntil;
        }
        if (hasStatements) {
            // Every envelope costs each peer a signature check and a wake-up, however little is in it.
            if (now < tokenBucket.nextAt()) {
                return tokenBucket.nextAt();
            }
            tokenBucket.spend(now);
        }
        // The counter alone is owed at most once for each new topic or view, so it need not slow the votes that follow.
        if (hasNews) {
            signingFlush = flushesDone + 1;
            // Following the clock puts a wiped node's counter above its old one, even if no peer shows the old one.
            raiseCounter(Math.max(counter + 1, Statement.Progress.counterAt(keyEpoch, wallMillis)));
        }
        witnessed.values().forEach(progress -> records.add(new JournalRecord.Witnessed(progress)));
        witnessed.clear();
        var flush = new Flush(records, takeStatements());
        records = new ArrayList<>();
        flushingBytes = waitingBytes;
        waitingBytes = 0;
        isFlushing = true;
        flushStartedAt = now;
        lingerUntil = Long.MAX_VALUE;
        effects.flush(flush);
        return Long.MAX_VALUE;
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
                taken.add(new Statement.Progress(counter, boot));
            }
            taken.add(statement);
        }
        if (owesCounter && taken.isEmpty()) {
            taken.add(new Statement.Progress(counter, boot));
        }
        owesCounter = false;
        statements.clear();
        return taken;
    }
}
