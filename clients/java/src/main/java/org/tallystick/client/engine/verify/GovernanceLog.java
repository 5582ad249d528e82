package org.tallystick.client.engine.verify;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;

/** The governance log as far as it has been verified, replayed into a catalog. */
public final class GovernanceLog {
    private static final int CONFIRMED = Integer.MAX_VALUE;

    private final TrustedRoster trusted;
    private final Catalog catalog;
    /** The certificate of the last range, with its anchor only if it rests on that. Any other may be made up. */
    private @Nullable QuorumProof certified;
    /** What group 0's last recovery kept. */
    private @Nullable KeptHead kept;

    /** The roster's epoch when the last range was taken, while that is unconfirmed. */
    private int unconfirmedInEpoch = CONFIRMED;

    public GovernanceLog(TrustedRoster trusted) {
        this.trusted = trusted;
        this.catalog = new Catalog(trusted.roster());
    }

    /** For reading only. It changes with each {@link #append}. */
    public Catalog catalog() {
        return catalog;
    }

    public long height() {
        return catalog.head().height();
    }

    /** The recovery in whose log all that has been read is known to lie, or 0. */
    public long recovery() {
        return certified == null
                ? 0
                : LeaderSchedule.recoveryOf(certified.anchorLeaf().view());
    }

    /** Asks how far the log reaches beyond what has been read. */
    public ProvenHead laterHead() {
        return new ProvenHead(trusted, catalog.head());
    }

    /** A log to read again from the start. It still knows what was kept. */
    public GovernanceLog emptied() {
        var empty = new GovernanceLog(trusted);
        empty.kept = kept;
        return empty;
    }

    /** Takes the latest recovery of group 0 that has been proven. */
    public void learnKept() {
        kept = trusted.keptOf(Catalog.GOVERNANCE_PARTITION);
    }

    /** The last recovery of which it knows what was kept, or 0. */
    public int knownRecovery() {
        return kept == null ? 0 : kept.recovery();
    }

    /** True while its end rests on {@link RetiredKeys}, and no quorum has answered since. Nothing from it may be kept. */
    public boolean isUnconfirmed() {
        return unconfirmedInEpoch != CONFIRMED;
    }

    /** A quorum has answered a question that was put when the log had this height. */
    public void confirm(long height) {
        if (height == height() && !mayBeForged()) {
            unconfirmedInEpoch = CONFIRMED;
            trusted.learnGroups(catalog.roster());
        }
    }

    /** True if the client has learnt of a change of keys since it took an unconfirmed range. */
    public boolean mayBeForged() {
        return unconfirmedInEpoch < trusted.roster().epoch();
    }

    /** True if what has been read may be forged, or a recovery is known to have given it up. A lost batch keeps its certificate. */
    public boolean isGivenUp() {
        return mayBeForged() || (kept != null && certified != null && kept.givesUp(certified));
    }

    /** Applies a range, if it is certified, is the next one, and is not known to be lost. */
    public void append(CertifiedRange range) throws InvalidProofException {
        if (kept != null && kept.givesUp(range.certificate())) {
            throw InvalidProofException.outdated("it serves batches that recovery " + kept.recovery() + " gave up");
        }
        if (height() > 0
                && range.first().height() == height() + 1
                && !catalog.head().isFollowedBy(range.first().header())
                && LeaderSchedule.recoveryOf(range.certificate().leaf().view()) != recovery()) {
            // One of the two is a lost branch, perhaps the one that has been read. So its server need not be a liar.
            trusted.verifier().verify(range);
            throw InvalidProofException.outdated(
                    "its governance log and the one that was read differ since a recovery");
        }
        trusted.verifier().verifyAfter(catalog.head(), range);
        certified = trusted.verifier().withoutNeedlessAnchor(range);
        range.batches().forEach(catalog::apply);
        unconfirmedInEpoch = trusted.roster().epoch();
        if (!trusted.retiredKeys.vouchFor(range)) {
            confirm(height());
        }
        catalog.placements().learn(range);
    }
}
