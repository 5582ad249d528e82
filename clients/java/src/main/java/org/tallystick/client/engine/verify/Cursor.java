package org.tallystick.client.engine.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.ToNode;

/**
 * A subscriber's place in one partition, and the checks that a range or a trim point must pass to move it (P2, P3).
 *
 * <p>A cursor is unlocated, located or pinned. Only a pinned one knows the hash of its last batch, and from then on it takes
 * nothing that does not continue that chain. These are all of the transitions:
 *
 * <pre>
 * (constructor)            pinned at genesis; or located, at a saved position; or else unlocated
 * startAtLandmark, waitAt  unlocated -> pinned, at a proven head
 * startAtClaimed           unlocated -> located, on one member's word
 * forgetClaim              located -> unlocated
 * startAtGenesisUnless...  located on one member's word -> pinned at genesis
 * onDelivered, onTrimmed   located or pinned -> pinned further on
 * onMirrored               pinned, or located at a position -> pinned further on
 * onFetched                pinned -> pinned further on
 * dropLostCheckpoints,     pinned, or located at a position -> the same further back, or located, at the same offset
 *   goBackTo
 * </pre>
 */
public final class Cursor {
    public final TopicPartition name;
    public final int partition;

    private final TrustedRoster trusted;
    private final KnownRecovery known;
    private Start start;
    private @Nullable Position origin;

    /** The last batch verified. It is null until the first range has shown that it starts in the right place. */
    private @Nullable ChainHead head;

    /** That of the certificate that covered {@link #head}. */
    private long view;

    /** Where it goes back to if a recovery loses nothing but checkpoints: its last batch with messages, or else where it was pinned. */
    private @Nullable ChainHead beforeCheckpoints;

    private long viewBeforeCheckpoints;

    /** The last batch that it has seen to hold messages, which no position shows, and the earliest view known to cover that. */
    private @Nullable ChainHead lastRead;

    private long viewOfLastRead;

    /**
     * A jump to a trim point in the log of a later recovery. The hashes between are gone, so only what the recoveries kept shows
     * whether that log continues the place that was left.
     */
    private record Jump(Position from, long toRecovery, boolean isReportedAsGap) {}

    /** Those made before that was known. Each is to a later recovery than the one before. */
    private final List<Jump> uncheckedJumps = new ArrayList<>(0);

    /** The height to subscribe after, or -1 while that has to be found out. */
    private long height = -1;

    /** A message is wanted if it lies at or after both of these. */
    private long nextOffset;

    private long fromTimeMillis;

    /** Where that time lay when it was saved, until a message is delivered. It pins no history, so it only narrows a gap. */
    private long gapFromOffset;

    /** The number of the group's latest recovery, as far as the certificates that it has verified show. */
    private long lastRecovery;

    /** The recovery whose log it has last found to lack what was read or saved. */
    private long divergedInRecovery;

    private boolean mayStartFromAForgery;

    /** The last checkpoint that has shown the members to have dropped what comes next. */
    private @Nullable CertifiedCheckpoint provenTrim;

    /** @throws ClientException if the start is a position that cannot be in this partition */
    public Cursor(TrustedRoster trusted, TopicPartition name, int partition, Start start, KnownRecovery known) {
        this.trusted = trusted;
        this.name = name;
        this.partition = partition;
        this.start = start;
        this.known = known;
        if (start instanceof Position position) {
            ChainHead pinned = position.batch();
            if (pinned.height() > 0 ? pinned.partition() != partition : !pinned.equals(trusted.genesis(partition))) {
                throw diverged(position);
            }
            startAt(position);
            fallBackTo(position.beforeCheckpoints());
        } else if (start instanceof Start.Offset offset) {
            nextOffset = offset.offset();
        } else if (start instanceof Start.Time time) {
            fromTimeMillis = time.timeMillis();
            gapFromOffset = time.fromOffset();
        }
        if (!needsLandmark() && height < 0 && nextOffset == 0 && fromTimeMillis == 0) {
            pin(trusted.genesis(partition), 0);
        }
    }

    /** The pinned batch is fetched again: that checks the pin at once, and gets the rest of a half-read batch. */
    private void startAt(Position position) {
        start = position;
        origin = position;
        nextOffset = position.nextOffset();
        height = position.batch().height() - 1;
    }

