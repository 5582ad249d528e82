package org.tallystick.client.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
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
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/**
 * One publisher's sequence numbers in one partition.
 *
 * <p>A new process does not know where an earlier one stopped, and that one's slices may still be on their way. So its
 * first slice goes alone, at the best number known, and is renumbered only on proof that it can never be logged. Once a
 * slice of this session is in the log, no earlier session's can follow: the numbers are this process's, and it pipelines.
 *
 * <p>Two IDs' slices have no order between them. So when the publisher has a new ID, the lane cuts nothing until the old one has
 * no slice left that could still be logged, and then starts again from 0.
 */
final class Sequencer extends IntrusiveQueue.Item<Sequencer> {
    /** Small, because a node admits whole slices and others wait behind them. A larger record gets a slice of its own. */
    private static final int SLICE_BYTES = 64 * Limits.KIB;

    final int partition;
    final Deque<PendingMessage> queue = new ArrayDeque<>(1);

    private final Sender sender;
    private final SendResults sendResults;

    /** Slices that would extend the log, in order. */
    private final Deque<InFlightSlice> pipeline = new ArrayDeque<>(1);

    /** Slices under numbers that the log has passed. They only fetch the proof of what it holds. */
    private final List<InFlightSlice> resends = new ArrayList<>();

    private PublisherId publisher;
    private @Nullable ExpiryResolver inquiry;

    /** True if a slice that was given up could still be logged. The next acknowledgement under the same ID rules that out. */
    private boolean hasLooseSlices;

    private long session;
    private boolean ownsNumbers;
    private long nextSequence;
    private long provenNextSequence;
    private long provenSession;
    private int renumberings;

    Sequencer(Sender sender, SendResults sendResults, int partition, long session) {
        this.sender = sender;
        this.sendResults = sendResults;
        this.partition = partition;
        this.session = session;
        this.publisher = sender.ids.current();
    }

    PublisherId publisher() {
        return publisher;
    }

    ExpiryResolver inquiry(Function<Sequencer, ExpiryResolver> ifNone) {
        if (inquiry == null) {
            inquiry = ifNone.apply(this);
        }
        return inquiry;
    }

    private boolean shouldRenew() {
        return !publisher.equals(sender.ids.current()) && (!hasLooseSlices || sender.hasSurelyExpired(publisher));
    }

    private void renew() {
        publisher = sender.ids.current();
        inquiry = null;
        hasLooseSlices = false;
        ownsNumbers = false;
        provenNextSequence = 0;
        provenSession = 0;
    }

    long provenNextSequence() {
        return provenNextSequence;
    }

    /** The bytes that the next slice needs at least, or 0 if none can be cut now. */
    int nextCostBytes() {
        PendingMessage first = queue.peek();
        if (first == null) {
            return 0;
        }
        InFlightSlice last = pipeline.peekLast();
        boolean mayFollow = last == null
                || (ownsNumbers
                        && !last.maySkip
                        && !shouldRenew()
                        && (first.sequence == null || first.sequence == nextSequence));
        return mayFollow || isResend(first) ? first.bytesInSlice() + InFlightSlice.OVERHEAD_BYTES : 0;
    }

    private boolean isResend(PendingMessage message) {
        return message.sequence != null && message.sequence < provenNextSequence;
    }

    /** Call only if {@link #nextCostBytes} is not 0. */
    InFlightSlice cut(int roomBytes) {
        if (pipeline.isEmpty() && shouldRenew()) {
            renew();
        }
        List<PendingMessage> messages = take(Math.min(roomBytes - InFlightSlice.OVERHEAD_BYTES, SLICE_BYTES));
        PendingMessage first = messages.get(0);
        boolean isResend = isResend(first);
        if (!ownsNumbers && !isResend) {
            nextSequence = provenNextSequence;
            session = session > provenSession || sender.ids.givenSession != 0
                    ? session
                    : sender.sessionAbove(provenSession);
        }
        long sequence = first.sequence == null ? nextSequence : first.sequence;
        var bodies = new ArrayList<byte[]>(messages.size());
        for (PendingMessage message : messages) {
            bodies.add(message.record);
        }
        Records records = Records.of(bodies);
        var header = new SliceHeader(publisher, partition, session, sequence, messages.size(), records.root());
        var inFlightSlice = new InFlightSlice(this, header, records, messages, !isResend && sequence > nextSequence);
        (isResend ? resends : pipeline).add(inFlightSlice);
        if (!isResend && !inFlightSlice.maySkip) {
            nextSequence = header.nextSequence();
        }
        return inFlightSlice;
    }

