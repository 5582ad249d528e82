package org.tallystick.client.engine.verify;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.RecordOrigin;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/**
 * One publisher's sequence numbers in one partition. It alone decides that a message is acknowledged (P1), and that one may
 * get another number (P4).
 *
 * <p>A new process does not know where an earlier one stopped, and that one's slices may still be on their way. So its
 * first slice goes alone, at the best number known, and is renumbered only on proof that it can never be logged. Once a
 * slice of this session is in the log, no earlier session's can follow: the numbers are this process's, and it pipelines.
 *
 * <p>Two IDs' slices have no order between them. So when the publisher has a new ID, nothing is cut until the old one has
 * no slice left that could still be logged, and then the numbers start again from 0.
 *
 * <p>A message is queued, then in a slice, then settled. These are all of the transitions:
 *
 * <pre>
 * add                    new -> queued
 * cut                    queued -> in a slice
 * withdraw, failQueued   queued -> not published
 * onAskedAbout           queued -> not published, if a quorum shows that it skips numbers or would follow a conflict
 * onLogged               in a slice -> acknowledged; or, if another slice has its place, queued, in conflict or fenced
 * onTrimmed              the same, but a logged message has no receipt
 * onAbsent               in a slice -> queued for the next ID, or not published
 * onRefused              in a slice -> failed, once enough members refuse it
 * onGapAfterRecovery     in a slice -> failed, once a quorum says that the numbers before it are lost
 * giveUp, onForbidden    in a slice -> failed, though it may yet be logged
 * onLatest               learns the log's next number; in a slice -> failed, if that shows the same loss
 *                        (after either, a resend -> queued, unless a later session has the ID)
 * </pre>
 */
public final class Sequencer<M extends OutgoingRecord> {
    /** The publisher's IDs and sessions. They come from its clock, and P1 and P4 hold however wrong that is. */
    public interface Ids {
        /** The ID that new messages to that partition should go under. */
        PublisherId current(int partition);

        /** False if the application has chosen the ID. */
        boolean areRenewed();

        boolean hasSurelyExpired(PublisherId publisher, int partition);

        /** It may change until the first slice is cut. */
        long firstSession();

        /** Whether the application has chosen the session, which then must not overtake another. */
        boolean isSessionFixed();

        long sessionAbove(long logged);

        /** A slice of this process has been logged at that certified time, in any partition. */
        void onAcknowledged(long timeMillis);

        /** Whether a session that was in use by that certified time and format level belongs to a process that started after this one. */
        boolean isOfASuccessor(long session, long timeMillis, int level);
    }

    /** Hears what became of each message, once. */
    public interface Results<M> {
        /** False once the application has stopped waiting for it. */
        boolean isWanted(M message);

        void acknowledge(M message, LoggedRecord logged);

        void fail(M message, ClientException error);

        /** The message is not wanted, and will not be sent again. */
        void release(M message);
    }

    /** Hears what became of each slice. */
    public interface Listener<M extends OutgoingRecord> {
        /**
         * The slice need not be sent any more. The flag says that the log holds its first sequence number, which does
         * not mean that its messages were acknowledged: other bytes may be there, or the receipt may have been
         * trimmed.
         */
        void onSettled(InFlightSlice<M> slice, boolean isNumberLogged);

        void onRenumbered(int times);

        /** The members say that a topic's partition has no room for the ID. Returns true if the slice should wait for some. */
        boolean mayGetRoomIn(int partition);

        /** Another process has the ID, so the publisher must stop. */
        void onFenced(ClientException error);

        /** No slice of this publisher can be logged, in any partition. */
        void onNotAuthentic(ClientException error);
    }

    /** So few cost less than a question to all members. */
    private static final int MAX_RESENDS_IN_DOUBT = 32;

    public final int partition;

    private final TrustedRoster trusted;

    private final Ids ids;
    private final Results<M> results;
    private final Listener<M> listener;
    private final Deque<M> queue = new ArrayDeque<>(1);

    /** Slices that would extend the log, in order. */
    private final Deque<InFlightSlice<M>> pipeline = new ArrayDeque<>(1);

    /** Slices under numbers that the log has passed. They only fetch the proof of what it holds, and no log can take them. */
    private final List<InFlightSlice<M>> resends = new ArrayList<>();

    private PublisherId publisher;

    /** True if a slice that was given up could still be logged. The next acknowledgement under the same ID rules that out. */
    private boolean hasLooseSlices;

    private long session;
    private boolean ownsNumbers;

