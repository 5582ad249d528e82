package org.tallystick.client.audit;

import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/** Gets proofs under the present keys for batches that are still in a log. Thread-safe. Its methods block. */
public final class AnchorFetcher {
    private final Auditor auditor;
    private final AuditReport report;
    private final Set<AuditedLog> surveyed = ConcurrentHashMap.newKeySet();

    AnchorFetcher(Auditor auditor, AuditReport report) {
        this.auditor = auditor;
        this.report = report;
    }

    /** The batch at that height of the governance log, with its certificate. */
    public CertifiedRange governanceAt(long height) throws InterruptedException {
        AuditedLog log = AuditedLog.GOVERNANCE;
        survey(log);
        for (int member : auditor.membersFor(log)) {
            try {
                CertifiedRange range = new MemberCopy(auditor, log, member, height - 1, null)
                        .next(height, auditor.patienceWith(log, member));
                if (range != null && !auditor.mayBeLost(log, range.certificate())) {
                    return range;
                }
            } catch (MemberCopy.Flaw flaw) {
                auditor.onFlaw(log, member, flaw, report);
            }
        }
        throw new ClientException(Failure.TIMED_OUT, "No member serves height " + height + " of the governance log.");
    }

    /** The certificate under its log's latest checkpoint. Empty if no member shows one that extends its batch, which may have expired or be forged. */
    public Optional<QuorumProof> anchored(QuorumProof certificate, int group) throws InterruptedException {
        Leaf leaf = certificate.leaf();
        var log = new AuditedLog(group, leaf.partition(), "the partition with ID " + leaf.partition());
        survey(log);
        return auditor.checkpointsOf(log, leaf.height(), report).stream()
                .filter(latest -> latest.path() != null)
                .map(latest ->
                        new Anchor(Objects.requireNonNull(latest.path()), Objects.requireNonNull(latest.proof())))
                .filter(anchor -> holds(anchor, leaf, log))
                .max(Comparator.comparingLong(
                        anchor -> anchor.checkpoint().batch().header().height()))
                .map(certificate::with);
    }

    private boolean holds(Anchor anchor, Leaf leaf, AuditedLog log) {
        try {
            auditor.verifierOf(log).verifyExtends(anchor.checkpoint(), leaf.height(), leaf.batchHash(), anchor.path());
            return anchor.checkpoint().batch().certificate().anchor() == null
                    && anchor.checkpoint().batch().view() >= leaf.view();
        } catch (InvalidProofException another) {
            return false;
        }
    }

    /** It learns what recoveries have given up there. */
    private void survey(AuditedLog log) throws InterruptedException {
        if (!surveyed.contains(log)) {
            auditor.provenHead(log, report);
            surveyed.add(log);
        }
    }
}