    private void fallBackTo(@Nullable Position earlier) {
        if (earlier != null) {
            beforeCheckpoints = earlier.batch();
            viewBeforeCheckpoints = earlier.view();
        }
    }

    /** Takes the checkpoint at which it was first pinned, now with the last batch that has messages. */
    public void onLastMessages(Position checkpoint) {
        if (checkpoint.batch().equals(beforeCheckpoints)) {
            fallBackTo(checkpoint.beforeCheckpoints());
        }
        if (origin != null && checkpoint.batch().equals(origin.batch())) {
            origin = checkpoint;
        }
    }

    /** Where it began, if that is known exactly. */
    public @Nullable Position origin() {
        return origin;
    }

    public boolean needsLandmark() {
        return origin == null && start instanceof Start.Landmark;
    }

    public boolean isLocated() {
        return height >= 0;
    }

    public long height() {
        return height;
    }

    public long nextOffset() {
        return nextOffset;
    }

    /** The time of the last batch verified, or 0. */
    public long timeMillis() {
        return head == null ? 0 : head.timeMillis();
    }

    public ToNode locateQuestion(long id) {
        return start instanceof Start.Time
                ? new ToNode.LocateTime(id, partition, fromTimeMillis)
                : new ToNode.Locate(id, partition, nextOffset);
    }

    /** Whether the log up to this head holds nothing that is wanted. */
    private boolean wantsNothingUpTo(ChainHead other) {
        return wantsNothingUpTo(other.nextOffset(), other.timeMillis());
    }

    private boolean wantsNothingUpTo(long endOffset, long timeMillis) {
        return endOffset <= nextOffset || timeMillis < fromTimeMillis;
    }

    private void pin(ChainHead proven, long provenInView) {
        if (beforeCheckpoints == null || proven.nextOffset() > beforeCheckpoints.nextOffset()) {
            beforeCheckpoints = proven;
            viewBeforeCheckpoints = earliestViewOf(provenInView, proven.height());
        }
        head = proven;
        view = provenInView;
        height = proven.height();
        nextOffset = Math.max(nextOffset, proven.nextOffset());
    }

    private Position positionAfter(ChainHead pinned) {
        return Position.after(name, pinned, earliestViewOf(view, pinned.height()));
    }

    private long earliestViewOf(long coveringView, long batchHeight) {
        KeptHead kept = known.keptOf(partition);
        return kept == null ? coveringView : kept.earliestViewOf(coveringView, batchHeight);
    }

    /** Starts at the end, at the latest checkpoint or at its trim point, whichever the application asked for, and returns that place. */
    public Position startAtLandmark(ProvenHead end, ProvenCheckpoint checkpoint) {
        require(needsLandmark());
        boolean isEnd = start == Start.Landmark.END;
        Position proven = isEnd
                ? end.positionIn(name)
                : start == Start.Landmark.EARLIEST ? checkpoint.trimPointIn(name) : checkpoint.positionIn(name);
        pin(proven.batch(), proven.view());
        lastRecovery = isEnd ? end.recovery() : checkpoint.recovery();
        origin = proven;
        return proven;
    }

    /** Starts at the end of the log, if nothing up to there is wanted. Returns whether that is so. */
    public boolean waitAt(ProvenHead end) {
        require(!isLocated());
        if (wantsNothingUpTo(end.head()) && !isLost(end.recovery(), end.head())) {
            pin(end.head(), end.positionIn(name).view());
            lastRecovery = end.recovery();
        }
        return isLocated();
    }

    /**
     * Takes a member's word for the first batch that is wanted, and asks for the one before it too. That batch proves that
     * nothing wanted was skipped (P3). If it is trimmed, the member has to prove that instead.
     */
    public void startAtClaimed(long batchHeight) {
        require(!isLocated());
        if (batchHeight <= 2) {
            pin(trusted.genesis(partition), 0);
        } else {
            height = batchHeight - 2;
        }
    }

    /** One member's word does not carry over to the next. */
    public void forgetClaim() {
        if (head == null && !(start instanceof Position)) {
            height = -1;
        }
    }