    /** See {@link CongestionWindow}. */
    boolean hasGathered() {
        PendingMessage first = queue.peek();
        boolean mayFillASlice = first != null && (long) queue.size() * first.record.length >= SLICE_BYTES / 2;
        return (mayFillASlice || queue.size() >= CongestionWindow.messagesToGather(pipeline.size()))
                && resends.isEmpty();
    }

    private List<PendingMessage> take(int maxBytes) {
        var taken = new ArrayList<PendingMessage>(1);
        int bytes = 0;
        PendingMessage.Run run = null;
        for (PendingMessage next; (next = queue.peek()) != null; run = next.run) {
            if (run == null || !run.equals(next.run)) {
                bytes += next.bytesInSlice();
                boolean fits = bytes <= maxBytes
                        && taken.size() + (next.run == null ? 1 : next.run.count) <= Limits.MAX_SLICE_RECORDS;
                if (!taken.isEmpty() && (!fits || next.sequence != null || taken.get(0).sequence != null)) {
                    break;
                }
            }
            queue.remove().queue = null;
            taken.add(next);
        }
        return taken;
    }

    /** False if a proof of this slice would teach nothing, as with the second copy of an acknowledgement. */
    boolean wouldLearnFrom(SliceHeader logged) {
        if (logged.nextSequence() > provenNextSequence) {
            return true;
        }
        InFlightSlice oldest = pipeline.peek();
        return (oldest != null
                        && (logged.nextSequence() > oldest.header.firstSequence() || oldest.isRuledOutBy(logged)))
                || (!resends.isEmpty() && resends.stream().anyMatch(resend -> resend.startsWithin(logged)));
    }

    /** Takes what a verified proof shows of this publisher ID in the partition. */
    void learn(long loggedSession, long loggedNextSequence) {
        provenNextSequence = Math.max(provenNextSequence, loggedNextSequence);
        provenSession = Math.max(provenSession, loggedSession);
    }

    void onLogged(ToClient.Logged logged) {
        SliceHeader header = logged.proof().header();
        learn(header.session(), header.nextSequence());
        if (!resends.isEmpty()) {
            resends.removeIf(resend -> resend.startsWithin(header) && settlePinned(resend, logged));
        }
        InFlightSlice oldest = pipeline.peek();
        if (oldest != null && oldest.isRuledOutBy(header)) {
            onRuledOut(pipeline.remove(), logged);
            return;
        }
        for (InFlightSlice inFlightSlice : pipeline) {
            if (inFlightSlice.header.firstSequence() >= header.firstSequence()) {
                if (inFlightSlice.header.equals(header)) {
                    inFlightSlice.logged = logged;
                }
                break;
            }
        }
        acknowledgeInOrder();
    }

    private void acknowledgeInOrder() {
        for (InFlightSlice oldest; (oldest = pipeline.peek()) != null && oldest.logged != null; ) {
            acknowledge(pipeline.remove(), oldest.logged);
        }
    }

    /** The slices up to a trim point are gone. All that is left of them is the last one's session and number. */
    void onExpired(SequenceProof proof) {
        SequenceEntry last = proof.entry();
        learn(last.session(), last.nextSequence());
        resends.removeIf(resend -> resend.header.firstSequence() < last.nextSequence() && expire(resend, proof));
        for (InFlightSlice oldest; (oldest = pipeline.peek()) != null; acknowledgeInOrder()) {
            SliceHeader own = oldest.header;
            boolean isPassed = own.firstSequence() < last.nextSequence();
            if (!isPassed && last.session() <= own.session()) {
                return;
            }
            pipeline.remove();
            if (isPassed && last.session() == own.session()) {
                // A session signs one live slice for each number, so the one that was logged is this.
                ownsNumbers = true;
                nextSequence = Math.max(nextSequence, own.nextSequence());
                expire(oldest, proof);
                continue;
            }
            if (isPassed && oldest.isPinned()) {
                expire(oldest, proof);
            } else if (isPassed && last.session() > own.session()) {
                fail(
                        oldest,
                        SendResults.unknown(
                                "A process with a later clock has used this publisher ID, and its messages have been trimmed"));
            } else {
                renumber(oldest);
            }
            if (ownsNumbers) {
                fence(last.session(), last.nextSequence(), proof);
            }
        }
    }