    /** Whether it had the numbers when it gave slices up. A later session is then a successor's, which it must not overtake. */
    private boolean hasOwnedNumbers;

    /** Whether the log has shown the session of a process that started after this one. */
    private boolean hasSuccessor;

    private long nextSequence;
    private long provenNextSequence;
    private long provenSession;

    /** The certified time by which that session was in the log. */
    private long provenSessionMillis;

    private int provenSessionLevel;

    private boolean hasCut;

    /** How many the application has asked for. */
    private long begunSessions;

    /** The last recovery before the batch that proved {@link #provenNextSequence}. */
    private long provenInRecovery;

    /** The first queued message, if the members have been asked about its number. */
    private @Nullable M askedAbout;

    /** Whether they have shown that the log holds that number. */
    private boolean isAskedNumberTaken;

    /** The session of the slice that ends at {@link #provenNextSequence}. */
    private long sessionBeforeNext;

    /**
     * True from when resends are cut again after a loss, until the next acknowledgement. Members may still refuse their first slices,
     * and a refusal names only a number, so it says nothing of the new ones.
     */
    private boolean expectsLateRefusals;

    private int renumberings;

    /** This process's last acknowledged slice under the present ID. */
    private @Nullable SliceHeader lastOwn;

    /** The last recovery that a member has named, and the last after which the members have been asked how far this ID has come. */
    private int namedRecovery;

    private int askedInRecovery;

    public Sequencer(int partition, TrustedRoster trusted, Ids ids, Results<M> results, Listener<M> listener) {
        this.partition = partition;
        this.trusted = trusted;

        this.ids = ids;
        this.results = results;
        this.listener = listener;
        this.session = ids.firstSession();
        this.publisher = ids.current(partition);
    }

    public PublisherId publisher() {
        return publisher;
    }

    public long provenNextSequence() {
        return provenNextSequence;
    }

    public @Nullable M firstQueued() {
        return queue.peek();
    }

    public int queuedCount() {
        return queue.size();
    }

    public int pipelinedCount() {
        return pipeline.size();
    }

    public boolean hasResends() {
        return !resends.isEmpty();
    }

    public Stream<InFlightSlice<M>> slices() {
        return Stream.concat(pipeline.stream(), resends.stream());
    }

    /** Those that wait for no other. */
    public Stream<InFlightSlice<M>> leadingSlices() {
        return Stream.concat(pipeline.stream().limit(1), resends.stream());
    }

    public void add(M message) {
        message.setQueued(true);
        queue.add(message);
    }

    /**
     * Takes a message back, unless it is in a slice. P4: it then holds a sequence number, and a copy of it may be anywhere.
     * Dropping it would leave a gap, and reusing the number would let a liar choose which message is logged.
     */
    public boolean withdraw(M message) {
        return message.isQueued() && queue.remove(message);
    }

    public void failQueued(ClientException error) {
        for (M message; (message = queue.poll()) != null; ) {
            results.fail(message, error);
        }
    }

    /** The bytes that the next slice needs at least, or 0 if none can be cut now. */
    public int nextCostBytes() {
        M first = queue.peek();
        if (first == null) {
            return 0;
        }
        InFlightSlice<M> last = pipeline.peekLast();
        boolean mayFollow = last == null
                || (ownsNumbers
                        && !last.maySkip
                        && !shouldRenew()
                        && (first.sequence == null || first.sequence == nextSequence));
        boolean awaitsAResend = !resends.isEmpty() && resends.stream().anyMatch(resend -> mustAwait(first, resend));
        return (mayFollow || isResend(first)) && !awaitsAResend
                ? first.bytesInSlice() + InFlightSlice.OVERHEAD_BYTES
                : 0;
    }

    /**
     * What was sent with a resend must not be published behind other bytes. Nor may a later message take a resend's number, which is
     * free if a recovery has lost it (P2).
     */
    private boolean mustAwait(M message, InFlightSlice<M> resend) {
        return message.wasSentWith(resend.firstMessage())
                || (ownsNumbers && !isResend(message) && resend.header.nextSequence() > nextSequence);
    }

    private boolean isResend(M message) {
        return message.sequence != null && message.sequence < provenNextSequence;
    }

