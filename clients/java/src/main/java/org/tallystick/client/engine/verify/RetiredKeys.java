package org.tallystick.client.engine.verify;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.wire.ToClient;

/**
 * Tells which proofs rest on a key that the client knows to be retired. Such a proof verifies if f + 1 of its keys are in use. But
 * to a client that has missed one change, the liars' keys and the one that the change retired are as many. So it is believed only once a
 * quorum has answered after it came: one of those is honest, and has then told the client of every change.
 */
public final class RetiredKeys {
    private final TrustedRoster trusted;

    RetiredKeys(TrustedRoster trusted) {
        this.trusted = trusted;
    }

    /** A client that is confined to one member has nobody else to ask, and is as well off as an offline verifier. */
    private boolean areOfNoConcern() {
        return trusted.roster().epoch() == 0 || trusted.members.isHomeOnly();
    }

    /**
     * Whether any proof in a message from that group needs a quorum. Acknowledgements are left to the {@link Sequencer}, which knows
     * when each slice was cut. False says nothing about whether the proof verifies.
     */
    public boolean vouchFor(ToClient message, int group) {
        if (areOfNoConcern()) {
            return false;
        } else if (message instanceof ToClient.Deliver deliver) {
            return vouchFor(deliver.range());
        } else if (message instanceof ToClient.Fetched fetched) {
            return vouchFor(fetched.range());
        } else if (message instanceof ToClient.Trimmed trimmed) {
            return vouchFor(trimmed.proof().batch());
        } else if (message instanceof ToClient.HeadProof head) {
            return vouchFor(head.proof());
        } else if (message instanceof ToClient.LatestCheckpoint latest) {
            return latest.proof() != null && vouchFor(latest.proof().batch());
        } else if (message instanceof ToClient.Latest latest) {
            return (latest.proof() != null && vouchFor(latest.proof().batch()))
                    || (latest.expired() != null
                            && vouchFor(latest.expired().trim().batch()));
        } else if (message instanceof ToClient.FinalSequence last) {
            return last.proof() != null && vouchFor(last.proof().checkpoint().batch());
        } else if (message instanceof ToClient.Placed placed) {
            return !placed.proofs().isEmpty()
                    && vouchFor(placed.proofs().get(0).checkpoint().batch());
        } else if (message instanceof ToClient.Excerpt shown) {
            return shown.stating() != null && vouchFor(shown.stating().batch());
        } else if (message instanceof ToClient.RecoveryProof shown) {
            SignedRecovery recovery = shown.proof();
            return recovery != null
                    && recovery.signersInUse(trusted.roster(), group)
                            < recovery.approved().approvals().size();
        }
        return false;
    }

    public boolean vouchFor(@Nullable CertifiedRange range) {
        return range != null && !areOfNoConcern() && vouchFor(range.last().header(), range.certificate());
    }

    private boolean vouchFor(@Nullable CertifiedHeader proof) {
        return proof != null && vouchFor(proof.chain().get(proof.chain().size() - 1), proof.certificate());
    }

    private boolean vouchFor(BatchHeader certified, QuorumProof certificate) {
        Anchor anchor = certificate.anchor();
        try {
            return trusted.usesAKeyRetiredBy(trusted.roster().epoch(), certified, certificate)
                    && (anchor == null || vouchFor(anchor.checkpoint().batch()));
        } catch (InvalidProofException refusedByItsReaderToo) {
            return false;
        }
    }
}