    /**
     * P3: moves past a range only if it is certified and is the next one.
     *
     * @return its wanted messages, or null if there are none
     * @throws ClientException if the range is genuine but contradicts the saved position, or shows that a recovery has given
     *     up what was read
     */
    public @Nullable MessageIterator onDelivered(CertifiedRange range, Message.Source source)
            throws InvalidProofException {
        require(range.partition() == partition);
        // This comes first, because a batch of a recovery that a later one has undone contradicts the kept log too.
        verifyIsKept(range.certificate());
        Batch first = range.first();
        long recovery = LeaderSchedule.recoveryOf(range.certificate().leaf().view());
        if (head != null
                && recovery > lastRecovery
                && first.height() == height + 1
                && !head.isFollowedBy(first.header())) {
            // The server is right, so another member would be no help.
            trusted.verifier().verify(range);
            throw divergedIn(recovery, positionAfter(head));
        }
        if (head == null) {
            verifyFirst(range);
        } else {
            trusted.verifier().verifyAfter(head, range);
        }
        return advance(range.batches(), trusted.viewOf(range), source);
    }

    /**
     * As {@link #onDelivered}, for a range from a mirror, which may begin earlier, or beyond a hole. A mirror may hold a branch that a
     * recovery has given up, so nothing that it sends shows that the reader has diverged, and a genuine range that does not fit is only
     * outdated. What is refused leaves the cursor as it was.
     *
     * @param onGap gets what the application misses in a hole, if anything
     */
    public @Nullable MessageIterator onMirrored(CertifiedRange range, Message.Source source, Consumer<Gap> onGap)
            throws InvalidProofException {
        require(known.isSure() && knowsItsPlace());
        long behind = height + 1 - range.first().height();
        InvalidProofException.check(
                range.partition() == partition && behind < range.batches().size(),
                "the batches do not hold the one that was asked for");
        if (behind < 0) {
            return jumpTo(range, source, onGap);
        }
        var rest = new CertifiedRange(
                range.batches().subList((int) behind, range.batches().size()), range.certificate());
        long before = divergedInRecovery;
        try {
            return onDelivered(rest, source);
        } catch (ClientException contradicts) {
            divergedInRecovery = before;
            throw InvalidProofException.outdated("its batches contradict what has been read");
        } catch (InvalidProofException doesNotFit) {
            trusted.verifier().verify(rest);
            throw InvalidProofException.outdated(String.valueOf(doesNotFit.getMessage()));
        }
    }

    /**
     * P3: moves past a mirror's range that lies further on, only if a certified checkpoint shows that the members have dropped all before
     * it. As at a trim point, no hash spans the hole, so the last recovery must have kept both its sides. What is refused leaves the cursor
     * as it was, and the members' trim point then gives the verdict.
     */
    private @Nullable MessageIterator jumpTo(CertifiedRange range, Message.Source source, Consumer<Gap> onGap)
            throws InvalidProofException {
        Batch first = range.first();
        CertifiedCheckpoint proof = provenTrim;
        if (proof == null || first.height() > proof.checkpoint().start().height()) {
            throw new InvalidProofException("the batches pass over some that the members keep");
        }
        trusted.verifier().verify(range);
        verifyIsKept(range.certificate());
        long rangeView = trusted.viewOf(range);
        ChainHead at = head != null ? head : ((Position) start).batch();
        long fromOffset = firstMissedOffset(known.number());
        boolean missesSome = !wantsNothingBefore(range) && first.header().firstOffset() > fromOffset;
        boolean fits = first.height() == at.height() + 1
                ? first.follows(at)
                : first.header().firstOffset() >= at.nextOffset();
        if (!fits || LeaderSchedule.recoveryOf(rangeView) > known.number() || !mayLeaveItsPlace(missesSome)) {
            throw InvalidProofException.outdated("its batches may not continue what has been read");
        }
        if (missesSome) {
            var resumeAt = new Position(
                    name, first.header().firstOffset(), first.head(), earliestViewOf(rangeView, first.height()));
            onGap.accept(new Gap(fromOffset, resumeAt, proof));
        }
        head = null;
        height = first.height() - 1;
        nextOffset = Math.max(nextOffset, first.header().firstOffset());
        return advance(range.batches(), rangeView, source);
    }

    /** The same judgement as {@link #checkJumps}, ahead of the jump. */
    private boolean mayLeaveItsPlace(boolean isReportedAsGap) {
        Position left = placeToLeave();
        KeptHead kept = known.keptOf(partition);
        if (left == null || kept == null || left.batch().height() == 0) {
            return true;
        }
        ChainHead batch = left.batch();
        return !isLost(LeaderSchedule.recoveryOf(left.view()), batch)
                && (isReportedAsGap || !kept.mayGiveUp(left.view(), batch.height(), batch.hash()));
    }