    /** The ID has expired, and no slice from this number on is in the log or ever will be. The earlier ones await their receipts. */
    void onFinalSequence(long finalSequence, FinalSequenceProof proof) {
        hasLooseSlices = false;
        for (InFlightSlice last;
                (last = pipeline.peekLast()) != null && last.header.firstSequence() >= finalSequence; ) {
            requeueFrom(0, pipeline.removeLast());
            sender.onLanded(last, false);
        }
        if (!sender.ids.areRenewed()) {
            var error = new ClientException(
                    Failure.ID_EXPIRED,
                    "The publisher ID expired before the message was logged, so it is not published. It is safe to send"
                            + " it again under a new ID.",
                    proof);
            // A resend of an earlier number still gets its receipt.
            Predicate<PendingMessage> isAbsent =
                    message -> message.sequence == null || message.sequence >= finalSequence;
            queue.stream().filter(isAbsent).forEach(message -> sendResults.fail(message, error));
            queue.removeIf(isAbsent);
        }
    }

    private boolean expire(InFlightSlice inFlightSlice, SequenceProof proof) {
        var error = new ClientException(
                Failure.RECEIPT_EXPIRED,
                "The log took " + (inFlightSlice.isPinned() ? "a" : "this")
                        + " message under its sequence number, and has since trimmed it, so there is no receipt. Nothing was logged twice. Do not send it again.",
                proof);
        int passed = countBelow(proof.entry().nextSequence(), inFlightSlice);
        inFlightSlice.messages.subList(0, passed).forEach(message -> sendResults.fail(message, error));
        requeueFrom(passed, inFlightSlice);
        sender.onLanded(inFlightSlice, true);
        return true;
    }

    private void acknowledge(InFlightSlice inFlightSlice, ToClient.Logged logged) {
        hasLooseSlices &= inFlightSlice.header.session() != session;
        ownsNumbers = true;
        nextSequence = Math.max(nextSequence, inFlightSlice.header.nextSequence());
        MerkleTree tree = inFlightSlice.messages.size() == 1 ? null : new MerkleTree(inFlightSlice.records.hashes());
        for (int i = 0; i < inFlightSlice.messages.size(); i++) {
            PendingMessage message = inFlightSlice.messages.get(i);
            MerklePath path = tree == null ? MerkleTree.lonePath() : tree.path(i);
            sendResults.acknowledge(message, path, logged.proof());
        }
        sender.onLanded(inFlightSlice, true);
    }

    /** P4: the same bytes get the original receipt, and other bytes the proof of what is there. */
    private boolean settlePinned(InFlightSlice inFlightSlice, ToClient.Logged holder) {
        SliceProof proof = holder.proof();
        var tree = new MerkleTree(holder.recordHashes());
        List<Digest> own = inFlightSlice.records.hashes();
        int passed = countBelow(proof.header().nextSequence(), inFlightSlice);
        ClientException conflict = null;
        for (int i = 0; i < passed; i++) {
            PendingMessage message = inFlightSlice.messages.get(i);
            long sequence = inFlightSlice.header.firstSequence() + i;
            int index = (int) (sequence - proof.header().firstSequence());
            if (holder.recordHashes().get(index).equals(own.get(i))) {
                sendResults.acknowledge(message, tree.path(index), proof);
            } else {
                conflict = new ClientException(
                        Failure.SEQUENCE_CONFLICT,
                        "Sequence number " + sequence + " already holds different bytes, at"
                                + " offset " + (proof.firstOffset() + index)
                                + ". This message was not published."
                                + " A resend must repeat the original exactly; a new message needs a new number.",
                        proof);
                sendResults.fail(message, conflict);
            }
        }
        if (conflict == null) {
            requeueFrom(passed, inFlightSlice);
        } else {
            sendResults.failAll(
                    new ArrayDeque<>(inFlightSlice.messages.subList(passed, inFlightSlice.messages.size())), conflict);
        }
        sender.onLanded(inFlightSlice, true);
        return true;
    }

    /** A slice that is sent again may reach further than the one that the log holds. */
    private static int countBelow(long sequence, InFlightSlice inFlightSlice) {
        return (int) Math.min(inFlightSlice.messages.size(), sequence - inFlightSlice.header.firstSequence());
    }

    private void onRuledOut(InFlightSlice inFlightSlice, ToClient.Logged rival) {
        SliceHeader header = rival.proof().header();
        if (inFlightSlice.isPinned() && inFlightSlice.startsWithin(header)) {
            settlePinned(inFlightSlice, rival);
        } else {
            renumber(inFlightSlice);
        }
        if (ownsNumbers || (sender.ids.givenSession != 0 && header.session() > session)) {
            fence(header.session(), header.firstSequence(), rival.proof());
        }
    }

    /** @param rivalFromSequence from this number on, the log is known to belong to the rival's session or a later one */
    private void fence(long rivalSession, long rivalFromSequence, Encodable proof) {
        var fenced = new ClientException(
                Failure.FENCED,
                "Another process has taken over this publisher ID, so the message was not published and this publisher has stopped. Give each process that runs at the same time its own instance number, or leave it out.",
                proof);
        // Nothing of this session can follow a later one. A rival with the very same session rules out nothing more.
        abandon(inFlightSlice -> rivalSession > session && inFlightSlice.header.firstSequence() >= rivalFromSequence
                ? fenced
                : SendResults.unknown("Another process uses this publisher ID"));
        sender.onFatal(fenced);
    }