    /**
     * The next message, if a quorum must say how far the log goes before it is cut. One whose number may skip others is such a one. Once
     * it is signed, a refusal cannot keep it out of the log, because an earlier process can still fill the gap. So is one behind a
     * conflict, whose resend would be logged if a recovery has lost its number. And so is one of many resends after a recovery, since all
     * of them may be in vain.
     *
     * @param recovery the last that the member in use names
     * @param mayHaveExpired whether the ID may have. The members' answer to the slice then says more
     */
    public @Nullable M nextInDoubt(int recovery, boolean mayHaveExpired) {
        namedRecovery = recovery;
        M first = queue.peek();
        if (first == null || first.sequence == null) {
            return null;
        }
        boolean isInDoubt = first.conflict() != null
                ? !first.equals(askedAbout) || !isResend(first)
                : !first.equals(askedAbout) && !mayHaveExpired && liesBeyondTheLog(first.sequence);
        return isInDoubt || mayResendInVain(first) ? first : null;
    }

    private boolean mayResendInVain(M message) {
        return resends.size() >= MAX_RESENDS_IN_DOUBT
                && isResend(message)
                && !message.equals(askedAbout)
                && namedRecovery > Math.max(provenInRecovery, askedInRecovery);
    }

    private boolean liesBeyondTheLog(long sequence) {
        return pipeline.isEmpty() && sequence > provenNextSequence;
    }

    /**
     * Fails that message unsent, or lets it be cut. A log that holds nothing of this ID shows nothing: the ID may have ended since it
     * logged this very message.
     *
     * @param latest null if too few answered
     * @param recovery the one that the answers name
     */
    public void onAskedAbout(M message, @Nullable ProvenLastSlice latest, int recovery) {
        ClientException conflict = message.conflict();
        // Without the log's number the slice would count as one that may skip, and late refusals would end it.
        if ((conflict != null || expectsLateRefusals || mayResendInVain(message)) && latest != null) {
            onLatest(latest, recovery);
        }
        askedInRecovery = namedRecovery;
        if (!message.equals(queue.peek())) {
            return;
        }
        long sequence = Objects.requireNonNull(message.sequence);
        long expected = latest == null ? 0 : latest.nextSequence();
        if (conflict == null && expected > 0 && sequence > expected && liesBeyondTheLog(sequence)) {
            fail(take(0), PublishErrors.gap(sequence, expected));
        } else if (conflict != null && (latest == null || !isResend(message))) {
            fail(take(0), expected > 0 ? conflict : PublishErrors.notCompared());
        } else {
            askedAbout = message;
            isAskedNumberTaken = sequence < expected;
        }
    }

    private boolean shouldRenew() {
        return !publisher.equals(ids.current(partition))
                && (!hasLooseSlices || ids.hasSurelyExpired(publisher, partition));
    }

    /** The ID that a slice would go under if it were cut now. */
    public PublisherId nextPublisher() {
        return pipeline.isEmpty() && shouldRenew() ? ids.current(partition) : publisher;
    }

    /**
     * Numbers the next messages. Call only if {@link #nextCostBytes} is not 0.
     *
     * @param roomBytes the most that the slice may cost
     * @param bodyBytes the most that its records should take. A larger record or run gets a slice of its own
     */
    public InFlightSlice<M> cut(int roomBytes, int bodyBytes) {
        if (!hasCut) {
            hasCut = true;
            session = ids.firstSession() + begunSessions;
            hasSuccessor = provenSession > session
                    && ids.isOfASuccessor(provenSession, provenSessionMillis, provenSessionLevel);
        }
        if (pipeline.isEmpty() && shouldRenew()) {
            publisher = ids.current(partition);
            hasLooseSlices = false;
            ownsNumbers = false;
            provenNextSequence = 0;
            provenSession = 0;
            lastOwn = null;
        }
        List<M> messages = take(Math.min(roomBytes - InFlightSlice.OVERHEAD_BYTES, bodyBytes));
        M first = messages.get(0);
        boolean isResend = isResend(first);
        boolean isTaken = isResend || (first.equals(askedAbout) && isAskedNumberTaken);
        askedAbout = null;
        if (!ownsNumbers && !isResend) {
            nextSequence = provenNextSequence;
            session = session > provenSession || yieldsToLaterSessions() ? session : ids.sessionAbove(provenSession);
        }
        long sequence = first.sequence == null ? nextSequence : first.sequence;
        var bodies = new ArrayList<byte[]>(messages.size());
        var hashes = new ArrayList<Digest>();
        for (M message : messages) {
            bodies.add(message.seal(new RecordOrigin(partition, publisher, sequence + bodies.size())));
            Digest known = message.knownHash();
            if (known != null) {
                hashes.add(known);
            }
        }
        Records records = hashes.size() == bodies.size() ? Records.of(bodies, hashes) : Records.of(bodies);
        // It may be denied, and must then stay out even if a recovery loses the message that has its number.
        long previousSession = isTaken ? SliceHeader.NO_SESSION : sessionBefore(sequence);
        var header = new SliceHeader(
                publisher, partition, session, previousSession, sequence, messages.size(), records.root());
        var slice = new InFlightSlice<>(
                header,
                records,
                messages,
                !isResend && sequence > nextSequence,
                trusted.roster().epoch());
        (isResend ? resends : pipeline).add(slice);
        if (!isResend && !slice.maySkip) {
            nextSequence = header.nextSequence();
        }
        return slice;
    }