    /** False while it is unlocated, or located on one member's word. A mirror would answer for that word. */
    public boolean knowsItsPlace() {
        return head != null || start instanceof Position;
    }

    /** For a start at an offset or a time that the members no longer have, and so cannot locate. */
    public void startAtGenesisUnlessItKnowsItsPlace() {
        if (!knowsItsPlace()) {
            pin(trusted.genesis(partition), 0);
        }
    }

    /** True while the batches that come next may hold only messages from before its offset or time. */
    public boolean isBeforeItsStart() {
        return head != null && (head.nextOffset() < nextOffset || head.timeMillis() < fromTimeMillis);
    }

    /** By the range's own word. */
    public boolean wantsNothingBefore(CertifiedRange range) {
        return wantsNothingUpTo(
                range.first().header().firstOffset(), range.first().timeMillis());
    }

    /** By the checkpoint's own word: whether a jump to its trim point would be a gap. */
    public boolean missesSomeBefore(CertifiedCheckpoint proof) {
        ChainHead trim = proof.checkpoint().start().head();
        return trim.height() > height
                && !wantsNothingUpTo(trim)
                && trim.nextOffset() > firstMissedOffset(proof.batch().recovery());
    }

    /** After a loss, later messages may have taken the offsets below the saved one. */
    private long firstMissedOffset(long inRecovery) {
        return inRecovery == 0 ? Math.max(nextOffset, gapFromOffset) : nextOffset;
    }

    /** The time of the last batch that it has verified, or else of the one at which it was started. It is 0 if that is unknown. */
    public long placeMillis() {
        return head == null && origin != null ? origin.batch().timeMillis() : timeMillis();
    }

    /** Refuses a batch that a recovery is known to have given up. An honest member may hold one, so its server is only taken for stale. */
    public void verifyIsKept(QuorumProof certified) throws InvalidProofException {
        KeptHead kept = known.keptOf(partition);
        if (kept != null && kept.givesUp(certified)) {
            throw InvalidProofException.outdated("it serves batches that recovery " + kept.recovery() + " gave up");
        }
    }

    /** @throws ClientException if a recovery has given up the last batch verified. The new log may never grow long enough to show that. */
    public void checkNothingReadIsLost() {
        checkJumps();
        // The head goes by its own proof. A lost batch can follow a kept one that was shown with a later recovery's.
        if (head != null && isLost(LeaderSchedule.recoveryOf(view), head)) {
            throw divergedIn(keptRecovery(), positionAfter(head));
        }
    }

    /**
     * P6: if all that a recovery has lost of what was read is checkpoints, it goes back to before those. It does the same to check a batch
     * that may be kept. Returns true if it has, and then must be subscribed anew.
     */
    public boolean dropLostCheckpoints() {
        ChainHead kept = beforeCheckpoints;
        Position reached = head != null ? Position.after(name, head, view) : origin;
        long keptRecovery = LeaderSchedule.recoveryOf(viewBeforeCheckpoints);
        if (reached == null || kept == null) {
            return false;
        }
        if ((head != null || !reached.batch().equals(kept)) && isPassedOver(reached, kept.height())) {
            long wanted = nextOffset;
            startAt(Position.after(name, kept, viewBeforeCheckpoints));
            nextOffset = wanted;
            head = null;
            lastRecovery = 0;
            divergedInRecovery = 0;
            return true;
        }
        if (reached.batch().equals(kept) || isLost(keptRecovery, kept)) {
            return false;
        }
        // Below its base a recovery's bases do not show what it has replaced, but its log does.
        long recovery = LeaderSchedule.recoveryOf(reached.view());
        if (!isLost(recovery, reached.batch()) && divergedInRecovery <= recovery) {
            return false;
        }
        divergedInRecovery = 0;
        if (head != null) {
            pin(kept, viewBeforeCheckpoints);
            lastRecovery = keptRecovery;
        } else if (kept.height() == 0) {
            pin(trusted.genesis(partition), 0);
        } else {
            startAt(Position.after(name, kept, viewBeforeCheckpoints));
        }
        return true;
    }

    /** The same, once the kept log has shown where the messages end that it has read or was started after. */
    public boolean goBackTo(Position lastMessages) {
        if (mayStartFromAForgery && head == null) {
            return false;
        }
        fallBackTo(lastMessages);
        return dropLostCheckpoints();
    }