    /** Puts the messages of a slice that can never be logged back at the front of the queue. */
    private void renumber(InFlightSlice inFlightSlice) {
        requeueFrom(0, inFlightSlice);
        sender.onLanded(inFlightSlice, false);
        sender.onRenumbered(++renumberings);
    }

    private void requeueFrom(int first, InFlightSlice inFlightSlice) {
        for (int i = inFlightSlice.messages.size() - 1; i >= first; i--) {
            PendingMessage message = inFlightSlice.messages.get(i);
            if (sendResults.isWanted(message)) {
                message.queue = queue;
                queue.addFirst(message);
            } else {
                sendResults.release(message);
            }
        }
    }

    @Nullable
    InFlightSlice flightAt(long firstSequence) {
        return Stream.concat(pipeline.stream(), resends.stream())
                .filter(inFlightSlice -> inFlightSlice.header.firstSequence() == firstSequence)
                .findFirst()
                .orElse(null);
    }

    void markUnsent() {
        pipeline.forEach(inFlightSlice -> inFlightSlice.isSent = false);
        resends.forEach(inFlightSlice -> inFlightSlice.isSent = false);
    }

    /** Whether the log could turn this slice down for good without holding anything in its place. */
    boolean couldBeRefused(InFlightSlice inFlightSlice, Refusal reason) {
        return switch (reason) {
            case NOT_AUTHENTIC -> true;
            case SEQUENCE_GAP -> inFlightSlice.maySkip;
            case OVER_QUOTA ->
                provenNextSequence == 0 || inFlightSlice.header.partition() == Catalog.GOVERNANCE_PARTITION;
            default -> false;
        };
    }

    /** Gives up a slice that f+1 members refuse, which is alone in the pipeline. */
    void onRefused(InFlightSlice inFlightSlice, Refusal reason) {
        // It is signed, and a liar could keep it until the log would take it. A later session gets there first.
        session++;
        // A share comes back, and the next slice must then take the number that this one has left unused.
        ownsNumbers &= reason == Refusal.SEQUENCE_GAP;
        ClientException error = reason == Refusal.SEQUENCE_GAP
                ? new ClientException(
                        Failure.SEQUENCE_GAP,
                        "Sequence number " + inFlightSlice.header.firstSequence() + " skips numbers: the log expects "
                                + provenNextSequence + ". The message was not published. Send the missing ones first.")
                : new ClientException(Failure.OVER_QUOTA, overQuota());
        abandon(any -> error);
    }

    private String overQuota() {
        return "This app or its member has used up its budget of publisher IDs in the partition"
                + (partition == Catalog.GOVERNANCE_PARTITION ? ", or its share of the governance log" : "")
                + ", so the message was not published. Only a member that has kept it could still log it, once."
                + " An expiring ID comes back within 2 minutes of its expiry, which by default is "
                + PublisherOptions.DEFAULT_ID_LIFE.toMinutes() + " minutes after its first use. A named ID comes back"
                + " by `tally propose retire-publishers`, and all of an app's by revoking it. A quorum can raise a"
                + " topic's budget with `tally propose publisher-budget`.";
    }

    /** Some of its slices may yet be logged. So if the right comes back, it goes on as a new process would. */
    void onForbidden(ClientException error) {
        sendResults.failAll(queue, error);
        giveUp(error);
    }

    /** Fails the slices that are out, though they may yet be logged. */
    void giveUp(ClientException error) {
        abandonAll(error);
        session++;
        ownsNumbers = false;
    }

    /** Fails every slice that would extend the log. */
    private void abandon(Function<InFlightSlice, ClientException> error) {
        for (InFlightSlice inFlightSlice; (inFlightSlice = pipeline.poll()) != null; ) {
            if (inFlightSlice.logged != null) {
                acknowledge(inFlightSlice, inFlightSlice.logged);
            } else {
                hasLooseSlices = true;
                fail(inFlightSlice, error.apply(inFlightSlice));
            }
        }
    }

    void abandonAll(ClientException error) {
        abandon(any -> error);
        resends.forEach(inFlightSlice -> fail(inFlightSlice, error));
        resends.clear();
    }

    private void fail(InFlightSlice inFlightSlice, ClientException error) {
        inFlightSlice.messages.forEach(message -> sendResults.fail(message, error));
        sender.onLanded(inFlightSlice, false);
    }
}