    /** The slices that are cut from now on are of the next session. */
    public void beginSession() {
        begunSessions++;
        leaveSession();
    }

    private void leaveSession() {
        session = Math.min(session + 1, SliceHeader.NO_SESSION);
    }

    /** No process can go above it, so all that follow share it, and it does not show whose a slice is. */
    private static boolean isInLastSession(InFlightSlice<?> slice) {
        return slice.header.session() == SliceHeader.NO_SESSION;
    }

    private boolean yieldsToLaterSessions() {
        return hasOwnedNumbers || hasSuccessor || ids.isSessionFixed();
    }

    /** P2: naming it keeps a slice from following another process's messages, should a recovery lose what it was meant to follow. */
    private long sessionBefore(long sequence) {
        InFlightSlice<M> last = pipeline.peekLast();
        if (last != null && last.header.nextSequence() == sequence) {
            return last.header.session();
        }
        // A rival's slice that was proven to end here too is one that a recovery has lost.
        if (ownsNumbers && lastOwn != null && lastOwn.nextSequence() == sequence) {
            return lastOwn.session();
        }
        return sequence > 0 && sequence == provenNextSequence ? sessionBeforeNext : SliceHeader.ANY_SESSION;
    }

    private List<M> take(int maxBytes) {
        var taken = new ArrayList<M>(1);
        int bytes = 0;
        for (M next, last = null; (next = queue.peek()) != null; last = next) {
            // P4: a resend only fetches a proof, so it must hold no number that the pipeline will give out.
            if (last != null && isResend(last) && !isResend(next)) {
                break;
            }
            if (last == null || !last.sharesRunWith(next)) {
                bytes += next.bytesInSlice();
                boolean fits = bytes <= maxBytes && taken.size() + next.recordsInSlice() <= Limits.MAX_SLICE_RECORDS;
                // A slice of the governance log may hold only one long command, and an enactment must be alone.
                boolean isCommand = partition == Catalog.GOVERNANCE_PARTITION;
                if (last != null && (!fits || isCommand || next.isPinned() || last.isPinned())) {
                    break;
                }
            }
            queue.remove().setQueued(false);
            taken.add(next);
        }
        return taken;
    }

    /** P1: a slice is acknowledged only by a certified batch that holds its very header, and after those before it. */
    public void onLogged(ToClient.Logged logged) throws InvalidProofException {
        SliceHeader header = logged.proof().header();
        if (!isOwn(header) || !wouldLearnFrom(header)) {
            return;
        }
        trusted.verifier().verify(logged.proof());
        learn(
                header.session(),
                header.nextSequence(),
                logged.proof().batch().recovery(),
                logged.proof().batch().header().timeMillis(),
                logged.proof().batch().header().level());
        if (!resends.isEmpty()) {
            resends.removeIf(resend -> resend.startsWithin(header) && settlePinned(resend, logged));
        }
        InFlightSlice<M> oldest = pipeline.peek();
        if (oldest != null && oldest.isRuledOutBy(header)) {
            onRuledOut(pipeline.remove(), logged);
            return;
        }
        if (oldest != null
                && isInLastSession(oldest)
                && !oldest.isPinned()
                && oldest.header.equals(header)
                && !oldest.isSignedAs(logged.proof())) {
            fail(
                    pipeline.remove(),
                    ClientException.outcomeUnknown(
                            "An earlier process with the same session may have logged the same bytes under its number"));
        }
        for (InFlightSlice<M> slice : pipeline) {
            if (slice.header.firstSequence() >= header.firstSequence()) {
                if (slice.header.equals(header)) {
                    slice.onProven(logged.proof());
                }
                break;
            }
        }
        acknowledgeInOrder();
    }