    /** True if the last recovery has kept a longer log from before this position's. Only that log shows what it has at this height. */
    private boolean isPassedOver(Position reached, long batchHeight) {
        KeptHead kept = known.keptOf(partition);
        long recovery = LeaderSchedule.recoveryOf(reached.view());
        return kept != null
                && isLost(recovery, reached.batch())
                && kept.heightKeptOf(recovery) == 0
                && batchHeight > 0
                && batchHeight < kept.line().get(0).height();
    }

    /** Why reading ends if a recovery has lost the creation of the topic. */
    public ClientException lostWithItsTopic() {
        Position reached = head != null ? positionAfter(head) : origin;
        return reached != null && reached.batch().height() > 0
                ? diverged(reached)
                : new ClientException(
                        Failure.NO_SUCH_TOPIC,
                        "A recovery has lost the creation of the topic of " + name
                                + ", and with it the topic's messages. Subscribe again once it has been created again.");
    }

    /** Where the batch that was left is merely in doubt, a gap is warning enough. */
    private void checkJumps() {
        KeptHead kept = known.keptOf(partition);
        if (kept == null) {
            return;
        }
        for (Jump jump : uncheckedJumps) {
            Position from = jump.from;
            ChainHead left = from.batch();
            if (isLost(LeaderSchedule.recoveryOf(from.view()), left)) {
                throw divergedIn(kept.recovery(), from);
            }
            if (!jump.isReportedAsGap && kept.mayGiveUp(from.view(), left.height(), left.hash())) {
                divergedInRecovery = kept.recovery();
                throw trimmedInDoubt(from);
            }
        }
        uncheckedJumps.removeIf(jump -> jump.toRecovery <= kept.recovery());
    }

    /** True if it has jumped into the log of a recovery, and has yet to learn what that kept. */
    public boolean hasUncheckedJump() {
        return !uncheckedJumps.isEmpty();
    }

    /** True if a recovery has given up a batch that it has seen to hold messages, and so more than checkpoints. */
    public boolean hasPassedLostMessages() {
        return lastRead != null && isLost(LeaderSchedule.recoveryOf(viewOfLastRead), lastRead);
    }

    private boolean isLost(long certifiedInRecovery, ChainHead other) {
        KeptHead kept = known.keptOf(partition);
        return kept != null && other.height() > 0 && kept.givesUp(certifiedInRecovery, other.height(), other.hash());
    }

    /** Its position was reached on an unconfirmed proof, so the true log may never grow that long. */
    public void distrustPosition() {
        mayStartFromAForgery = true;
    }

    /** True while it has yet to be shown the batch of its saved position, which may be forged, or lies beyond what the last recovery kept. */
    public boolean mayAwaitALostBatch() {
        KeptHead kept = known.keptOf(partition);
        return head == null
                && start instanceof Position position
                && (mayStartFromAForgery
                        || (kept != null
                                && position.batch().height()
                                        > (kept.line().isEmpty()
                                                ? 0
                                                : kept.line().get(0).height())));
    }

    /**
     * The position's batch was certified before the quorum was asked. So if the log ends below it, that batch is a lost one.
     *
     * @param end what a quorum has answered, none of them possibly stale
     */
    public void checkPositionIsWithin(ProvenHead end) {
        if (mayAwaitALostBatch()
                && start instanceof Position position
                && end.head().height() < position.batch().height()) {
            throw divergedIn(end.recovery(), position);
        }
    }

    /** For one member's answer, which may merely lag. But times never fall, so no batch below the position's is dated after it. */
    public void checkPositionIsNotOvertakenBy(ProvenHead end) {
        if (mayAwaitALostBatch()
                && start instanceof Position position
                && end.recovery() >= known.number()
                && end.head().height() < position.batch().height()
                && end.head().timeMillis() > position.batch().timeMillis()) {
            throw divergedIn(end.recovery(), position);
        }
    }

    private Message.Source marked(Message.Source source) {
        return known.isSure() ? source : new Message.Source(source.member(), true);
    }

