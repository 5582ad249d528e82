package org.tallystick.client.engine;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToNode;

/** A subscriber's place in one partition, and the checks that a range or a trim point must pass to move it. */
final class Cursor {
    final TopicPartition name;
    final int partition;
    final Fetcher fetcher;

    /** Where it began, if that is known exactly. */
    @Nullable
    Position origin;

    /** Where the application stands: after the last message or gap that it was given. */
    Start resumeAt;

    boolean isPaused;

    /** Whether it has been replaced or dropped. */
    boolean isRetired;

    boolean isForbidden;

    /** The subscription that the member's deliveries must belong to, once it has confirmed it. */
    long subscriptionId;

    boolean isSubscribed;
    int refusals;

    private final ClientContext clientContext;
    private final Start start;

    /** The last batch verified. It is null until the first range has shown that it starts in the right place. */
    private @Nullable ChainHead head;

    /** The height to subscribe after, or -1 while that has to be found out. */
    private long height = -1;

    /** A message is wanted if it lies at or after both of these. */
    private long nextOffset;

    private long fromTimeMillis;

    /** The number of the group's latest recovery, as far as the certificates that it has verified show. */
    private long lastRecovery;

    /** What a recovery kept of the partition, if f + 1 members have said so. */
    private @Nullable KeptHead kept;

    Cursor(ClientContext clientContext, Fetcher fetcher, TopicPartition name, int partition, Start start) {
        this.clientContext = clientContext;
        this.fetcher = fetcher;
        this.name = name;
        this.partition = partition;
        this.start = start;
        this.resumeAt = start;
        if (start instanceof Position position) {
            // The pinned batch is fetched again: that checks the pin at once, and gets the rest of a half-read batch.
            origin = position;
            nextOffset = position.nextOffset();
            height = position.batch().height() - 1;
        } else if (start instanceof Start.Offset offset) {
            nextOffset = offset.offset();
        } else if (start instanceof Start.Time time) {
            fromTimeMillis = time.timeMillis();
        }
        if (!needsLandmark() && height < 0 && nextOffset == 0 && fromTimeMillis == 0) {
            startAtGenesis();
        }
    }

    boolean needsLandmark() {
        return resumeAt == Start.Landmark.END || resumeAt == Start.Landmark.LATEST_CHECKPOINT;
    }

    boolean isActive() {
        return !isPaused && !isRetired;
    }

    boolean isLocated() {
        return height >= 0;
    }

    long height() {
        return height;
    }

    long nextOffset() {
        return nextOffset;
    }

    /** The time of the last batch verified, or 0. */
    long timeMillis() {
        return head == null ? 0 : head.timeMillis();
    }

    /** Whether the log up to this head holds nothing that is wanted. */
    boolean wantsNothingUpTo(ChainHead other) {
        return other.nextOffset() <= nextOffset || other.timeMillis() < fromTimeMillis;
    }

    ToNode locateQuestion(long id) {
        return start instanceof Start.Time
                ? new ToNode.LocateTime(id, partition, fromTimeMillis)
                : new ToNode.Locate(id, partition, nextOffset);
    }

    /** Goes on after a proven head, whose certificate was made after that recovery. */
    void startAt(ChainHead proven, long recovery) {
        startAt(proven);
        lastRecovery = recovery;
    }

    private void startAt(ChainHead proven) {
        head = proven;
        height = proven.height();
        nextOffset = Math.max(nextOffset, proven.nextOffset());
    }

    private void startAtGenesis() {
        startAt(ChainHead.genesis(clientContext.roster.exchange(), partition));
    }

    void startAtLandmark(ChainHead proven, long recovery, @Nullable KeptHead agreed) {
        startAt(proven, recovery);
        kept = agreed;
        origin = Position.after(name, proven);
        resumeAt = origin;
    }

    /**
     * Takes a member's word for the first batch that is wanted, and asks for the one before it too. That batch proves that
     * nothing wanted was skipped. If it is trimmed, the member has to prove that instead.
     */
    void startAtClaimed(long batchHeight) {
        if (batchHeight <= 2) {
            startAtGenesis();
        } else {
            height = batchHeight - 2;
        }
    }

    /** One member's word does not carry over to the next. */
    void forgetClaim() {
        if (head == null && !(start instanceof Position)) {
            height = -1;
        }
    }

    /**
     * Checks that a range is certified and is the next one.
     *
     * @throws ClientException if the range is genuine but contradicts the saved position, or shows that a recovery has given
     *     up what was read
     */
    void verify(CertifiedRange range, int server) throws InvalidProofException {
        long recovery = LeaderSchedule.recoveryOf(range.certificate().leaf().view());
        if (recovery > lastRecovery
                && head != null
                && range.partition() == partition
                && range.first().height() == height + 1
                && !head.isFollowedBy(range.first().header())) {
            // The server is right, so another member would be no help.
            clientContext.verifier.verify(range);
            throw diverged(Position.after(name, head));
        }
        verifyIsKept(range.certificate().leaf());
        verifyIsNext(range, server);
        lastRecovery = Math.max(lastRecovery, recovery);
    }