    /**
     * True for a proof that would be acted on, and whose batch may be older than the slices that are out. The caller must rule out
     * that a recovery has lost it. A slice's own acknowledgement needs no such care: the batch holds a signature that did not exist
     * before the slice was sent, and a loss may just as well come after it. But one that rests on a key which was retired by then
     * may be forged, and the quorum that the caller asks tells the client of any change of keys that it has missed (P1).
     */
    public boolean mayPredateItsSlices(SliceProof logged) throws InvalidProofException {
        if (!isOwn(logged.header()) || !wouldLearnFrom(logged.header())) {
            return false;
        }
        for (InFlightSlice<M> slice : pipeline) {
            if (slice.isSignedAs(logged)) {
                return trusted.usesAKeyRetiredBy(slice.cutInEpoch, logged.batch());
            }
        }
        return true;
    }

    /** The same for the proof of a trim point. It shows only a session, which dates it only if this process drew that. */
    public boolean mayPredateItsSlices(SequenceProof trimmed) throws InvalidProofException {
        SequenceEntry last = trimmed.entry();
        InFlightSlice<M> oldest = pipeline.peek();
        boolean isAcknowledgement = oldest != null
                && last.session() == oldest.header.session()
                && resends.isEmpty()
                && !ids.isSessionFixed()
                && !isInLastSession(oldest)
                && !trusted.usesAKeyRetiredBy(oldest.cutInEpoch, trimmed.trim().batch());
        boolean isNews = last.nextSequence() > provenNextSequence
                || last.session() > provenSession
                || leadingSlices()
                        .anyMatch(slice -> slice.header.firstSequence() < last.nextSequence()
                                || slice.header.session() < last.session());
        return isOwn(trimmed) && isNews && !isAcknowledgement;
    }

    /** A message with a fixed number, if the logged slice has other bytes under that number. The proof need not have been verified. */
    public @Nullable M conflictingWith(ToClient.Logged holder) {
        SliceHeader logged = holder.proof().header();
        for (InFlightSlice<M> slice : leadingSlices().toList()) {
            if (slice.isPinned() && isOwn(logged) && slice.startsWithin(logged)) {
                for (int i = 0; i < slice.countBelow(logged.nextSequence()); i++) {
                    if (loggedCopyOf(slice, i, holder) == null) {
                        return slice.messages.get(i);
                    }
                }
            }
        }
        return null;
    }

    private byte @Nullable [] loggedCopyOf(InFlightSlice<M> slice, int place, ToClient.Logged holder) {
        SliceHeader logged = holder.proof().header();
        int index = (int) (slice.header.firstSequence() + place - logged.firstSequence());
        return slice.messages
                .get(place)
                .match(RecordOrigin.of(logged, index), holder.recordHashes().get(index));
    }

    private boolean isOwn(SliceHeader header) {
        return header.partition() == partition && header.publisher().sharesRowWith(publisher);
    }

    private boolean isOwn(SequenceProof proof) {
        return proof.trim().partition() == partition && proof.entry().isOf(publisher);
    }

    /** False if a proof of this slice would teach nothing, as with the second copy of an acknowledgement. */
    private boolean wouldLearnFrom(SliceHeader logged) {
        if (logged.nextSequence() > provenNextSequence) {
            return true;
        }
        InFlightSlice<M> oldest = pipeline.peek();
        return (oldest != null
                        && (logged.nextSequence() > oldest.header.firstSequence() || oldest.isRuledOutBy(logged)))
                || (!resends.isEmpty() && resends.stream().anyMatch(resend -> resend.startsWithin(logged)));
    }

    /** Takes what a verified proof shows of this publisher ID in the partition. */
    private void learn(long loggedSession, long loggedNextSequence, long recovery, long timeMillis, int level) {
        hasSuccessor |= loggedSession > session && ids.isOfASuccessor(loggedSession, timeMillis, level);
        if (loggedNextSequence > provenNextSequence) {
            provenInRecovery = recovery;
            sessionBeforeNext = loggedSession;
        }
        provenNextSequence = Math.max(provenNextSequence, loggedNextSequence);
        if (loggedSession > provenSession) {
            provenSession = loggedSession;
            provenSessionMillis = timeMillis;
            provenSessionLevel = level;
        }
    }

    private void acknowledgeInOrder() {
        while (!pipeline.isEmpty() && pipeline.element().proof() != null) {
            acknowledge(pipeline.remove());
        }
    }

    private void acknowledge(InFlightSlice<M> slice) {
        SliceProof proof = Objects.requireNonNull(slice.proof());
        hasLooseSlices &= slice.header.session() != session;
        lastOwn = slice.header;
        ids.onAcknowledged(proof.batch().header().timeMillis());
        expectsLateRefusals = false;
        ownsNumbers = true;
        nextSequence = Math.max(nextSequence, slice.header.nextSequence());
        MerkleTree tree = slice.messages.size() == 1 ? null : slice.records.tree();
        for (int i = 0; i < slice.messages.size(); i++) {
            M message = slice.messages.get(i);
            MerklePath path = tree == null ? MerkleTree.lonePath() : tree.path(i);
            results.acknowledge(message, new LoggedRecord(message.sealed(), path, proof));
        }
        listener.onSettled(slice, true);
    }

