package org.tallystick.consensus.core;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement.Progress;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Seat;

/**
 * The highest counters that each peer has signed, by which this node can show it that its disk is an old one (P7). No rule counts these,
 * and they outlive a key, since they show its successor the same.
 *
 * <p>An envelope of COMMITs comes with its signature unchecked. An honest peer's is good, so to store that counter does all that a check
 * would. A liar's may be worthless, so it is kept beside the last checked one, and takes that one's place only after a check.
 */
final class PeerCounters {
    private static final class OfPeer {
        @Nullable
        Signed<Progress> latest;

        @Nullable
        Signed<Progress> latestOfEarlierBoot;

        /** A higher one of the same start as the latest. */
        @Nullable
        Signed<Progress> unchecked;

        /** The flush that puts its latest start on this disk. */
        long startStoredByFlush;
    }

    private final int group;
    private final Epochs epochs;
    private final GroupCommit groupCommit;
    private final Effects effects;
    private final List<OfPeer> peers;

    PeerCounters(Seat seat, Epochs epochs, GroupCommit groupCommit, Effects effects) {
        this.effects = effects;
        this.group = seat.groupId();
        this.epochs = epochs;
        this.groupCommit = groupCommit;
        peers = Stream.generate(OfPeer::new).limit(seat.size()).toList();
    }

    /** The disk lists a peer's checked counter first. */
    void restore(Signed<Progress> stored) {
        OfPeer peer = peers.get(stored.signer());
        if (peer.latest == null) {
            peer.latest = stored;
        } else {
            peer.unchecked = stored;
        }
    }

    /** Has the next flush store it, if it supersedes all of its signer's so far. */
    void witness(Signed<Progress> signed, boolean isChecked) {
        OfPeer peer = peers.get(signed.signer());
        if (!isChecked && isOfSameStart(signed, peer.latest)) {
            if (supersedes(signed, peer.latest) && supersedes(signed, peer.unchecked)) {
                peer.unchecked = signed;
                groupCommit.witnessUnchecked(signed);
            }
        } else if (isChecked || isSigned(signed)) {
            if (isOfSameStart(signed, peer.unchecked) && supersedes(signed, peer.unchecked)) {
                peer.unchecked = null;
            }
            checkWhatWaits(peer);
            raise(peer, signed);
        }
    }

    private void checkWhatWaits(OfPeer peer) {
        Signed<Progress> waiting = peer.unchecked;
        peer.unchecked = null;
        if (waiting != null && isSigned(waiting)) {
            raise(peer, waiting);
        }
    }

    private void raise(OfPeer peer, Signed<Progress> checked) {
        Signed<Progress> last = peer.latest;
        if (!supersedes(checked, last)) {
            return;
        }
        if (last != null && last.statement().boot() != checked.statement().boot()) {
            peer.latestOfEarlierBoot = last;
        }
        if (last == null || last.statement().start() != checked.statement().start()) {
            peer.startStoredByFlush = groupCommit.flushOfLatestRecord();
        }
        peer.latest = checked;
        groupCommit.witness(checked);
    }

    /** The highest that the member is proven to have signed before its start with this nonce. */
    @Nullable
    Signed<Progress> latestBefore(int member, long itsBoot) {
        OfPeer peer = peers.get(member);
        if (peer.latest == null || peer.latest.statement().boot() == itsBoot) {
            return peer.latestOfEarlierBoot;
        }
        checkWhatWaits(peer);
        return peer.latest;
    }

    /** The number of the member's latest start, or 0 until that is on this disk. */
    long storedStartOf(int member) {
        OfPeer peer = peers.get(member);
        return peer.latest == null || groupCommit.flushesDone() < peer.startStoredByFlush
                ? 0
                : peer.latest.statement().start();
    }

    private static boolean supersedes(Signed<Progress> one, @Nullable Signed<Progress> other) {
        return other == null || one.statement().supersedes(other.statement());
    }

    private static boolean isOfSameStart(Signed<Progress> one, @Nullable Signed<Progress> other) {
        return other != null
                && one.statement().boot() == other.statement().boot()
                && one.statement().start() == other.statement().start();
    }

    private boolean isSigned(Signed<Progress> signed) {
        try {
            var verifier = new Verifier(epochs.roster(), new ProofCache(new SignatureCache(1)));
            KeyPeriod key = verifier.verifyStatement(group, signed.statement(), signed.statementProof());
            InvalidProofException.check(signed.statement().suits(key), "a counter is out of its key's range");
            return true;
        } catch (InvalidProofException worthless) {
            effects.rejected(signed.signer(), worthless);
            return false;
        }
    }
}
