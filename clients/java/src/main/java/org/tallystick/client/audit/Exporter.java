package org.tallystick.client.audit;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.offline.ExportWriter;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.audit.ChainAudit;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.Provenance;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/**
 * Copies a stretch of one log into a file. The members that serve it well take turns, so one that trickles it wastes only its own
 * share of the time.
 */
final class Exporter {
    private static final long TURN_NANOS = Duration.ofSeconds(10).toNanos();
    /** Enough to get past the batches that are read only to show that nothing was skipped. */
    private static final int LEAST_RANGES_IN_A_TURN = 3;

    private final Auditor auditor;
    private final AuditedLog log;
    private final PlacementProof placement;
    private final long fromOffset;
    private final long endOffset;

    /** Whether the file also takes the batches without messages that lie just before {@link #fromOffset}. */
    private final boolean joinsUp;

    private final AuditReport report;

    private @Nullable ExportWriter writer;
    private int epoch;
    /** Of what has been written. */
    private final ChainAudit written;

    Exporter(
            Auditor auditor,
            AuditedLog log,
            PlacementProof placement,
            long fromOffset,
            long endOffset,
            boolean joinsUp,
            AuditReport report) {
        this.joinsUp = joinsUp;
        this.auditor = auditor;
        this.log = log;
        this.placement = placement;
        this.fromOffset = fromOffset;
        this.endOffset = endOffset;
        this.report = report;
        written = auditor.chainOf(log, null);
    }

    ChainAudit.@Nullable Extent writeTo(OutputStream out, long endHeight) throws IOException, InterruptedException {
        var members = new ArrayDeque<>(auditor.membersFor(log));
        for (Integer member; (member = members.poll()) != null; ) {
            try {
                if (!copyFrom(member, out, endHeight)) {
                    members.add(member);
                    continue;
                }
                if (writer != null) {
                    writer.finish();
                }
                return written.extent();
            } catch (MemberCopy.Flaw flaw) {
                auditor.onFlaw(log, member, flaw, report);
            }
        }
        throw new ClientException(Failure.TIMED_OUT, "No member serves " + log.name() + ", so it was not exported.");
    }

    /** Returns false if the member's turn has ended first. */
    private boolean copyFrom(int member, OutputStream out, long endHeight)
            throws MemberCopy.Flaw, IOException, InterruptedException {
        long startNanos = auditor.nanoTime();
        ChainAudit.Extent soFar = written.extent();
        // One batch early. That batch, or the proof that it has expired, shows that nothing wanted was skipped.
        long sought = joinsUp ? fromOffset - 1 : fromOffset;
        long located = soFar != null ? 0 : sought < 0 ? 1 : locate(member, sought);
        long start = soFar == null
                ? Math.max(0, heightBefore(located, endHeight) - 1)
                : soFar.last().height();
        var copy = new MemberCopy(auditor, log, member, start, soFar == null ? null : soFar.last());
        // Only a guess, so that the last range need not go far past the end.
        long lastWanted = heightBefore(locate(member, Math.max(0, endOffset - 1)), endHeight) + 1;
        if (soFar == null) {
            report.expect(lastWanted - start);
        }
        for (boolean isDone = false; !isDone && copy.height() < endHeight; ) {
            if (copy.ranges() >= LEAST_RANGES_IN_A_TURN && auditor.nanoTime() - startNanos > TURN_NANOS) {
                return false;
            }
            long before = copy.height();
            CertifiedRange range =
                    copy.next(before < lastWanted ? lastWanted : endHeight, auditor.patienceWith(log, member));
            report.advance(copy.height() - before);
            if (range == null) {
                requireNothingWritten();
                isDone = Objects.requireNonNull(copy.trimPoint()).nextOffset() >= endOffset;
            } else {
                if (writer == null
                        && before == start
                        && start > 0
                        && range.first().header().firstOffset() > sought) {
                    throw new MemberCopy.Flaw(
                            located == 0
                                    ? "could not find offset " + fromOffset
                                    : "skips offset " + fromOffset + " without proof that it has expired",
                            false);
                }
                auditor.requireNotLost(log, range.certificate());
                for (CertifiedRange part : withoutExcess(range, member)) {
                    write(part, out);
                }
                isDone =
                        range.last().header().nextOffset() >= endOffset && !auditor.mayBeLost(log, range.certificate());
            }
        }
        return true;
    }

