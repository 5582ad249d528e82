package org.tallystick.client.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.LeafVotes;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Reads every member's copy of one log side by side. Each copy is verified by itself, so two that differ are a fork, and
 * their certificates are the evidence.
 */
final class CopyComparison {
    private static final int MAX_TIMES_THE_USUAL_RANGES = 8;
    private static final long TRICKLING_NANOS = Duration.ofMinutes(1).toNanos();

    record Sighting(int member, Batch batch, CertifiedRange range) {}

    private final Auditor auditor;
    private final AuditedLog log;
    private final AuditReport report;

    /** The first batch met at each height that some copy has yet to pass. The hindmost reads next, so these are few. Those of the governance log stay, for the other groups' copies. */
    private final NavigableMap<Long, Sighting> ahead;

    private final Map<Integer, Long> spentNanos = new HashMap<>();

    CopyComparison(Auditor auditor, AuditedLog log, NavigableMap<Long, Sighting> ofGovernance, AuditReport report) {
        this.ahead = log.partition() == Catalog.GOVERNANCE_PARTITION ? ofGovernance : new TreeMap<>();
        this.auditor = auditor;
        this.log = log;
        this.report = report;
    }

    void run(long endHeight) throws InterruptedException {

        var copies = new ArrayList<MemberCopy>();
        auditor.membersFor(log).forEach(member -> copies.add(new MemberCopy(auditor, log, member, 0, null)));
        ChainAudit.Extent longest = null;
        long passed = 0;
        while (!copies.isEmpty()) {
            MemberCopy hindmost = Collections.min(copies, Comparator.comparingLong(MemberCopy::height));
            if (log.partition() != Catalog.GOVERNANCE_PARTITION) {
                ahead.headMap(hindmost.height(), true).clear();
            }
            report.advance(Math.min(hindmost.height(), endHeight) - passed);
            passed = Math.min(hindmost.height(), endHeight);
            // A lost branch is read too, or the f + 1 liars of a fork could hide it behind a recovery that they make
            // up.
            long lostHeight = auditor.lostHeightOf(log, hindmost.member);
            long ownEnd = lostHeight > 0 ? lostHeight : endHeight;
            if (hindmost.height() >= ownEnd || isDroppedForTrickling(hindmost, copies) || !readOn(hindmost, ownEnd)) {
                copies.remove(hindmost);
                ChainAudit.Extent extent = lostHeight > 0 ? null : hindmost.extent();
                longest =
                        longest == null || (extent != null && extent.records() > longest.records()) ? extent : longest;
            }
        }
        report.advance(endHeight - passed);
        if (log.group() == log.certifier()) {
            report.onPartition();
            report.onVerified(longest);
        }
    }

    /**
     * A member may be far away, but it needs about as many ranges as the others for the same batches. One that serves far smaller
     * ones could make the audit last for weeks. The measure is what f + 1 copies have needed, so liars cannot raise it.
     */
    private boolean isDroppedForTrickling(MemberCopy hindmost, List<MemberCopy> copies) {
        boolean trickles = spentNanos.getOrDefault(hindmost.member, 0L) > TRICKLING_NANOS
                && copies.stream()
                        .map(MemberCopy::ranges)
                        .sorted(Comparator.reverseOrder())
                        .skip(auditor.roster().group(log.group()).maxFaulty())
                        .findFirst()
                        .filter(usual -> hindmost.ranges() > MAX_TIMES_THE_USUAL_RANGES * (usual + 1))
                        .isPresent();
        if (trickles) {
            auditor.onTrickling(log, hindmost.member);
        }
        return trickles;
    }

    /** Returns false if the copy differs, and has been reported. */
    private boolean readOn(MemberCopy copy, long endHeight) throws InterruptedException {
        try {
            long startNanos = auditor.nanoTime();
            CertifiedRange range = copy.next(endHeight, auditor.patienceWith(log, copy.member));
            spentNanos.merge(copy.member, auditor.nanoTime() - startNanos, Long::sum);
            return range == null || agrees(copy.member, range);
        } catch (MemberCopy.Flaw flaw) {
            if (!flaw.isDenial || !auditor.isClosed(log)) {
                auditor.onFlaw(log, copy.member, flaw, report);
            }
            return false;
        }
    }

    private boolean agrees(int member, CertifiedRange range) {
        for (Batch batch : range.batches()) {
            Sighting other = ahead.putIfAbsent(batch.height(), new Sighting(member, batch, range));
            if (other != null && !other.batch().isSameAs(batch)) {
                onFork(new Sighting(member, batch, range), other);
                return false;
            }
        }
        return true;
    }

    private void onFork(Sighting one, Sighting other) {
        Optional<ProvenOffence> found = Evidence.between(
                auditor.verifierOf(log), log.certifier(), LeafVotes.of(one.range()), LeafVotes.of(other.range()));
        found.ifPresent(report::onEvidence);
        report.onProblem(
                "In " + log.name() + ", " + ChainAudit.placeOf(one.batch().header()) + " is certified twice: "
                        + describe(one) + ", and " + describe(other) + ". " + differenceOf(one.batch(), other.batch())
                        + found.map(proof -> " Both certificates were signed by " + proof.names() + ".")
                                .orElse(""));
    }

    private String describe(Sighting sighting) {
        return auditor.nameOf(sighting.member()) + " has chain hash "
                + sighting.batch().hash();
    }

    private static String differenceOf(Batch one, Batch other) {
        if (!one.header().parent().equals(other.header().parent())) {
            return "They have different parents.";
        }
        List<Digest> these = recordHashesOf(one);
        List<Digest> those = recordHashesOf(other);
        int same = 0;
        while (same < Math.min(these.size(), those.size()) && these.get(same).equals(those.get(same))) {
            same++;
        }
        return these.equals(those)
                ? "They hold the same messages, under other times or publishers."
                : "Their messages first differ at offset " + (one.header().firstOffset() + same) + ".";
    }

    private static List<Digest> recordHashesOf(Batch batch) {
        return batch.slices().stream()
                .flatMap(slice -> slice.records().hashes().stream())
                .toList();
    }
}