    /**
     * Refuses a batch that a recovery is known to have given up. An honest member may hold one, and a later recovery may have brought
     * it back. So its server is only taken for stale, and the members are asked again.
     */
    void verifyIsKept(Leaf certified) throws InvalidProofException {
        KeptHead known = kept;
        if (known != null && known.givesUp(certified)) {
            var again = new ProvenHead(clientContext, partition);
            QuorumQuery.run(clientContext, fetcher.route, again, answers -> {
                KeptHead later = again.kept();
                if (later != null && later.recovery() > known.recovery()) {
                    kept = later;
                }
            });
            throw InvalidProofException.outdated("it serves batches that recovery " + known.recovery() + " gave up");
        }
    }

    private void verifyIsNext(CertifiedRange range, int server) throws InvalidProofException {
        if (head != null && clientContext.options.checksFewSignatures()) {
            clientContext.verifier.verifyServedAfter(head, range, server);
            return;
        }
        if (head != null) {
            clientContext.verifier.verifyAfter(head, range);
            return;
        }
        Batch first = range.first();
        check(first.height() == height + 1, "the batches do not start where they were asked to");
        clientContext.verifier.verify(range);
        if (!(start instanceof Position position)) {
            check(wantsNothingUpTo(first.head()), "it skipped the place that was asked for");
        } else if (!first.head().equals(position.batch()) || first.header().firstOffset() > nextOffset) {
            throw diverged(position);
        }
    }

    /**
     * Moves past certified, linked batches that reach beyond the cursor.
     *
     * @return their wanted messages, or null if there are none
     * @throws ClientException if they do not join on, which takes more liars than the exchange tolerates
     */
    @Nullable
    MessageIterator advance(List<Batch> batches, Message.Source source) {
        refusals = 0;
        int next = 0;
        while (next < batches.size() && batches.get(next).height() <= height) {
            next++;
        }
        if (next == batches.size()) {
            return null;
        }
        if (head != null && !head.isFollowedBy(batches.get(next).header())) {
            throw diverged(Position.after(name, head));
        }
        // Offsets and times never fall, so all that follows the first wanted batch is wanted too.
        while (next < batches.size() && wantsNothingUpTo(batches.get(next).head())) {
            next++;
        }
        MessageIterator wanted = next == batches.size()
                ? null
                : new MessageIterator(clientContext.roster, name, batches, next, nextOffset, source);
        startAt(batches.get(batches.size() - 1).head());
        return wanted;
    }

    /**
     * Jumps to a trim point, if the proof shows that the batch after {@code askedAfter} is gone.
     *
     * @return what the application has missed, if anything
     */
    Optional<Gap> skipTo(CertifiedCheckpoint proof, long askedAfter) throws InvalidProofException {
        ChainHead trim = proof.checkpoint().start().head();
        check(
                proof.partition() == partition && trim.height() > askedAfter,
                "it says that data has expired which its own checkpoint keeps");
        clientContext.verifier.verify(proof);
        if (trim.height() <= height) {
            return Optional.empty();
        }
        verifyIsKept(proof.batch().certificate().leaf());
        long recovery = proof.batch().recovery();
        check(recovery >= lastRecovery, "its checkpoint is one that a recovery has given up");
        if (head != null && recovery > lastRecovery && contradicts(trim, head)) {
            throw diverged(Position.after(name, head));
        }
        if (head == null && start instanceof Position position && contradicts(trim, position.batch())) {
            throw diverged(position);
        }
        boolean isStartingEarliest = start == Start.Landmark.EARLIEST && height == 0;
        boolean missesSome = !wantsNothingUpTo(trim) && !isStartingEarliest;
        long fromOffset = nextOffset;
        startAt(trim);
        return missesSome ? Optional.of(new Gap(fromOffset, Position.after(name, trim), proof)) : Optional.empty();
    }

    /** Below the trim point the pin cannot be checked any more, only its plausibility. */
    private static boolean contradicts(ChainHead trim, ChainHead pinned) {
        return trim.height() == pinned.height() ? !trim.equals(pinned) : trim.nextOffset() < pinned.nextOffset();
    }

    static ClientException diverged(Position position) {
        return new ClientException(
                Failure.DIVERGED,
                "The certified log of " + position.topicPartition() + " does not hold the chain hash pinned at offset "
                        + position.nextOffset() + ". The position is damaged or from another exchange, or more members"
                        + " lied than the exchange tolerates, or a recovery gave those messages up (see `tally recover list`). Nothing after it was read. Keep the position as evidence.");
    }
}