    /** P4: the same bytes get the original receipt, and other bytes the proof of what is there. Always returns true. */
    private boolean settlePinned(InFlightSlice<M> slice, ToClient.Logged holder) {
        SliceProof proof = holder.proof();
        var tree = new MerkleTree(holder.recordHashes());
        int passed = slice.countBelow(proof.header().nextSequence());
        for (int i = 0; i < passed; i++) {
            M message = slice.messages.get(i);
            long sequence = slice.header.firstSequence() + i;
            int index = (int) (sequence - proof.header().firstSequence());
            byte[] same = loggedCopyOf(slice, i, holder);
            if (same != null) {
                results.acknowledge(message, new LoggedRecord(same, tree.path(index), proof));
            } else {
                ClientException conflict =
                        PublishErrors.conflict(sequence, proof.firstOffset() + index, holder, message.sealer());
                message.onConflict(conflict);
                results.fail(message, conflict);
            }
        }
        requeueFrom(passed, slice);
        listener.onSettled(slice, true);
        return true;
    }

    private void onRuledOut(InFlightSlice<M> slice, ToClient.Logged rival) {
        SliceHeader header = rival.proof().header();
        if (slice.isPinned() && slice.startsWithin(header)) {
            settlePinned(slice, rival);
        } else {
            renumber(slice);
        }
        if (ownsNumbers || (yieldsToLaterSessions() && header.session() > session)) {
            fence(header.session(), header.firstSequence(), rival.proof());
        }
    }

    /** The slices up to a trim point are gone. All that is left of them is the last one's session and number. */
    public void onTrimmed(SequenceProof proof) throws InvalidProofException {
        if (!isOwn(proof)) {
            return;
        }
        trusted.verifier().verify(proof);
        SequenceEntry last = proof.entry();
        learn(
                last.session(),
                last.nextSequence(),
                proof.trim().batch().recovery(),
                ProvenLastSlice.latestTimeOf(proof),
                proof.trim().batch().header().level());
        resends.removeIf(resend -> resend.header.firstSequence() < last.nextSequence() && settleTrimmed(resend, proof));
        for (InFlightSlice<M> oldest; (oldest = pipeline.peek()) != null; acknowledgeInOrder()) {
            SliceHeader own = oldest.header;
            boolean isPassed = own.firstSequence() < last.nextSequence();
            if (!isPassed && last.session() <= own.session()) {
                return;
            }
            pipeline.remove();
            // An application that chooses the session may have given it to an earlier process too.
            boolean isSurelyOwn =
                    ((ownsNumbers || !ids.isSessionFixed()) && !isInLastSession(oldest)) || oldest.isPinned();
            if (isPassed && last.session() == own.session() && isSurelyOwn) {
                // A session signs one live slice for each number, so the one that was logged is this.
                ownsNumbers = true;
                nextSequence = Math.max(nextSequence, own.nextSequence());
                settleTrimmed(oldest, proof);
                continue;
            }
            if (isPassed && oldest.isPinned()) {
                settleTrimmed(oldest, proof);
            } else if (isPassed && last.session() == own.session()) {
                fail(
                        oldest,
                        ClientException.outcomeUnknown(
                                "This process or an earlier one with the same session has used its number, and that message has been trimmed"));
            } else if (isPassed && last.session() > own.session()) {
                fail(
                        oldest,
                        ClientException.outcomeUnknown(
                                "A process with a later clock has used this publisher ID, and its messages have been trimmed"));
            } else {
                renumber(oldest);
            }
            if (ownsNumbers || (yieldsToLaterSessions() && last.session() > session)) {
                fence(last.session(), last.nextSequence(), proof);
            }
        }
    }

    /** Always returns true. */
    private boolean settleTrimmed(InFlightSlice<M> slice, SequenceProof proof) {
        int passed = slice.countBelow(proof.entry().nextSequence());
        fail(slice.messages.subList(0, passed), PublishErrors.receiptExpired(slice.isPinned(), proof));
        requeueFrom(passed, slice);
        listener.onSettled(slice, true);
        return true;
    }