    private void verifyFirst(CertifiedRange range) throws InvalidProofException {
        Batch first = range.first();
        InvalidProofException.check(first.height() == height + 1, "the batches do not start where they were asked to");
        trusted.verifier().verify(range);
        if (!(start instanceof Position position)) {
            InvalidProofException.check(wantsNothingUpTo(first.head()), "it skipped the place that was asked for");
        } else if (!first.head().equals(position.batch()) || first.header().firstOffset() > nextOffset) {
            throw contradicted(position, trusted.viewOf(range));
        }
    }

    /**
     * The position's recovery may have given up a proof from before it. Until a quorum has said what was kept, that shows only that its
     * server may be stale (P6).
     */
    private ClientException contradicted(Position position, long byView) throws InvalidProofException {
        long recovery = LeaderSchedule.recoveryOf(position.view());
        if (LeaderSchedule.recoveryOf(byView) < recovery && !known.isSure()) {
            throw InvalidProofException.outdated(
                    "it serves batches that recovery " + recovery + " seems to have given up");
        }
        return divergedIn(LeaderSchedule.recoveryOf(byView), position);
    }

    /**
     * True if a recovery that has become known since the range arrived gives it up, or if its proof is from before the recovery of the
     * last batch verified. Such a range says nothing against what has been read (P6), so the caller drops it.
     */
    public boolean mayBeLost(VerifiedRange range) {
        long recovery = LeaderSchedule.recoveryOf(range.view());
        List<Batch> batches = range.batches();
        return recovery < LeaderSchedule.recoveryOf(view)
                || isLost(recovery, batches.get(batches.size() - 1).head());
    }

    /**
     * Moves past a range that was fetched out of turn. It may overlap what has been read.
     *
     * @return its wanted messages, or null if there are none
     * @throws ClientException if it does not join on, which takes a loss or more liars than the exchange tolerates
     */
    public @Nullable MessageIterator onFetched(VerifiedRange range, Message.Source source) {
        require(head != null && !mayBeLost(range));
        checkNothingReadIsLost();
        return advance(range.batches(), range.view(), source);
    }

    private @Nullable MessageIterator advance(List<Batch> batches, long certifiedInView, Message.Source source) {
        long recovery = LeaderSchedule.recoveryOf(certifiedInView);
        int next = 0;
        while (next < batches.size() && batches.get(next).height() <= height) {
            next++;
        }
        // P2: each batch names the hash of the one before, so offsets have no gaps and all subscribers see one history.
        if (next < batches.size() && head != null && !batches.get(next).follows(head)) {
            throw divergedIn(recovery, positionAfter(head));
        }
        lastRecovery = Math.max(lastRecovery, recovery);
        if (next == batches.size()) {
            return null;
        }
        // Offsets and times never fall, so all that follows the first wanted batch is wanted too.
        while (next < batches.size()
                && wantsNothingUpTo(
                        batches.get(next).nextOffset(), batches.get(next).timeMillis())) {
            next++;
        }
        MessageIterator wanted = next == batches.size()
                ? null
                : new MessageIterator(
                        trusted.roster(),
                        name,
                        batches,
                        next,
                        nextOffset,
                        marked(source),
                        batchHeight -> earliestViewOf(certifiedInView, batchHeight));
        gapFromOffset = wanted == null ? gapFromOffset : 0;
        ChainHead last = batches.get(batches.size() - 1).head();
        int lastWithMessages = batches.size() - 1;
        while (lastWithMessages > 0 && batches.get(lastWithMessages - 1).nextOffset() == last.nextOffset()) {
            lastWithMessages--;
        }
        Batch read = batches.get(lastWithMessages);
        if (read.header().firstOffset() < read.nextOffset()) {
            lastRead = read.head();
            viewOfLastRead = earliestViewOf(certifiedInView, read.height());
        }
        if (lastWithMessages < batches.size() - 1) {
            pin(batches.get(lastWithMessages).head(), certifiedInView);
        }
        pin(last, certifiedInView);
        return wanted;
    }

