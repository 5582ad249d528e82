package org.tallystick.consensus.env;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/** The work that a replica leaves to others. No method may block or call back into the replica. */
public interface Effects {
    /** Sends if it can. A full queue or a broken link may drop the message. */
    void send(int member, PeerMessage message);

    /** Sends to every other member. */
    void broadcast(PeerMessage message);

    /**
     * Until the next call, proposals and envelopes for these members had better be dropped than queued. A node that wakes
     * to a heap of stale ones checks a proof for each, whereas catching up needs one for many batches.
     *
     * @param members bit m is set if member m has gone silent to more than f, and a quorum is going on without it
     */
    void absent(long members);

    /** The connections to this member may be dead. All are closed and made anew, and what waits in them is lost. */
    default void redial(int member) {}

    /** Bit m is set while member m is silent, and the rest of a quorum goes on without it. It is only a hint for its clients. */
    default void missed(long members) {}

    /** A signature of this member's, which inspection had left unchecked, is bad. It counts as a message that fails inspection does (P9). */
    default void rejected(int member, InvalidProofException problem) {}

    /** Asks this member's node in a group above this one. The answer goes to {@code Replica.onGovernance}. Either may be dropped. Never called in group 0. */
    void askAncestor(int group, int member, ParentQuestion question);

    /** Has the {@link EnvelopeSigner} sync and sign this, then calls {@code Replica.onFlushed}. Only one flush is under way at a time. */
    void flush(Flush flush);

    /** The next flush will begin with these records, so the disk may start on them. May be dropped. */
    default void writeAhead(List<JournalRecord> records) {}

    /** Answers a peer with {@code HistoryServer.answer}, away from the replica's thread. May be dropped. */
    void serveHistory(int member, HistoryQuery query);

    /** Looks in this node's cold history, and then tells {@code Replica.resumePoints}. Returns false if the node keeps none. */
    default boolean findResumePoint(int partition) {
        return false;
    }

    /**
     * The partition's next batches are certified: acknowledge and deliver them. Ranges come in order, with a gap only
     * where this replica has jumped to a trim point, and
     * reach {@link History} only with the next flush. The supplier is thread-safe; calling it cuts the certificate.
     */
    void certified(List<Batch> batches, Supplier<CertifiedRange> range);

    /**
     * The same for a lone batch that its own leaf certifies, which is the usual case. A bundle's leaves come in their order, and share
     * {@code certificates}, which is thread-safe.
     */
    default void certified(Batch batch, IntFunction<QuorumProof> certificates, int leaf) {
        List<Batch> batches = List.of(batch);
        // No lambda: under the node's options, making one is a call into the JVM. See journal/who-goes-first.md.
        record Cut(List<Batch> batches, IntFunction<QuorumProof> certificates, int leaf)
                implements Supplier<CertifiedRange> {
            @Override
            public CertifiedRange get() {
                return new CertifiedRange(batches, certificates.apply(leaf));
            }
        }
        certified(batches, new Cut(batches, certificates, leaf));
    }

    /** A local client's slice can never be logged, as the log has passed it. Show the client what the log holds. */
    void passed(SliceHeader slice);

    /** A local client's slice was not taken, or has been given up. */
    void refused(SliceHeader slice, Refusal reason);

    /** The replica has taken a later recovery from its peers than the one on its disk. */
    default void recoveryLearned(JournalRecord.RecoveryStatus recovery) {}

    /** The standing starts as {@link Standing#CATCHING_UP}. */
    void standingChanged(Standing standing);

    /** The governance log has added groups, whose nodes may now connect. Also called while the replica is being made. */
    default void rosterGrew(Roster roster) {}

    /** The replica has certified a change of the roster. It must be stored, and told to all before anything more is sent. */
    default void rosterChanged(Roster roster) {}

    /** The first evidence of its kind against some member. Keep it, and give it to {@code Replica.onEvidence} at each start. */
    default void evidenceFound(ProvenOffence found) {}

    /** Something that an operator would want in the log. These are rare. */
    void note(String event);
}
