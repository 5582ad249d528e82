package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/**
 * Checks a whole governance log with nothing but the roster and the proofs of its changes: the chain, the certificates, who logged each record,
 * and every member's vote. It cannot show that the log has no more; for that, compare the head with other members.
 */
public record GovernanceAudit(Catalog catalog, int records, List<Ignored> ignored) {
    /**
     * A record without effect.
     *
     * @param loggedBy "member/app", under the name of the member that held the seat then
     */
    public record Ignored(long height, String loggedBy, String objection) {}

    public static GovernanceAudit of(Roster roster, List<CertifiedRange> history) throws InvalidProofException {
        return of(roster, history, false);
    }

    /** For a copy that was saved before keys were retired. It is not conclusive, since whoever has obtained those could have made it. */
    public static GovernanceAudit trustingRetiredKeys(Roster roster, List<CertifiedRange> history)
            throws InvalidProofException {
        return of(roster, history, true);
    }

    private static GovernanceAudit of(Roster roster, List<CertifiedRange> history, boolean trustsRetiredKeys)
            throws InvalidProofException {
        var catalog = new Catalog(roster);
        var ignored = new ArrayList<Ignored>();
        var signatures = new SignatureCache(64);
        int records = 0;
        for (CertifiedRange range : history) {
            var verifier = new Verifier(roster, signatures);
            (trustsRetiredKeys ? verifier.trustingRetiredKeys() : verifier).verifyAfter(catalog.head(), range);
            for (Batch batch : range.batches()) {
                for (Slice slice : batch.slices()) {
                    byte[] message = slice.authorship().signedMessage(roster.exchange(), slice.header());
                    InvalidProofException.check(
                            slice.header()
                                    .publisher()
                                    .app()
                                    .keys()
                                    .signing()
                                    .verifies(message, slice.authorship().signature()),
                            "a record is not signed by the app that logged it");
                    InvalidProofException.check(
                            slice.authorship()
                                    .credential(slice.header())
                                    .wasValidIn(batch.header().epoch(), roster, signatures),
                            "a record is from an app that its member did not issue");
                }
                records += batch.header().recordCount();
                catalog.apply(
                        batch,
                        (app, objection) -> ignored.add(new Ignored(
                                batch.height(),
                                roster.memberNameIn(batch.header().epoch(), app.member()) + "/" + app.name(),
                                objection)));
            }
        }
        return new GovernanceAudit(catalog, records, List.copyOf(ignored));
    }
}