    /**
     * P3: jumps to a trim point only if a certified checkpoint shows that the batch after {@code askedAfter} is gone.
     *
     * @return what the application has missed, if anything
     * @throws ClientException if the checkpoint is genuine but contradicts what was read or saved
     */
    public Optional<Gap> onTrimmed(CertifiedCheckpoint proof, long askedAfter) throws InvalidProofException {
        ChainHead trim = proof.checkpoint().start().head();
        verifyTrimPoint(proof, askedAfter);
        if (trim.height() <= height) {
            return Optional.empty();
        }
        long checkpointView = trusted.viewOf(proof.batch());
        long recovery = LeaderSchedule.recoveryOf(checkpointView);
        InvalidProofException.check(recovery >= lastRecovery, "its checkpoint is one that a recovery has given up");
        if (head != null && recovery > lastRecovery && contradicts(trim, head)) {
            throw divergedIn(recovery, positionAfter(head));
        }
        if (head == null && start instanceof Position position && contradicts(trim, position.batch())) {
            throw contradicted(position, checkpointView);
        }
        long fromOffset = firstMissedOffset(recovery);
        boolean missesSome = !wantsNothingUpTo(trim) && trim.nextOffset() > fromOffset;
        Position left = placeToLeave();
        if (left != null
                && left.batch().height() > 0
                && left.batch().height() < trim.height()
                && LeaderSchedule.recoveryOf(left.view()) < recovery) {
            known.onProven(recovery);
            uncheckedJumps.add(new Jump(left, recovery, missesSome));
            checkJumps();
        }
        pin(trim, checkpointView);
        lastRecovery = recovery;
        return missesSome ? Optional.of(new Gap(fromOffset, positionAfter(trim), proof)) : Optional.empty();
    }

    /** Checks that the checkpoint shows the batch after {@code askedAfter} to be gone. */
    public void verifyTrimPoint(CertifiedCheckpoint proof, long askedAfter) throws InvalidProofException {
        long trimHeight = proof.checkpoint().start().height();
        InvalidProofException.check(
                proof.partition() == partition && trimHeight > askedAfter,
                "it says that data has expired which its own checkpoint keeps");
        trusted.verifier().verify(proof);
        if (trimHeight > height) {
            verifyIsKept(proof.batch().certificate());
            provenTrim = proof;
        }
    }

    /** What a recovery must have kept for a jump to continue what was read. */
    private @Nullable Position placeToLeave() {
        return beforeCheckpoints != null
                ? Position.after(
                        name, beforeCheckpoints, earliestViewOf(viewBeforeCheckpoints, beforeCheckpoints.height()))
                : origin;
    }

    /** Below the trim point the pin cannot be checked any more, only its plausibility. */
    private static boolean contradicts(ChainHead trim, ChainHead pinned) {
        return trim.height() == pinned.height() ? !trim.equals(pinned) : trim.nextOffset() < pinned.nextOffset();
    }

    /** Guards against the client's own bugs. Nothing that a member sends can break these conditions. */
    private void require(boolean isAllowed) {
        if (!isAllowed) {
            throw new IllegalStateException("The cursor of " + name + " cannot take this step at height " + height);
        }
    }

    private long keptRecovery() {
        KeptHead kept = known.keptOf(partition);
        return kept == null ? 0 : kept.recovery();
    }

    /** Call it before the cursor moves, because reading goes on from here if a later recovery turns out to have kept the position. */
    private ClientException divergedIn(long recovery, Position position) {
        divergedInRecovery = Math.max(recovery, keptRecovery());
        return diverged(position);
    }

    /** True if a quorum names no recovery after the one whose log has contradicted it. */
    public boolean isDivergenceConfirmed() {
        return known.isLast(divergedInRecovery);
    }

    /** True if it has since learnt what a later recovery kept. That may have brought the position back, so it must be checked anew. */
    public boolean isDivergenceOutdated() {
        return keptRecovery() > divergedInRecovery;
    }

    static ClientException trimmedInDoubt(Position position) {
        return new ClientException(
                Failure.UNVERIFIABLE,
                "A recovery may have lost messages before offset " + position.nextOffset() + " of "
                        + position.topicPartition()
                        + " (see `tally recover list`). The log has been trimmed past them, so"
                        + " nothing shows any more whether it has, or whether others have taken their offsets. Reading has"
                        + " stopped. To get all that is left, start from the first message that is still kept.",
                position);
    }

    static ClientException diverged(Position position) {
        return new ClientException(
                Failure.DIVERGED,
                "The certified log of " + position.topicPartition() + " does not hold the chain hash pinned at offset "
                        + position.nextOffset() + ". The position is damaged or from another exchange, or more members"
                        + " lied than the exchange tolerates, or a recovery gave those messages up, or the checkpoint"
                        + " after them (see `tally recover list`)."
                        + " Nothing after it was read. Keep the position as evidence.",
                position);
    }
}
