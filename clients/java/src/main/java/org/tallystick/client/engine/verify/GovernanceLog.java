package org.tallystick.client.engine.verify;

import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** The governance log as far as it has been verified, replayed into a catalog. */
public final class GovernanceLog {
    private final TrustedRoster trusted;
    private final Catalog catalog;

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

    /** Asks how far the log reaches beyond what has been read. */
    public ProvenHead laterHead() {
        return new ProvenHead(trusted, catalog.head());
    }

    /** Applies a range, if it is certified and is the next one. */
    public void append(CertifiedRange range) throws InvalidProofException {
        trusted.verifier().verifyAfter(catalog.head(), range);
        range.batches().forEach(catalog::apply);
        trusted.learnGroups(catalog.roster());
        catalog.placements().learn(range);
    }
}