    /**
     * Takes a quorum's answers to the question of how far this ID has come. What was proven before a recovery yields to them.
     *
     * @param recovery the one that they all name
     */
    public void onLatest(ProvenLastSlice latest, int recovery) {
        if (latest.isOf(publisher, partition)) {
            boolean isRefilled = provenNextSequence > 0
                    && latest.nextSequence() == provenNextSequence
                    && latest.session() != sessionBeforeNext;
            if (recovery > provenInRecovery && (latest.nextSequence() < provenNextSequence || isRefilled)) {
                if (latest.session() <= session) {
                    requeueResends();
                }
                startAgainAfterALoss();
            }
            learn(latest.session(), latest.nextSequence(), latest.recovery(), latest.timeMillis(), latest.level());
        }
    }

    /**
     * P4: the only way by which a message that has been in a slice moves to a new ID. The old one has expired, and no slice from
     * its final number on is in the log or ever will be. The earlier ones await their receipts.
     */
    public void onAbsent(ProvenAbsence absence, Catalog catalog) {
        if (!absence.holdsFor(publisher, partition, catalog)) {
            return;
        }
        long finalSequence = absence.finalSequence();
        hasLooseSlices = false;
        for (InFlightSlice<M> last;
                (last = pipeline.peekLast()) != null && last.header.firstSequence() >= finalSequence; ) {
            requeueFrom(0, pipeline.removeLast());
            listener.onSettled(last, false);
        }
        if (!ids.areRenewed()) {
            // A resend of an earlier number still gets its receipt.
            Predicate<M> isAbsent = message -> message.sequence == null || message.sequence >= finalSequence;
            fail(queue.stream().filter(isAbsent).toList(), PublishErrors.idExpired(absence.proof()));
            queue.removeIf(isAbsent);
        }
    }

    /** Whether the log could turn this slice down for good without holding anything in its place. */
    public boolean couldBeRefused(InFlightSlice<M> slice, Refusal reason) {
        return switch (reason) {
            case NOT_AUTHENTIC -> true;
            case SEQUENCE_GAP -> slice.maySkip;
            case OVER_QUOTA -> provenNextSequence == 0 || partition == Catalog.GOVERNANCE_PARTITION;
            default -> false;
        };
    }

    /**
     * P6: a refusal is one member's word. It ends a slice only if enough members give it, and it never renumbers one.
     *
     * @param isInUse whether the client publishes through this member, or has hedged with it
     * @return whether the slice has ended
     */
    public boolean onRefused(InFlightSlice<M> slice, int member, Refusal reason, boolean isInUse) {
        boolean isRepeat = isInUse && slice.wasRefusedBy(member, reason);
        if (!couldBeRefused(slice, reason)
                || slice.countRefusal(member, reason, trusted.members) < refusalsNeeded(reason, isRepeat)) {
            return false;
        }
        if (reason == Refusal.NOT_AUTHENTIC) {
            listener.onNotAuthentic(PublishErrors.notAuthentic());
            return true;
        }
        if (reason == Refusal.OVER_QUOTA
                && partition != Catalog.GOVERNANCE_PARTITION
                && listener.mayGetRoomIn(partition)) {
            slice.forgetRefusals();
            return false;
        }
        // It is signed, and a liar could keep it until the log would take it. This process's next slice, of a later
        // session, bars it.
        leaveSession();
        // A share comes back, and the next slice must then take the number that this one has left unused.
        ownsNumbers &= reason == Refusal.SEQUENCE_GAP;
        ClientException error = reason == Refusal.SEQUENCE_GAP
                ? PublishErrors.refusedAsGap(slice.header.firstSequence(), provenNextSequence)
                : PublishErrors.overQuota(partition);
        abandonPipeline(any -> error);
        return true;
    }

    /**
     * An honest member that is behind sees a gap where there is none. A quorum includes one that holds the whole log.
     *
     * <p>Room comes back at each member at a slightly different moment, so one may have taken the slice that the rest refuse.
     * Unless all refuse it, the member in use must do so again after the sender's pause, by when it would have that room too.
     */
    private int refusalsNeeded(Refusal reason, boolean isRepeat) {
        MemberSet members = trusted.members;
        if (reason == Refusal.OVER_QUOTA && !isRepeat) {
            return members.all().size();
        }
        return reason == Refusal.SEQUENCE_GAP ? members.quorum() : members.maxFaulty() + 1;
    }

    /** Whether the log was proven to reach this slice's number, but only before the recovery that a member names. */
    public boolean mayFollowALoss(InFlightSlice<M> slice, int recovery) {
        return !slice.maySkip && slice.header.firstSequence() <= provenNextSequence && recovery > provenInRecovery;
    }

