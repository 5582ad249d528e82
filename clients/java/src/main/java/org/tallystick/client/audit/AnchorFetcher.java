package org.tallystick.client.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/**
 * Gets proofs under the present keys for batches that are still in a log. It says that a log lacks one only on a quorum's answers.
 * Thread-safe. Its methods block.
 */
public final class AnchorFetcher {
    /** @param isConfirmed whether a quorum has shown that the log went no further, and that no recovery is unknown */
    private record Survey(long height, boolean isConfirmed) {}

    private final Auditor auditor;
    private final AuditReport report;
    private final Map<AuditedLog, Survey> confirmed = new ConcurrentHashMap<>();

    AnchorFetcher(Auditor auditor, AuditReport report) {
        this.auditor = auditor;
        this.report = report;
    }

    /** The batch at that height of the governance log, with its certificate. */
    public CertifiedRange governanceAt(long height) throws InterruptedException {
        AuditedLog log = AuditedLog.GOVERNANCE;
        long headHeight = survey(log).height();
        for (int member : auditor.membersFor(log)) {
            try {
                var copy = new MemberCopy(auditor, log, member, height - 1, null);
                CertifiedRange wanted = copy.next(height, auditor.patienceWith(log, member));
                CertifiedRange covering = wanted;
                // If a recovery has kept a batch whose certificate it puts in doubt, a later one covers that.
                while (covering != null
                        && auditor.mayBeLost(log, covering.certificate())
                        && copy.height() < headHeight) {
                    covering = copy.next(copy.height() + 1, auditor.patienceWith(log, member));
                }
                if (wanted != null && covering != null && !auditor.mayBeLost(log, covering.certificate())) {
                    return wanted;
                }
            } catch (MemberCopy.Flaw flaw) {
                auditor.onFlaw(log, member, flaw, report);
            }
        }
        throw new ClientException(Failure.TIMED_OUT, "No member serves height " + height + " of the governance log.");
    }

    /**
     * That batch as the governance log has it now. Its old certificate cannot tell, since a batch that a recovery has lost keeps that.
     *
     * @return empty if the log has another batch at that height, or none
     * @throws ClientException if no quorum has confirmed the log
     */
    public Optional<CertifiedRange> governanceFrom(Batch batch) throws InterruptedException {
        Survey survey = survey(AuditedLog.GOVERNANCE);
        if (!survey.isConfirmed()) {
            throw new ClientException(
                    Failure.TIMED_OUT, "No quorum has confirmed what the governance log holds. Try again.");
        }
        return batch.height() > survey.height()
                ? Optional.empty()
                : Optional.of(governanceAt(batch.height()))
                        .filter(logged -> logged.first().hash().equals(batch.hash()));
    }

    /** Asks every member for its latest checkpoint, and for the path from the certificate's batch to that. */
    public Anchoring anchored(QuorumProof certificate, int group) throws InterruptedException {
        Leaf leaf = certificate.leaf();
        var log = new AuditedLog(group, leaf.partition(), "the partition with ID " + leaf.partition());
        Survey survey = survey(log);
        var refusals = new ArrayList<QueryError>();
        List<ToClient.LatestCheckpoint> answers = auditor.checkpointsOf(log, leaf.height(), report, refusals::add);
        var anchors = new ArrayList<Anchor>();
        int denials = 0;
        for (ToClient.LatestCheckpoint latest : answers) {
            CertifiedCheckpoint checkpoint = Objects.requireNonNull(latest.proof());
            if (latest.path() == null) {
                denials += checkpoint.checkpoint().start().height() >= leaf.height() ? 1 : 0;
            } else if (!extendsBatch(latest, leaf, log)) {
                denials++;
            } else if (checkpoint.batch().certificate().anchor() == null
                    && checkpoint.batch().view() >= leaf.view()) {
                anchors.add(new Anchor(latest.path(), checkpoint));
            }
        }
        if (!anchors.isEmpty()) {
            return new Anchoring.Anchored(certificate.with(Collections.max(
                    anchors,
                    Comparator.comparingLong(
                            anchor -> anchor.checkpoint().batch().header().height()))));
        }
        int quorum = auditor.roster().group(group).quorum();
        if (survey.isConfirmed() && (denials >= quorum || leaf.height() > survey.height())) {
            return Anchoring.Missing.DENIED;
        }
        return Collections.frequency(refusals, QueryError.FORBIDDEN)
                        > auditor.roster().generation().size() - quorum
                ? Anchoring.Missing.REFUSED
                : Anchoring.Missing.UNANSWERED;
    }

    private boolean extendsBatch(ToClient.LatestCheckpoint latest, Leaf leaf, AuditedLog log) {
        try {
            auditor.verifierOf(log)
                    .verifyExtends(
                            Objects.requireNonNull(latest.proof()),
                            leaf.height(),
                            leaf.batchHash(),
                            Objects.requireNonNull(latest.path()));
            return true;
        } catch (InvalidProofException another) {
            return false;
        }
    }

    /** It learns how far the log has come, and what recoveries have given up there. */
    private Survey survey(AuditedLog log) throws InterruptedException {
        Survey survey = confirmed.get(log);
        if (survey == null) {
            var answers = new AuditReport();
            CertifiedHeader head = auditor.provenHead(log, answers);
            answers.summary().problems().forEach(report::onProblem);
            survey = new Survey(head == null ? 0 : head.header().height(), answers.isConfirmed());
            if (survey.isConfirmed()) {
                confirmed.put(log, survey);
            }
        }
        return survey;
    }
}