    /** A member that has caught up may hold only a certificate far past the end. The file then takes that of the member with the nearest. */
    private List<CertifiedRange> withoutExcess(CertifiedRange range, int server) throws InterruptedException {
        ChainHead needed = range.batches().stream()
                .filter(batch -> batch.nextOffset() >= endOffset)
                .findFirst()
                .orElse(range.last())
                .head();
        List<CertifiedRange> shortest = List.of(range);
        for (int member : auditor.membersFor(log)) {
            if (member != server && endOf(shortest) > needed.nextOffset()) {
                List<CertifiedRange> other = rangesUpTo(needed, range.first().height() - 1, member);
                shortest = !other.isEmpty() && endOf(other) < endOf(shortest) ? other : shortest;
            }
        }
        return shortest;
    }

    private static long endOf(List<CertifiedRange> ranges) {
        return ranges.get(ranges.size() - 1).last().nextOffset();
    }

    /** Empty unless the member proves that very batch within its turn. */
    private List<CertifiedRange> rangesUpTo(ChainHead needed, long afterHeight, int member)
            throws InterruptedException {
        long startNanos = auditor.nanoTime();
        var copy = new MemberCopy(auditor, log, member, afterHeight, null);
        var ranges = new ArrayList<CertifiedRange>();
        try {
            while (copy.height() < needed.height() && auditor.nanoTime() - startNanos <= TURN_NANOS) {
                CertifiedRange next = copy.next(needed.height(), auditor.patienceWith(log, member));
                if (next == null || auditor.mayBeLost(log, next.certificate())) {
                    break;
                }
                ranges.add(next);
                if (next.batches().stream().anyMatch(batch -> batch.head().equals(needed))) {
                    return ranges;
                }
            }
        } catch (MemberCopy.Flaw flaw) {
            auditor.onFlaw(log, member, flaw, report);
        }
        return List.of();
    }

    /** The height that holds the offset, or 0 if the member does not say. It is only the member's word. */
    private long locate(int member, long offset) throws MemberCopy.Flaw {
        return offset < Retention.UNLIMITED
                        && auditor.await(log, member, id -> new ToNode.Locate(id, log.partition(), offset))
                                instanceof ToClient.Located located
                ? located.height()
                : 0;
    }

    private static long heightBefore(long height, long endHeight) {
        return height == 0 || height > endHeight ? Math.max(0, endHeight - 1) : height - 1;
    }

    private void requireNothingWritten() {
        if (writer != null) {
            throw new ClientException(
                    Failure.GAP,
                    "Part of " + log.name() + " expired while it was being exported. Start from a later offset.");
        }
    }

    private void write(CertifiedRange range, OutputStream out) throws IOException, MemberCopy.Flaw {
        List<Batch> wanted = range.batches().stream()
                .dropWhile(batch -> writer == null
                        && batch.nextOffset() <= fromOffset
                        && !(joinsUp && batch.firstOffset() == fromOffset))
                .toList();
        if (wanted.isEmpty()) {
            return;
        }
        if (writer == null) {
            Roster roster = auditor.roster();
            epoch = roster.epoch();
            writer = new ExportWriter(out, Provenance.of(roster, placement, log.partition()));
        }
        if (auditor.roster().epoch() != epoch) {
            throw new ClientException(Failure.TIMED_OUT, "The roster changed during the export. Run it again.");
        }
        var part = new CertifiedRange(wanted, range.certificate());
        try {
            written.add(part);
        } catch (InvalidProofException e) {
            throw new MemberCopy.Flaw("serves false data: " + e.getMessage(), false);
        }
        writer.add(part);
    }
}