    /** Whether a log that ends thus would fence a resend, whose number was proven only before the recovery that a member names. */
    public boolean mayResendALostNumber(long lastSession, long lastNextSequence, int recovery) {
        return recovery > provenInRecovery
                && resends.stream()
                        .anyMatch(resend -> resend.header.session() < lastSession
                                && resend.header.firstSequence() >= lastNextSequence);
    }

    /**
     * That member says that the slice skips numbers. If a quorum does, the recovery has lost them, and the slices that are out would wait
     * for ever. A liar may yet have the lost ones logged again, and these after them, so they fail and are not renumbered (P4).
     * While refusals may be late ones, a further loss is left for {@link #onLatest} to show.
     *
     * @return whether the slice has ended
     */
    public boolean onGapAfterRecovery(InFlightSlice<M> slice, int member) {
        if (expectsLateRefusals
                || slice.countRefusal(member, Refusal.SEQUENCE_GAP, trusted.members) < trusted.members.quorum()) {
            return false;
        }
        requeueResends();
        startAgainAfterALoss();
        return true;
    }

    /** No log can take a resend as it was signed. After a loss its number may be free, so it is cut again. */
    private void requeueResends() {
        expectsLateRefusals |= !resends.isEmpty();
        resends.sort(Comparator.comparingLong(resend -> -resend.header.firstSequence()));
        for (InFlightSlice<M> resend : resends) {
            requeueFrom(0, resend);
            listener.onSettled(resend, false);
        }
        resends.clear();
    }

    private void startAgainAfterALoss() {
        giveUp(ClientException.outcomeUnknown(
                "A recovery has lost earlier messages of this publisher in the partition, though they"
                        + " were acknowledged. Ask the members what it kept. Later messages go on from there"));
        provenNextSequence = 0;
    }

    /** The governance log shows that this ID may not publish here. */
    public void onForbidden(ClientException error) {
        failQueued(error);
        giveUp(error);
    }

    /** Fails the slices that are out. They may yet be logged, so later messages go on as a new process's would. */
    public void giveUp(ClientException error) {
        abandonPipeline(any -> error);
        resends.forEach(slice -> fail(slice, error));
        resends.clear();
        leaveSession();
        hasOwnedNumbers |= ownsNumbers;
        ownsNumbers = false;
    }

    /** Like {@link #giveUp}, once a quorum has a checkpoint after the ID's expiry. The slices may be in the log, but cannot get in any more. */
    public void giveUpAsExpired(ClientException error) {
        giveUp(error);
        hasLooseSlices = false;
    }

    /** @param rivalFromSequence from this number on, the log is known to belong to the rival's session or a later one */
    private void fence(long rivalSession, long rivalFromSequence, Encodable proof) {
        ClientException fenced = ownsNumbers || hasOwnedNumbers || ids.isSessionFixed()
                ? PublishErrors.fenced(proof)
                : PublishErrors.outranked(proof);
        // Nothing of this session can follow a later one. A rival with the very same session rules out nothing more.
        abandonPipeline(slice -> rivalSession > session && slice.header.firstSequence() >= rivalFromSequence
                ? fenced
                : ClientException.outcomeUnknown("Another process uses this publisher ID"));
        listener.onFenced(fenced);
    }

    private void abandonPipeline(Function<InFlightSlice<M>, ClientException> error) {
        for (InFlightSlice<M> slice; (slice = pipeline.poll()) != null; ) {
            if (slice.proof() != null) {
                acknowledge(slice);
            } else {
                hasLooseSlices = true;
                fail(slice, error.apply(slice));
            }
        }
    }

    /** P4: call only with proof that the slice can never be logged. Its messages go back to the front of the queue. */
    private void renumber(InFlightSlice<M> slice) {
        requeueFrom(0, slice);
        listener.onSettled(slice, false);
        listener.onRenumbered(++renumberings);
    }

    private void requeueFrom(int first, InFlightSlice<M> slice) {
        for (int i = slice.messages.size() - 1; i >= first; i--) {
            M message = slice.messages.get(i);
            if (results.isWanted(message)) {
                message.setQueued(true);
                queue.addFirst(message);
            } else {
                results.release(message);
            }
        }
    }

    private void fail(InFlightSlice<M> slice, ClientException error) {
        fail(slice.messages, error);
        listener.onSettled(slice, false);
    }

    private void fail(List<M> messages, ClientException error) {
        messages.forEach(message -> results.fail(message, error));
    }
}
